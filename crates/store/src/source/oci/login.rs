//! Answers a registry's challenge with a password or a token.

use docker_credential::DockerCredential;
use reqwest::{Method, header};
use serde::Deserialize;
use url::{Url, form_urlencoded};

use super::{
    Repository,
    credential::{LookupError, look_up},
};
use crate::{
    StoreError,
    credentials::basic,
    source::web::{self, Login, Request, Web},
};

#[derive(Deserialize)]
struct Granted {
    token: Option<String>,
    access_token: Option<String>,
}

impl Repository {
    /// Returns the `Authorization` to try next.
    pub(super) async fn log_in(&self, web: &Web, challenges: &str) -> Result<String, StoreError> {
        let credential = self.credential().await?;
        let password = match &credential {
            Some(DockerCredential::UsernamePassword(user, password)) => Some(basic(user, password)),
            _ => None,
        };
        let challenges = http_auth::parse_challenges(challenges).unwrap_or_default();
        let Some(bearer) = challenges.iter().find(|it| it.scheme.eq_ignore_ascii_case("bearer")) else {
            return password.ok_or_else(|| self.refusal(false));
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
            return Err(self.refusal(credential.is_some()));
        }
        let what = format!("the token for {}", self.shown);
        let granted: Granted =
            web::parse(&what, &web::document(&what, web::unless_refused(&what, answer)?).await?)?;
        let token =
            granted.token.or(granted.access_token).ok_or_else(|| self.refusal(credential.is_some()))?;
        Ok(format!("Bearer {token}"))
    }

    pub(super) async fn denied(&self) -> StoreError {
        self.credential().await.map_or_else(|error| error, |credential| self.refusal(credential.is_some()))
    }

    fn refusal(&self, has_credential: bool) -> StoreError {
        let registry = &self.registry;
        let cause = match has_credential {
            true => {
                format!("{registry} does not accept the login, or has no such repository for that account")
            }
            false => format!("there is no such public repository, and no login for {registry}"),
        };
        let cause = format!("{cause}; run `docker login`, or set DOCKER_CONFIG");
        StoreError::Denied { path: self.shown.clone(), cause }
    }

    async fn credential(&self) -> Result<Option<DockerCredential>, StoreError> {
        let path = self.shown.clone();
        look_up(&self.registry).await.map_err(|error| match error {
            LookupError::Silent(cause) => StoreError::Unavailable { path, cause },
            LookupError::Unusable(cause) => StoreError::Denied { path, cause },
        })
    }
}
