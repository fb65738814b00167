//! Azure's settings, and which of its logins they ask for.

use object_store::azure::{AzureConfigKey as Key, MicrosoftAzureBuilder};

use super::settings::{Keyed, NO_LOGIN, Outcome, Settings};
use crate::backend::requests::bucket_options;

const ALIASES: [(&str, Key); 2] =
    [("AZURE_STORAGE_ACCOUNT", Key::AccountName), ("IDENTITY_ENDPOINT", Key::MsiEndpoint)];
/// Those of `az`, azcopy and Azure's SDKs.
const UNUSABLE: [&str; 9] = [
    "AZURE_STORAGE_CONNECTION_STRING",
    "AZURE_STORAGE_KEY",
    "AZURE_STORAGE_AUTH_MODE",
    "AZURE_CLIENT_CERTIFICATE_PATH",
    "AZURE_USERNAME",
    "AZURE_PASSWORD",
    "AZURE_POD_IDENTITY_AUTHORITY_HOST",
    "AZCOPY_SPA_APPLICATION_ID",
    "AZCOPY_MSI_CLIENT_ID",
];
const INSTEAD: &str =
    "give AZURE_STORAGE_ACCOUNT_KEY, AZURE_STORAGE_SAS_TOKEN, AZURE_CLIENT_SECRET or AZURE_CREDENTIAL_TYPE";
const PRINCIPAL: &[Key] = &[Key::ClientId, Key::AuthorityId];
/// In `object_store`'s order: what asks for each login, and what else that needs.
const LOGINS: [(Key, &[Key]); 6] = [
    (
        Key::FabricSessionToken,
        &[Key::FabricTokenServiceUrl, Key::FabricWorkloadHost, Key::FabricClusterIdentifier],
    ),
    (Key::Token, &[]),
    (Key::AccessKey, &[]),
    (Key::FederatedTokenFile, PRINCIPAL),
    (Key::ClientSecret, PRINCIPAL),
    (Key::SasKey, &[]),
];

pub fn configure(settings: &Settings) -> Outcome<(MicrosoftAzureBuilder, String)> {
    let keyed = settings.keyed("AZURE_", &ALIASES)?;
    let builder = MicrosoftAzureBuilder::new().with_client_options(bucket_options());
    let builder = keyed.iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
    Ok((builder, identity(settings, &keyed)?))
}

fn identity(settings: &Settings, keyed: &Keyed<Key>) -> Outcome<String> {
    if keyed.is_on(Key::SkipSignature) {
        return Ok(NO_LOGIN.into());
    }
    if let Some(kind) = keyed.get(Key::CredentialType).filter(|&kind| kind != "auto") {
        return Ok(format!("the credentials of type {kind}"));
    }
    for (key, others) in LOGINS {
        if let Some(name) = keyed.with(key, others)? {
            if key == Key::FederatedTokenFile {
                keyed.check_file(key)?;
            }
            return Ok(format!("the credentials in {name}"));
        }
    }
    for (key, identity) in
        [(Key::UseEmulator, "the emulator's key"), (Key::UseAzureCli, "the credentials of `az`")]
    {
        if keyed.is_on(key) {
            return Ok(identity.into());
        }
    }
    settings.check_none_of(&UNUSABLE, INSTEAD)?;
    if keyed.get(Key::MsiEndpoint).is_none() {
        settings.check_none_of(&["MSI_ENDPOINT"], INSTEAD)?;
    }
    if !matches!(settings.variable("AZURE_TOKEN_CREDENTIALS"), Some("prod" | "ManagedIdentityCredential")) {
        settings.check_none_of(&["AZURE_TOKEN_CREDENTIALS"], INSTEAD)?;
    }
    let chosen =
        [Key::MsiResourceId, Key::ObjectId, Key::ClientId].into_iter().find_map(|key| keyed.get(key));
    Ok(chosen.map_or("the machine's managed identity".into(), |id| format!("the managed identity {id}")))
}
