//! GCS's settings, and which of Google's logins they ask for.

use std::{path::PathBuf, sync::Arc};

use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder, GoogleConfigKey as Key};
use reqsign_command_execute_tokio::TokioCommandExecute;
use reqsign_core::{Context, ErrorKind, OsEnv, ProvideCredential};
use reqsign_file_read_tokio::TokioFileRead;
use reqsign_google::StaticCredentialProvider;
use reqsign_http_send_reqwest::ReqwestHttpSend;
use serde_json::Value;

use super::{
    LoginError,
    session::{Grant, Session},
    settings::{NO_LOGIN, Outcome, Settings, read_logins},
};
use crate::{backend::requests::bucket_options, lookup::Lookups};

const ALIASES: [(&str, Key); 3] = [
    ("SERVICE_ACCOUNT", Key::ServiceAccount),
    ("CLOUDSDK_AUTH_CREDENTIAL_FILE_OVERRIDE", Key::ApplicationCredentials),
    ("STORAGE_EMULATOR_HOST", Key::BaseUrl),
];
/// Those of gcloud, gsutil and Terraform.
const UNUSABLE: [&str; 8] = [
    "CLOUDSDK_AUTH_ACCESS_TOKEN",
    "CLOUDSDK_AUTH_ACCESS_TOKEN_FILE",
    "CLOUDSDK_AUTH_IMPERSONATE_SERVICE_ACCOUNT",
    "CLOUDSDK_CORE_ACCOUNT",
    "GOOGLE_CLOUD_KEYFILE_JSON",
    "GOOGLE_CREDENTIALS",
    "GOOGLE_IMPERSONATE_SERVICE_ACCOUNT",
    "GOOGLE_OAUTH_ACCESS_TOKEN",
];
const DEFAULT_FILE: &str = "application_default_credentials.json";

pub fn configure(settings: &Settings) -> Outcome<(GoogleCloudStorageBuilder, String)> {
    let keyed = settings.keyed("GOOGLE_", &ALIASES)?;
    let builder = GoogleCloudStorageBuilder::new().with_client_options(bucket_options());
    let builder = keyed.iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
    if keyed.is_on(Key::SkipSignature) {
        // Without a token, the builder would look for a file of logins.
        return Ok((builder.with_bearer_token(""), NO_LOGIN.into()));
    }
    let given = [Key::BearerToken, Key::ServiceAccount, Key::ServiceAccountKey];
    if let Some(name) = given.into_iter().find_map(|key| keyed.name_of(key)) {
        return Ok((builder, format!("the credentials in {name}")));
    }
    let (path, text) = match keyed
        .get(Key::ApplicationCredentials)
        .zip(keyed.name_of(Key::ApplicationCredentials))
    {
        Some((path, name)) => {
            (path.into(), read_logins(path.as_ref())?.ok_or(format!("{name} names no file"))?)
        }
        None => {
            settings
                .check_none_of(&UNUSABLE, "give GOOGLE_APPLICATION_CREDENTIALS or GOOGLE_BEARER_TOKEN")?;
            let folder = settings
                .variable("CLOUDSDK_CONFIG")
                .map(PathBuf::from)
                .or(settings.in_home(".config/gcloud"));
            let path = folder.map(|folder| folder.join(DEFAULT_FILE));
            match path.as_deref().map(read_logins).transpose()?.flatten().zip(path) {
                Some((text, path)) => (path, text),
                None => {
                    settings
                        .check_none_of(&["CLOUDSDK_CONFIG"], "run `gcloud auth application-default login`")?;
                    return Ok((builder, "the machine's service account".into()));
                }
            }
        }
    };
    let (file, path) = (serde_json::from_str::<Value>(&text).unwrap_or_default(), path.display().to_string());
    let kind = file["type"].as_str().ok_or(format!("{path} is not a file of Google credentials"))?;
    let identity = format!("the {kind} in {path}");
    let builder = match kind {
        "service_account" | "authorized_user" => builder.with_application_credentials(path),
        "external_account" | "impersonated_service_account" => {
            let (identity, provider) = (identity.clone(), StaticCredentialProvider::new(text));
            builder.with_credentials(Arc::new(Session::new(move || {
                exchange(identity.clone(), provider.clone())
            })))
        }
        _ => return Err(format!("{identity} is a kind of credential that cannot be used").into()),
    };
    Ok((builder, identity))
}

async fn exchange(
    identity: String,
    provider: StaticCredentialProvider,
) -> Result<Grant<GcpCredential>, LoginError> {
    let client = reqwest::Client::builder().dns_resolver(Lookups).build();
    let client = client.map_err(|error| LoginError::new(&identity, &error, |_| false))?;
    let context = Context::new().with_env(OsEnv).with_file_read(TokioFileRead);
    let context =
        context.with_http_send(ReqwestHttpSend::new(client)).with_command_execute(TokioCommandExecute);
    let granted = provider.provide_credential(&context).await.map_err(|error| {
        let statuses = ["400", "401", "403", "404"].map(|it| format!("http_status: {it}"));
        let refusal = error.context().iter().find(|it| statuses.iter().any(|status| it.starts_with(status)));
        let is_mistake = matches!(error.kind(), ErrorKind::ConfigInvalid | ErrorKind::PermissionDenied);
        let is_final = |said: &str| refusal.is_some() || is_mistake || said.contains("parse credential file");
        LoginError::new(&identity, &error, is_final)
    })?;
    let token = granted.as_ref().and_then(|it| it.token());
    let token = token.ok_or_else(|| LoginError::Refused(format!("{identity} gives no token")))?;
    let key = GcpCredential { bearer: token.access_token().into() };
    Ok(Grant { key: key.into(), end: token.expires_at().map(|end| end.as_system_time()) })
}
