//! HTTP as public services want it: credentials go to their own host only, and a rate limit silences every
//! request to that host until it ends.

use std::{
    collections::HashMap,
    error::Error,
    fmt::Display,
    ops::Deref,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use reqwest::{Client, Method, RequestBuilder, Response, StatusCode, header, redirect};
use serde::de::DeserializeOwned;
use tokio::sync::OnceCell;
use url::{Origin, Url};

use crate::{StoreError, backend::stall::StallTimeout, blocking, error::is_final};

pub const NO_LOGIN: &str = "an agent uses credentials only where its --sources allows";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Once an answer has begun.
const SILENCE: Duration = Duration::from_secs(20);
/// Whoever publishes chooses them.
const MAX_HOSTS: usize = 256;
const MAX_REDIRECTS: usize = 10;
/// The hub names all of a repository's files in one, and a version may have 262,144.
const MAX_DOCUMENT_BYTES: usize = 64 << 20;
/// For a rate limit that does not say how long it lasts.
const DEFAULT_HOLD: Duration = Duration::from_secs(5);
/// One request an hour offends nobody, and finds out if a limit was lifted early.
const MAX_HOLD: Duration = Duration::from_secs(3600);

#[derive(Clone, Default)]
pub struct Web {
    client: Arc<OnceCell<Client>>,
    holds: Arc<Mutex<HashMap<Origin, Instant>>>,
    paces: Arc<Mutex<HashMap<Origin, Arc<StallTimeout>>>>,
    /// No login is looked for.
    pub is_stranger: bool,
}

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub url: Url,
    pub header: Option<(header::HeaderName, String)>,
    pub body: Option<String>,
    /// A redirect to another host is the answer, and is not followed.
    pub stays_home: bool,
}

/// An `Authorization`, and the only host that may see it.
pub struct Login {
    pub home: Origin,
    pub value: Option<String>,
}

impl Request {
    pub fn get(url: Url) -> Self {
        Self { method: Method::GET, url, header: None, body: None, stays_home: false }
    }

    pub fn range(url: Url, range: &str) -> Self {
        Self { header: Some((header::RANGE, range.to_owned())), ..Self::get(url) }
    }
}

impl Web {
    /// A stranger has a rate limit of its own.
    pub fn as_a_stranger(&self) -> Self {
        Self { is_stranger: true, holds: Arc::default(), ..self.clone() }
    }

    pub fn reopen(&self) -> Self {
        Self { client: Arc::default(), ..self.clone() }
    }

    /// How long the slowest host has lately proved to need for an answer, if that is unusually long.
    pub fn slowest(&self) -> Duration {
        self.paces.lock().values().map(|pace| pace.proven()).max().unwrap_or_default()
    }

    /// Gives up on a silent host as on a silent store, so one that is merely slow is still heard.
    async fn await_answer(&self, url: &Url, call: RequestBuilder) -> Result<Response, StoreError> {
        let pace = {
            let mut paces = self.paces.lock();
            if paces.len() >= MAX_HOSTS {
                paces.clear();
            }
            paces.entry(url.origin()).or_insert_with(|| StallTimeout::new().into()).clone()
        };
        let (mut timer, mut answer) = (pace.start(), Box::pin(call.send()));
        match timer.wait(&mut answer, std::future::pending).await {
            Ok(answer) => answer.inspect(|_| timer.finish()).map_err(|error| broken(host(url), error)),
            Err(waited) => {
                pace.follow(waited, async { answer.await.is_ok_and(|it| !it.status().is_server_error()) });
                Err(unavailable(host(url), format_args!("no answer came in {waited:.0?}")))
            }
        }
    }

    /// Any answer but a rate limit is the caller's to judge.
    pub async fn send(&self, mut request: Request, login: &Login) -> Result<Response, StoreError> {
        for _ in 0..MAX_REDIRECTS {
            let answer = self.send_once(&request, login).await?;
            let Some(next) = redirect_of(&answer) else { return Ok(answer) };
            if request.url.scheme() == "https" && next.scheme() != "https" {
                return Err(StoreError::Invalid(format!(
                    "{} redirects from HTTPS to HTTP",
                    host(&request.url)
                )));
            }
            if next.origin() != login.home && (request.stays_home || request.body.is_some()) {
                return Ok(answer);
            }
            request.url = next;
        }
        Err(unavailable(host(&request.url), "it redirects without end"))
    }

