//! A repository at a registry: its addresses, and logging in with a password or a token.

use std::fmt;

use docker_credential::DockerCredential;
use reqwest::{Method, Response, header};
use serde::Deserialize;
use url::{Host, Url, form_urlencoded};

use super::credential::{LookupError, look_up};
use crate::{
    StoreError,
    backend::credentials::basic,
    source::{
        renewable::Renewables,
        spelling::{is_hex, is_plain},
        web::{self, Login, NO_LOGIN, Request, Web},
    },
};

/// The `Authorization` for each repository.
pub type Logins = Renewables<String>;

pub struct Repository {
    /// As the user wrote it, with the scheme.
    pub shown: String,
    /// The name that `docker login` knows.
    registry: String,
    /// Ends with `/v2/NAME/`.
    url: Url,
    name: String,
}

#[derive(Deserialize)]
struct Granted {
    token: Option<String>,
    access_token: Option<String>,
}

impl Repository {
    /// Logs in when the registry asks for it, which it does again whenever a token expires.
    pub async fn send(
        &self,
        web: &Web,
        logins: &Logins,
        request: Request,
        what: impl fmt::Display,
    ) -> Result<Response, StoreError> {
        let kept = logins.of(&self.shown);
        let mut login = Login { home: self.url.origin(), value: kept.get().await };
        let mut answer = web.send(request.clone(), &login).await?;
        // Some registries answer an expired login with 403, which does not say how to get another.
        if answer.status() == 403 && answer.url().origin() == login.home && login.value.is_some() {
            answer = web.send(request.clone(), &Login { home: login.home.clone(), value: None }).await?;
        }
        if answer.status() == 401 && answer.url().origin() == login.home {
            let challenge = web::text(&answer, "www-authenticate").unwrap_or_default();
            login.value = Some(kept.renew(login.value, self.log_in(web, challenge)).await?);
            answer = web.send(request, &login).await?;
        }
        match answer.status().as_u16() {
            401 | 403 if answer.url().origin() == login.home => Err(self.denied(web).await),
            404 => Err(StoreError::NotAtSource(format!(
                "{} does not have {what}: the name is wrong, or it has been deleted or replaced",
                self.registry
            ))),
            _ => web::unless_refused(what, answer).await,
        }
    }

    pub fn url(&self, kind: &str, reference: &str) -> Url {
        self.url.join(&format!("{kind}/{reference}")).expect("a reference is plain")
    }

    pub fn parse(shown: &str) -> Option<Self> {
        let (scheme, rest) = shown.split_once("://")?;
        let (registry, name) = rest.split_once('/').filter(|(_, name)| name.split('/').all(is_plain))?;
        let (host, login_name, name) = match registry {
            "docker.io" if name.contains('/') => {
                ("registry-1.docker.io", "https://index.docker.io/v1/", name.into())
            }
            "docker.io" => ("registry-1.docker.io", "https://index.docker.io/v1/", format!("library/{name}")),
            _ => (registry, registry, name.to_owned()),
        };
        let at = |scheme| Url::parse(&format!("{scheme}://{host}/v2/{name}/")).ok();
        let url = at("https").filter(|_| !host.contains(['@', '?', '#', '\\']))?;
        let url = if scheme == "oci+http" || is_loopback(&url) { at("http")? } else { url };
        Some(Self { shown: shown.to_owned(), registry: login_name.to_owned(), url, name })
    }

    /// Returns the `Authorization` to try next.
    async fn log_in(&self, web: &Web, challenges: &str) -> Result<String, StoreError> {
        let (credential, origin) = self.credential(web).await?.unzip();
        let password = match &credential {
            Some(DockerCredential::UsernamePassword(user, password)) => Some(basic(user, password)),
            _ => None,
        };
        let challenges = http_auth::parse_challenges(challenges).unwrap_or_default();
        let Some(bearer) = challenges.iter().find(|it| it.scheme.eq_ignore_ascii_case("bearer")) else {
            return password.ok_or_else(|| self.refusal(web, origin));
        };
        let parameter = |name: &str| {
            bearer
                .params
                .iter()
                .find(|(key, _)| key.eq_ignore_ascii_case(name))
                .map(|(_, it)| it.to_unescaped())
        };
        let realm = parameter("realm").and_then(|realm| Url::parse(&realm).ok());
        let realm = realm.filter(|realm| realm.scheme() == "https" || realm.scheme() == self.url.scheme());
        let realm = realm
            .ok_or_else(|| StoreError::Invalid(format!("{} names no safe token server", self.registry)))?;

        let login = Login { home: realm.origin(), value: password };
        let mut fields = vec![("scope", format!("repository:{}:pull", self.name))];
        fields.extend(parameter("service").map(|service| ("service", service)));
        let mut request = Request::get(realm);
        if let Some(DockerCredential::IdentityToken(token)) = &credential {
            let grant =
                [("grant_type", "refresh_token"), ("client_id", "chainload"), ("refresh_token", token)];
            let mut form = form_urlencoded::Serializer::new(String::new());
            request.body = Some(form.extend_pairs(fields).extend_pairs(grant).finish());
            request.header = Some((header::CONTENT_TYPE, "application/x-www-form-urlencoded".to_owned()));
            request.method = Method::POST;
        } else {
            request.url.query_pairs_mut().extend_pairs(fields);
        }
        let answer = web.send(request, &login).await?;
        if matches!(answer.status().as_u16(), 400 | 401 | 403) {
            return Err(self.refusal(web, origin));
        }
        let what = format!("the token for {}", self.shown);
        let granted: Granted =
            web::parse(&what, &web::document(&what, web::unless_refused(&what, answer).await?).await?)?;
        let token = granted.token.or(granted.access_token).ok_or_else(|| self.refusal(web, origin))?;
        Ok(format!("Bearer {token}"))
    }

    async fn denied(&self, web: &Web) -> StoreError {
        self.credential(web).await.map_or_else(|error| error, |found| self.refusal(web, found.unzip().1))
    }

    fn refusal(&self, web: &Web, origin: Option<String>) -> StoreError {
        if web.is_stranger {
            let cause = format!("there is no such public repository, and {NO_LOGIN}");
            return StoreError::Denied { path: self.shown.clone(), cause };
        }
        let registry = &self.registry;
        let cause = match origin {
            Some(origin) => {
                format!(
                    "{registry} does not accept the credentials, or has no such repository for that account (we used {origin})"
                )
            }
            None => format!("there is no such public repository, and no credentials for {registry}"),
        };
        let cause = format!("{cause}; run `docker login`, or set DOCKER_CONFIG");
        StoreError::Denied { path: self.shown.clone(), cause }
    }

    async fn credential(&self, web: &Web) -> Result<Option<(DockerCredential, String)>, StoreError> {
        if web.is_stranger {
            return Ok(None);
        }
        let path = self.shown.clone();
        look_up(&self.registry, &self.name).await.map_err(|error| match error {
            LookupError::Silent(cause) => StoreError::Unavailable { path, cause },
            LookupError::Unusable(cause) => StoreError::Denied { path, cause },
        })
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(ip)) => ip.is_loopback(),
        Some(Host::Ipv6(ip)) => ip.is_loopback(),
        None => false,
    }
}

pub fn is_digest(text: &str) -> bool {
    text.strip_prefix("sha256:").is_some_and(|digits| is_hex(digits, 64))
}
