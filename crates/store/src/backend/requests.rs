//! What we add to `object_store`'s HTTP client: limits for a bucket's requests, and tolerance for a web server's answers.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::{
    ClientOptions, HeaderMap, HeaderValue, RetryConfig,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    Method, StatusCode,
    header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, RANGE},
};
use tokio::time::timeout;

use super::{bucket::FIXED_KEY, credentials::Credential};
use crate::lookup::Lookups;

/// Stands in for the length of an answer that is streamed.
pub const UNKNOWN_LENGTH: u64 = u64::MAX;

/// Room for a lost packet and a deep queue, a second each. Until then, no other node takes over our reads.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// With TLS, connecting takes a lookup and several round trips.
const TLS_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Far more than a bucket needs for a page of a listing.
const SILENCE: Duration = Duration::from_secs(30);
/// We cannot see a request's body leave, and an upload may have a hundred under way on one link.
const LEAST_BYTES_PER_SECOND: u64 = 16 << 10;

const MAX_REFUSAL_BYTES: usize = 4096;
/// GCS unpacks such an object as it sends it, and ignores any range.
const UNPACKED: &str =
    "it is stored with `Content-Encoding: gzip`, and cannot be read in ranges; upload it uncompressed";

/// Marks a request whose caller decides how long to wait.
#[derive(Clone)]
pub struct TimedByCaller;

#[derive(Clone, Debug)]
pub enum Server {
    /// With whom we log in as.
    Bucket(String),
    Web(Option<Credential>),
}

#[derive(Debug)]
struct Requests {
    client: HttpClient,
    server: Server,
}

