//! Stores behind a URL: a plain HTTP server, S3, GCS or Azure.

mod listing;

use std::{io, ops::Range, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
};
use object_store::{
    GetOptions, GetResult, ObjectStore, ObjectStoreExt, http::HttpBuilder, multipart::MultipartStore,
    path::Path,
};
use url::Url;

use super::{
    bucket::{self, Client, Connect, Outcome},
    credentials::Credential,
    requests::{Server, TimedByCaller, UNKNOWN_LENGTH, one_attempt, web_options},
    stall::StallTimeout,
};
use crate::{ManifestBuffer, StoreError, layout::OWN_FOLDER};

/// When a lookup is sent, for as long as it has no answer. The second is over twice a slow bucket's usual wait.
const LOOKUP_TIMES: [Duration; 3] = [Duration::ZERO, Duration::from_millis(500), Duration::from_millis(1200)];

#[derive(Clone)]
pub struct Remote {
    /// It may hold secrets.
    url: Arc<Url>,
    connect: Connect,
    /// Whom it logs in as. A web server may need no login.
    identity: Option<String>,
    /// Without credentials.
    name: String,
    client: Client,
    read_only: bool,
    /// For the store's own files, and for ranges of a model's. A gateway may be quick with the one, and slow with the other.
    stall_timeouts: [Arc<StallTimeout>; 2],
}

impl Remote {
    pub fn open(url: Url) -> Result<Self, Box<dyn std::error::Error>> {
        let credential = Credential::find(Some(&url))?;
        credential.iter().try_for_each(Credential::check).map_err(|error| error.to_string())?;
        let name =
            format!("{}://{}", url.scheme(), &url[url::Position::BeforeHost..url::Position::AfterPath]);
        let (read_only, failed) =
            (matches!(url.scheme(), "http" | "https"), |cause| format!("{name}: {cause}"));
        let (connect, identity): (Connect, _) = if read_only {
            let identity = credential.as_ref().map(|it| it.origin().to_owned());
            let url = url.clone();
            (Arc::new(move || open_http(&url, credential.clone())), identity)
        } else {
            match bucket::open(&url) {
                Err(denial) if denial.is::<StoreError>() => return Err(denial),
                opened => opened.map(|(connect, identity)| (connect, Some(identity))).map_err(failed)?,
            }
        };
        let client = connect().map_err(failed)?;
        Ok(Self {
            url: url.into(),
            connect,
            identity,
            name,
            client,
            read_only,
            stall_timeouts: std::array::from_fn(|_| StallTimeout::new().into()),
        })
    }

    /// Shares the login and what is known of the store's pace, but no connection.
    pub fn reopen(&self) -> Result<Self, String> {
        let client = (self.connect)().map_err(|cause| format!("{}: {cause}", self.name))?;
        Ok(Self { client, ..self.clone() })
    }

    /// The same bucket, with no login.
    pub fn as_a_stranger(&self) -> Option<Self> {
        let mut url = Url::clone(&self.url);
        url.query_pairs_mut().append_pair("skip_signature", "true");
        Self::open(url).ok()
    }

    pub fn logs_in(&self) -> bool {
        self.identity().is_some_and(|it| it != bucket::NO_LOGIN)
    }

