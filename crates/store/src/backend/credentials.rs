//! Credentials for an HTTP store. One that is given is either sent or refused, and never ignored.

use std::{env, fs, path::PathBuf};

use base64::{Engine, engine::general_purpose::STANDARD};
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use percent_encoding::percent_decode_str;
use reqwest::header::{AUTHORIZATION, HeaderValue};
use url::Url;

use crate::StoreError;

const TOKEN: &str = "CHAINLOAD_STORE_TOKEN";
const TOKEN_FILE: &str = "CHAINLOAD_STORE_TOKEN_FILE";

/// Sent with every request. The HTTP client takes it off one that is redirected to another host.
#[derive(Clone)]
pub enum Credential {
    Header(String),
    /// Read for each request, so that a new token needs no restart.
    TokenFile(PathBuf),
}

impl Credential {
    /// From the URL's user and password, or from the environment. `url` is `None` for a directory.
    pub fn find(url: Option<&Url>) -> Result<Option<Self>, String> {
        let variable = |name| env::var(name).ok().filter(|value| !value.trim().is_empty());
        let decode = |text| percent_decode_str(text).decode_utf8_lossy();
        let is_http = url.is_some_and(|url| matches!(url.scheme(), "http" | "https"));
        // In `abfs://CONTAINER@ACCOUNT`, the user's place holds no credential.
        let login = url.filter(|url| url.password().is_some() || (is_http && !url.username().is_empty()));
        let login =
            login.map(|url| basic(&decode(url.username()), &decode(url.password().unwrap_or_default())));
        let given = [
            login.map(|header| ("the URL's password", Self::Header(header))),
            variable(TOKEN).map(|token| (TOKEN, Self::Header(format!("Bearer {}", token.trim())))),
            variable(TOKEN_FILE).map(|path| (TOKEN_FILE, Self::TokenFile(path.into()))),
        ];
        let mut given = given.into_iter().flatten();
        let Some((what, credential)) = given.next() else { return Ok(None) };
        if let Some((other, _)) = given.next() {
            return Err(format!("give {what} or {other}, but not both"));
        }
        if !is_http {
            return Err(format!("{what} is only for an http or https store, and would be ignored"));
        }
        credential.header().map_err(|error| error.to_string())?;
        Ok(Some(credential))
    }

    fn header(&self) -> Result<HeaderValue, StoreError> {
        let header = match self {
            Self::Header(header) => HeaderValue::try_from(header),
            Self::TokenFile(path) => HeaderValue::try_from(format!("Bearer {}", read_token(path)?)),
        };
        let mut header =
            header.map_err(|_| StoreError::Invalid("a token must be one line of text".into()))?;
        header.set_sensitive(true);
        Ok(header)
    }
}

impl std::fmt::Debug for Credential {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Credential(..)")
    }
}

impl HttpConnector for Credential {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = crate::lookup::Lookups.connect(options)?;
        Ok(HttpClient::new(Authorized { client, credential: self.clone() }))
    }
}

#[derive(Debug)]
struct Authorized {
    client: HttpClient,
    credential: Credential,
}

#[async_trait::async_trait]
impl HttpService for Authorized {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let header =
            self.credential.header().map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        request.headers_mut().insert(AUTHORIZATION, header);
        self.client.execute(request).await
    }
}

pub fn read_token(path: &std::path::Path) -> Result<String, StoreError> {
    let unusable =
        |cause: String| StoreError::Invalid(format!("cannot read a token in {}: {cause}", path.display()));
    match fs::read_to_string(path).map_err(|error| unusable(error.to_string()))?.trim() {
        "" => Err(unusable("it is empty".to_owned())),
        token => Ok(token.to_owned()),
    }
}

pub fn basic(user: &str, password: &str) -> String {
    format!("Basic {}", STANDARD.encode(format!("{user}:{password}")))
}