impl HttpConnector for Server {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = Lookups.connect(options)?;
        Ok(HttpClient::new(Requests { client, server: self.clone() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Requests {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = request.method() == Method::GET && request.uri().query().is_none();
        let answer = match &self.server {
            Server::Web(credential) => self.ask_web_server(request, credential.as_ref()).await,
            Server::Bucket(_) => self.ask_bucket(request).await,
        }?;
        if !matches!(answer.status().as_u16(), 400 | 401 | 403) {
            return Ok(answer);
        }
        let (mut head, body) = answer.into_parts();
        let (mut pieces, mut said) = (body.bytes_stream(), String::new());
        let listen = async {
            while said.len() < MAX_REFUSAL_BYTES
                && let Ok(Some(piece)) = pieces.try_next().await
            {
                said += &String::from_utf8_lossy(&piece);
            }
        };
        _ = timeout(SILENCE, listen).await;
        let identity = match &self.server {
            Server::Bucket(identity) => {
                if is_read && said.contains("not authorized to perform: s3:ListBucket") {
                    // AWS asks for that right only once it has allowed the read, and found nothing.
                    head.status = StatusCode::NOT_FOUND;
                } else if said.contains("ExpiredToken") && identity.starts_with(FIXED_KEY) {
                    head.status = StatusCode::FORBIDDEN;
                }
                identity
            }
            Server::Web(credential) => credential.as_ref().map_or("no credentials", Credential::origin),
        };
        // An error quotes the body, so this is how every denial comes to say who was denied.
        if head.status != StatusCode::BAD_REQUEST {
            said = format!("(we used {identity}) {said}");
        }
        Ok(HttpResponse::from_parts(head, said.into()))
    }
}

impl Requests {
    async fn ask_bucket(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<TimedByCaller>().is_none() {
            return self.ask_within_limits(request).await;
        }
        let asked = request.headers().get(RANGE).cloned();
        let mut answer = self.client.execute(request).await?;
        let is_gzipped =
            answer.headers().get("x-goog-stored-content-encoding").is_some_and(|it| it == "gzip");
        if answer.status() == StatusCode::OK && is_gzipped && length_of(&answer).is_none() {
            let (mut head, _) = answer.into_parts();
            head.status = StatusCode::UNPROCESSABLE_ENTITY;
            return Ok(HttpResponse::from_parts(head, UNPACKED.to_owned().into()));
        }
        if answer.status() == StatusCode::OK
            && let Some(range) = range_of(asked, &answer)
        {
            answer.headers_mut().insert(CONTENT_RANGE, range);
            *answer.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        Ok(answer)
    }

    /// For listing, writing and logging in, whose answers are small.
    async fn ask_within_limits(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let silent = |_| HttpError::new(HttpErrorKind::Timeout, std::io::Error::other("the store is silent"));
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let sending = Duration::from_secs(request.body().content_length() as u64 / LEAST_BYTES_PER_SECOND);
        let answer = timeout(SILENCE + sending, self.client.execute(request)).await.map_err(silent)??;
        let (mut head, body) = answer.into_parts();
        let (mut pieces, mut body) = (body.bytes_stream(), Vec::new());
        while let Some(piece) = timeout(SILENCE, pieces.try_next()).await.map_err(silent)?? {
            body.extend_from_slice(&piece);
        }
        if is_listing && let Some(fault) = fault_of_listing(&String::from_utf8_lossy(&body)) {
            head.status = StatusCode::UNPROCESSABLE_ENTITY;
            body = fault.into();
        } else if is_listing
            && head.status.is_success()
            && !String::from_utf8_lossy(&body).contains("ListBucketResult")
        {
            // S3 may report an error after it has sent 200. `object_store` would take that for an empty listing.
            head.status = StatusCode::BAD_GATEWAY;
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }

    /// `object_store` fails on any header that it cannot parse, and we would take that for an outage. So it is shown
    /// only the two that matter, in the form that it wants.
    async fn ask_web_server(
        &self,
        mut request: HttpRequest,
        credential: Option<&Credential>,
    ) -> Result<HttpResponse, HttpError> {
        if let Some(credential) = credential {
            let header =
                credential.header().await.map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
            request.headers_mut().insert(AUTHORIZATION, header);
        }
        let asked = request.headers().get(RANGE).cloned();
        let mut answer = self.client.execute(request).await?;
        if answer.status().is_success() {
            let (range, length) = (range_of(asked, &answer), length_of(&answer));
            *answer.headers_mut() = HeaderMap::new();
            answer.headers_mut().insert(CONTENT_LENGTH, length.unwrap_or(UNKNOWN_LENGTH).into());
            match range {
                Some(range) => {
                    answer.headers_mut().insert(CONTENT_RANGE, range);
                    *answer.status_mut() = StatusCode::PARTIAL_CONTENT;
                }
                None => *answer.status_mut() = StatusCode::OK,
            }
        }
        Ok(answer)
    }
}

pub fn one_attempt() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

/// Silence ends a request, never its length.
pub fn web_options(is_plain: bool) -> ClientOptions {
    ClientOptions::new()
        .with_allow_http(is_plain)
        .with_no_system_certificates(is_plain)
        .with_timeout_disabled()
        .with_connect_timeout(if is_plain { CONNECT_TIMEOUT } else { TLS_CONNECT_TIMEOUT })
}

/// Whoever names an `http://` endpoint means it.
pub fn bucket_options() -> ClientOptions {
    web_options(false).with_allow_http(true)
}

fn fault_of_listing(page: &str) -> Option<&'static str> {
    let start = page.trim_start().get(..5).unwrap_or_default().to_ascii_lowercase();
    match start.as_str() {
        "<!doc" | "<html" => Some("it answers with a web page; check the endpoint, and any proxy"),
        _ => is_cut_short(page)
            .then_some("its listing is cut short, with no token to go on; it must support ListObjectsV2"),
    }
}

/// `object_store` takes a page with no token for the last. A server that knows only S3's first kind of listing sends none.
fn is_cut_short(page: &str) -> bool {
    let text_of = |tag| Some(page.split_once(tag)?.1.split('<').next()?.trim());
    text_of("<IsTruncated>") == Some("true") && text_of("<NextContinuationToken>").is_none_or(str::is_empty)
}

fn length_of(answer: &HttpResponse) -> Option<u64> {
    answer.headers().get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// Some servers answer a range with 200, and with no `Content-Range` if it is the whole file.
fn range_of(asked: Option<HeaderValue>, answer: &HttpResponse) -> Option<HeaderValue> {
    let whole = length_of(answer).filter(|_| answer.status() == StatusCode::OK);
    let whole = whole.and_then(|it| format!("bytes 0-{}/{it}", it.checked_sub(1)?).try_into().ok());
    range(&asked?, &answer.headers().get(CONTENT_RANGE).cloned().or(whole)?)
}

/// A `Content-Range` with the file's length in it. `None` unless it is what was asked for, or as much of that as the file has.
fn range(asked: &HeaderValue, given: &HeaderValue) -> Option<HeaderValue> {
    let ends = |text: &str| {
        let (first, last) = text.get("bytes=".len()..)?.split_once('-')?;
        Some((first.trim().parse::<u64>().ok()?, last.trim().parse::<u64>().ok()?))
    };
    let (given, length) = given.to_str().ok()?.split_once('/')?;
    let (asked, (first, last)) = (ends(asked.to_str().ok()?)?, ends(given)?);
    let length = length.trim().parse().ok().or(last.checked_add(1))?;
    let is_right = first <= last && (first, last) == (asked.0, asked.1.min(length.checked_sub(1)?));
    is_right.then(|| format!("bytes {first}-{last}/{length}").try_into().ok())?
}