    pub fn identity(&self) -> Option<&str> {
        self.identity.as_deref()
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn objects(&self) -> Result<Arc<dyn ObjectStore>, StoreError> {
        if self.read_only {
            return Err(StoreError::Invalid(format!(
                "{} can only be read; use the directory or bucket that it serves as --store",
                self.name
            )));
        }
        Ok(self.client.objects.clone())
    }

    pub(super) fn multipart(&self) -> Option<&dyn MultipartStore> {
        self.client.multipart.as_deref()
    }

    pub async fn read(
        &self,
        path: &Path,
        offset: u64,
        len: u32,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), StoreError> {
        let take = |piece: &[u8]| {
            take(piece);
            Ok(())
        };
        if self.get(path, Some(offset..offset.saturating_add(len.into())), len as usize, take).await?
            < len.into()
        {
            return Err(StoreError::Shrunk(path.to_string()));
        }
        Ok(())
    }

    /// The whole file, or its first `max_bytes`.
    pub async fn read_start(&self, path: &Path, max_bytes: usize) -> Result<ManifestBuffer, StoreError> {
        let mut bytes = ManifestBuffer::default();
        self.get(path, None, max_bytes, |piece| bytes.push(piece)).await?;
        Ok(bytes)
    }

    /// Fails if the file is missing or, in a bucket, has fewer than `size` bytes.
    pub async fn look_for(&self, path: &Path, size: u64) -> Result<(), StoreError> {
        if self.read_only {
            // A plain server gets nothing but `GET`, so it is asked for the byte after the last.
            return match self.read(path, size, 1, |_| {}).await {
                Err(StoreError::Shrunk(_)) => Ok(()),
                outcome => outcome,
            };
        }
        match self.client.objects.get_opts(path, GetOptions::new().with_head(true)).await {
            Ok(found) if found.meta.size >= size => Ok(()),
            _ => self.read(path, size - 1, 1, |_| {}).await,
        }
    }

    /// One request. Hands over up to `max_bytes`, and returns how many the server promised.
    async fn get(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        max_bytes: usize,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<u64, StoreError> {
        let unavailable = |cause: String| StoreError::Unavailable { path: path.to_string(), cause };
        let stalled = |waited: Duration| unavailable(format!("no byte came for {waited:.0?}"));
        let failed = |error| StoreError::from_objects(path, error);
        let stall_timeout = &self.stall_timeouts[usize::from(range.is_some())];
        let mut timer = stall_timeout.start();
        let mut request =
            if range.is_some() { self.request(path.clone(), range) } else { self.look_up(path) };
        let answer = match timer.wait(&mut request, || self.probe()).await {
            Ok(answer) => answer?,
            Err(waited) => {
                stall_timeout.follow(waited, request.map(is_answer));
                return Err(stalled(waited));
            }
        };
        let promised = answer.range.end.saturating_sub(answer.range.start);
        let (mut body, mut room) = (answer.into_stream(), promised.min(max_bytes as u64) as usize);
        // Reading on to the end of the body is what frees the connection for the next request.
        loop {
            let piece = match timer.wait(body.next(), || self.probe()).await {
                Ok(Some(piece)) => piece.map_err(failed)?,
                Ok(None) => break,
                Err(waited) => {
                    stall_timeout.follow(waited, async move { matches!(body.next().await, Some(Ok(_))) });
                    return Err(stalled(waited));
                }
            };
            let count = piece.len().min(room);
            take(&piece[..count]).map_err(|error| unavailable(error.to_string()))?;
            room -= count;
            if count < piece.len() {
                break;
            }
        }
        if room > 0 && promised != UNKNOWN_LENGTH {
            return Err(unavailable("the answer ended early".to_owned()));
        }
        timer.finish();
        Ok(promised)
    }

    fn request(
        &self,
        path: Path,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'static, Result<GetResult, StoreError>> {
        let (objects, mut options) = (self.client.objects.clone(), GetOptions::new().with_range(range));
        options.extensions.insert(TimedByCaller);
        let login = self.client.login.clone();
        Box::pin(async move {
            let began = tokio::time::Instant::now();
            let send = || {
                objects
                    .get_opts(&path, options.clone())
                    .map(|it| it.map_err(|it| StoreError::from_read(&path, it)))
            };
            match (send().await, login) {
                (Err(error), Some(login)) if may_fault_the_key(&error) => {
                    if login.renew(began).await {
                        send().await
                    } else {
                        Err(error)
                    }
                }
                (outcome, _) => outcome,
            }
        })
    }

    /// For one of our own files, on which a whole load waits. Its connection may have met a dead path, so others race it
    /// from other ports. A chunk is never raced, since it must be read only once; but while its own connection is
    /// being made, it takes any other that falls idle.
    fn look_up(&self, path: &Path) -> BoxFuture<'static, Result<GetResult, StoreError>> {
        let requests = LOOKUP_TIMES.map(|delay| {
            let request = self.request(path.clone(), None);
            if delay.is_zero() { request } else { tokio::time::sleep(delay).then(|()| request).boxed() }
        });
        future::select_all(requests).map(|(first, ..)| first).boxed()
    }

    /// Whether the store answers at all.
    async fn probe(&self) -> bool {
        is_answer(self.request(Path::from_iter([OWN_FOLDER, "probe"]), None).await)
    }

    /// One attempt.
    pub async fn delete(&self, path: &Path) -> Result<(), StoreError> {
        let outcome = match self.objects()?.delete(path).await {
            Err(error) if StoreError::is_unsupported(&error) => {
                match self.client.single_deletes.as_ref().and_then(|it| it.as_deref()) {
                    Some(single) => single.delete(path).await,
                    None => Err(error),
                }
            }
            outcome => outcome,
        };
        match outcome {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(StoreError::from_objects(path, error)),
        }
    }
}

fn may_fault_the_key(error: &StoreError) -> bool {
    const CODES: [&str; 4] = ["InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidToken"];
    // A login that may not list is denied whatever is absent, as our other files often are.
    let is_needed = |path: &str| {
        path.strip_prefix(OWN_FOLDER)
            .is_none_or(|it| it.starts_with("/manifests/") || it.starts_with("/versions/"))
    };
    matches!(error, StoreError::Denied { path, .. } if is_needed(path))
        || CODES.iter().any(|code| error.to_string().contains(code))
}

/// Saying that there is no such file will do.
fn is_answer(outcome: Result<GetResult, StoreError>) -> bool {
    outcome.err().is_none_or(|error| error.is_permanent())
}

fn open_http(url: &Url, credential: Option<Credential>) -> Outcome<Client> {
    let options = web_options(url.scheme() == "http");
    let mut url = url.clone();
    url.path_segments_mut().map_err(|()| "it has no host")?.pop_if_empty();
    _ = (url.set_username(""), url.set_password(None));
    let builder = HttpBuilder::new()
        .with_url(url)
        .with_client_options(options)
        .with_http_connector(Server::Web(credential));
    Ok(Client {
        objects: Arc::new(builder.with_retry(one_attempt()).build()?),
        multipart: None,
        pages: None,
        single_deletes: None,
        login: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_plain_server_is_asked_for_a_file_with_get_and_for_none_of_its_bytes() {
        use std::io::{BufRead, BufReader, Write};
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let remote =
            Remote::open(format!("http://{}", server.local_addr().unwrap()).parse().unwrap()).unwrap();
        std::thread::spawn(move || {
            for mut call in server.incoming().flatten() {
                let lines = BufReader::new(&call).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join(" ") + " ";
                // Any other request makes the file that is there seem missing.
                let is_plain = head.starts_with("GET /there ") && head.contains("bytes=10-10 ");
                let status = if is_plain { 416 } else { 404 };
                _ = write!(call, "HTTP/1.1 {status} No\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
            }
        });
        remote.look_for(&"there".into(), 10).await.unwrap();
        assert!(matches!(remote.look_for(&"gone".into(), 10).await, Err(StoreError::Missing(_))));
    }
}