    async fn send_once(&self, request: &Request, login: &Login) -> Result<Response, StoreError> {
        let (origin, host) = (request.url.origin(), host(&request.url));
        let hold = self.holds.lock().get(&origin).and_then(|end| end.checked_duration_since(Instant::now()));
        if let Some(wait) = hold {
            return Err(StoreError::RateLimited { host, wait });
        }
        // Reading the system's certificates takes tens of milliseconds.
        let client = self.client.get_or_try_init(|| blocking(connect)).await;
        let client = client.map_err(|error| unavailable(&host, broken(&host, error)))?;
        let mut call = client.request(request.method.clone(), request.url.clone());
        if let Some((name, value)) = &request.header {
            call = call.header(name, value);
        }
        if let Some(value) = login.value.as_ref().filter(|_| origin == login.home) {
            call = call.header(header::AUTHORIZATION, value);
        }
        if let Some(body) = request.body.clone() {
            call = call.body(body);
        }
        let answer = self.await_answer(&request.url, call).await?;
        let Some(wait) = hold_asked(&answer) else { return Ok(answer) };
        let (now, error) = (Instant::now(), StoreError::RateLimited { host, wait });
        if self.holds.lock().insert(origin, now + wait).is_none_or(|last_end| last_end <= now) {
            tracing::warn!("{error}");
        }
        Err(error)
    }
}

fn connect() -> reqwest::Result<Client> {
    Client::builder()
        .user_agent(concat!("chainload/", env!("CARGO_PKG_VERSION")))
        .redirect(redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT)
        .dns_resolver(crate::lookup::Lookups)
        // HTTP/2 would put every read on one connection, and so behind one congestion window.
        .http1_only()
        .build()
}

fn hold_asked(answer: &Response) -> Option<Duration> {
    let seconds = |text: &str| text.trim().parse().ok().map(Duration::from_secs);
    let retry_after = text(answer, "retry-after").and_then(|text| {
        seconds(text).or_else(|| httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok())
    });
    // The hub's form, which is an IETF draft: `"resolvers";r=0;t=55`.
    let reset =
        || text(answer, "ratelimit")?.split(';').find_map(|part| seconds(part.trim().strip_prefix("t=")?));
    let wait = match answer.status() {
        StatusCode::TOO_MANY_REQUESTS => retry_after.or_else(reset).unwrap_or(DEFAULT_HOLD),
        StatusCode::SERVICE_UNAVAILABLE => retry_after?,
        _ => return None,
    };
    Some(wait.clamp(Duration::from_secs(1), MAX_HOLD))
}

fn redirect_of(answer: &Response) -> Option<Url> {
    answer.url().join(text(answer, "location").filter(|_| answer.status().is_redirection())?).ok()
}

/// Where the answer to a request that `stays_home` says that the bytes are.
pub fn destination(answer: &Response) -> Url {
    redirect_of(answer).unwrap_or_else(|| answer.url().clone())
}

pub fn text<'a>(answer: &'a Response, header: &str) -> Option<&'a str> {
    answer.headers().get(header)?.to_str().ok()
}

pub async fn next_piece(
    what: impl Display,
    answer: &mut Response,
) -> Result<Option<impl Deref<Target = [u8]> + 'static>, StoreError> {
    let piece = tokio::time::timeout(SILENCE, answer.chunk()).await;
    piece.map_err(|_| unavailable(&what, "the answer has stalled"))?.map_err(|error| broken(&what, error))
}

pub async fn document(what: impl Display, mut answer: Response) -> Result<Vec<u8>, StoreError> {
    let mut bytes = Vec::new();
    while let Some(piece) = next_piece(&what, &mut answer).await? {
        bytes.extend_from_slice(&piece);
        if bytes.len() > MAX_DOCUMENT_BYTES {
            return Err(StoreError::Invalid(format!("the description of {what} is too large")));
        }
    }
    Ok(bytes)
}

pub fn parse<T: DeserializeOwned>(what: impl Display, bytes: &[u8]) -> Result<T, StoreError> {
    serde_json::from_slice(bytes)
        .map_err(|cause| StoreError::Invalid(format!("the description of {what} makes no sense: {cause}")))
}

/// For the answers that mean the same from any server.
pub async fn unless_refused(what: impl Display, answer: Response) -> Result<Response, StoreError> {
    let (path, cause) = (what.to_string(), format!("{} answered {}", host(answer.url()), answer.status()));
    match answer.status().as_u16() {
        200..=399 => Ok(answer),
        401 | 403 => Err(StoreError::Denied { path, cause }),
        404 | 410 => Err(StoreError::NotAtSource(format!("{path} is not there: {cause}"))),
        416 => Err(StoreError::Shrunk(path)),
        // A bucket behind the source names its trouble only in the body.
        status if is_final(status, "") => match document(&path, answer).await {
            Ok(body) if !is_final(status, &String::from_utf8_lossy(&body)) => Err(unavailable(path, cause)),
            _ => Err(StoreError::Invalid(format!("{path} is refused: {cause}"))),
        },
        _ => Err(unavailable(path, cause)),
    }
}

/// A signed link is a credential, so errors name only its host.
fn host(url: &Url) -> String {
    url.origin().ascii_serialization()
}

fn broken(what: impl Display, error: reqwest::Error) -> StoreError {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    match causes.last().unwrap_or(&error) {
        cause if error.is_builder() => {
            StoreError::Invalid(format!("no request for {what} can be made: {cause}"))
        }
        cause => unavailable(what, cause),
    }
}

pub fn unavailable(what: impl Display, cause: impl Display) -> StoreError {
    StoreError::Unavailable { path: what.to_string(), cause: cause.to_string() }
}
