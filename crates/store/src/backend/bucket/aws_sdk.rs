//! A login that AWS's SDK makes.

use aws_credential_types::provider::{ProvideCredentials, error::CredentialsError};
use object_store::aws::AwsCredential;

use super::{
    LoginError,
    session::{Grant, Session},
};

/// The SDK gives one kind of error for an outage and for a refusal. A 400 may be throttling.
const REFUSALS: [&str; 9] = [
    "AccessDenied",
    "InvalidClientTokenId",
    "InvalidIdentityToken",
    "SignatureDoesNotMatch",
    "Unauthorized",
    "No such file",
    "StatusCode(401)",
    "StatusCode(403)",
    "StatusCode(404)",
];

pub type SdkSession = Session<AwsCredential>;

/// A provider remembers its files and its failures, so each login gets a new one.
pub fn session<P: ProvideCredentials + 'static>(
    identity: String,
    provider: impl Fn() -> P + Send + Sync + 'static,
) -> SdkSession {
    Session::new(move || log_in(identity.clone(), provider()))
}

async fn log_in(
    identity: String,
    provider: impl ProvideCredentials,
) -> Result<Grant<AwsCredential>, LoginError> {
    use CredentialsError::{CredentialsNotLoaded, InvalidConfiguration};
    let granted = provider.provide_credentials().await.map_err(|error| {
        let is_mistake = matches!(error, CredentialsNotLoaded(_) | InvalidConfiguration(_));
        LoginError::new(&identity, &error, |said| is_mistake || REFUSALS.iter().any(|it| said.contains(it)))
    })?;
    let key = AwsCredential {
        key_id: granted.access_key_id().into(),
        secret_key: granted.secret_access_key().into(),
        token: granted.session_token().map(Into::into),
    };
    Ok(Grant { key: key.into(), end: granted.expiry() })
}
