//! S3's settings, and which of AWS's logins they ask for.
//!
//! The SDK's own chain is not used, since it passes over half a key or a mistyped profile, and ends at the instance's role.

use std::sync::Arc;

use aws_config::ecs::EcsCredentialsProvider;
use object_store::{
    Certificate,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
};

use super::{
    aws_profile::{self, Profile},
    aws_sdk::{SdkSession, session},
    settings::{FIXED_KEY, Keyed, NO_LOGIN, Outcome, Settings, is_true, read_logins},
};
use crate::backend::requests::bucket_options;

const ALIASES: [(&str, Key); 2] =
    [("AWS_SECURITY_TOKEN", Key::Token), ("AWS_EC2_METADATA_SERVICE_ENDPOINT", Key::MetadataEndpoint)];
/// Keys under the names of older tools, and tokens for a container's login that has no address.
const UNUSABLE: [&str; 6] = [
    "AWS_ACCESS_KEY",
    "AWS_SECRET_KEY",
    "AWS_CREDENTIAL_FILE",
    "BOTO_CONFIG",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
];
const IPV6_METADATA: &str = "http://[fd00:ec2::254]";

pub fn configure(settings: &Settings) -> Outcome<(AmazonS3Builder, String)> {
    let mut keyed = settings.keyed("AWS_", &ALIASES)?;
    if settings.variable("AWS_ACCESS_KEY_ID").is_some_and(|it| Some(it) != keyed.get(Key::AccessKeyId)) {
        // It belongs to the key that the URL's has replaced.
        keyed.ignore_variable(Key::Token, settings);
    }
    let (identity, session, profile) = choose(settings, &keyed)?;
    let of_profile = |name| profile.as_ref()?.get(name);

    let mut options = bucket_options();
    if let Some(path) = settings.variable("AWS_CA_BUNDLE").or(of_profile("ca_bundle")) {
        let roots = Certificate::from_pem_bundle(read_logins(path.as_ref())?.unwrap_or_default().as_bytes());
        let roots = roots.ok().filter(|roots| !roots.is_empty());
        let roots = roots.ok_or_else(|| {
            format!("AWS_CA_BUNDLE or ca_bundle names {path}, where there is no certificate")
        })?;
        options = roots.into_iter().fold(options, |options, root| options.with_root_certificate(root));
    }
    let builder = AmazonS3Builder::new().with_client_options(options);
    let mut builder = keyed.iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));

    let endpoint =
        keyed.iter().find(|(key, _)| matches!(key, Key::Endpoint | Key::S3Endpoint)).map(|it| it.1);
    let endpoint = match &profile {
        Some(profile) if endpoint.is_none() => profile.endpoint()?,
        _ => endpoint.map(String::from),
    };
    let is_ipv6 = settings
        .variable("AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE")
        .is_some_and(|it| it.eq_ignore_ascii_case("ipv6"));
    for (key, value) in [
        (Key::S3Endpoint, endpoint.as_deref()),
        (Key::Region, region(&keyed).or(of_profile("region"))),
        (Key::MetadataEndpoint, keyed.get(Key::MetadataEndpoint).or(is_ipv6.then_some(IPV6_METADATA))),
    ] {
        builder = value.into_iter().fold(builder, |builder, value| builder.with_config(key, value));
    }
    if let Some(session) = session {
        builder = builder.with_credentials(Arc::new(session));
    }
    Ok((builder, identity))
}

/// Who we are; the login, unless `object_store` makes it; and the profile, if it was named or gives the login.
fn choose(settings: &Settings, keyed: &Keyed<Key>) -> Outcome<(String, Option<SdkSession>, Option<Profile>)> {
    let name = settings.variable("AWS_PROFILE").or(settings.variable("AWS_DEFAULT_PROFILE"));
    let named = name.map(|name| Profile::load(settings, name)).transpose()?;
    let by_profile = |profile: Profile| {
        profile.if_whole().map(|it| (it.identity(), Some(it.session(region(keyed))), Some(it)))
    };
    if keyed.is_on(Key::SkipSignature) {
        return Ok((NO_LOGIN.into(), None, named));
    }
    keyed.with(Key::SecretAccessKey, &[Key::AccessKeyId])?;
    keyed.with(Key::Token, &[Key::AccessKeyId])?;
    if let Some(name) = keyed.with(Key::AccessKeyId, &[Key::SecretAccessKey])? {
        return Ok((format!("{FIXED_KEY} {name}"), None, named));
    }
    let named = match named {
        Some(profile) if profile.has_login() => return by_profile(profile),
        Some(profile) => Some(profile.if_meant_for_settings()?),
        None => None,
    };
    keyed.with(Key::WebIdentityTokenFile, &[Key::RoleArn])?;
    keyed.with(Key::RoleArn, &[Key::WebIdentityTokenFile])?;
    if let Some(role) = keyed.get(Key::RoleArn) {
        keyed.check_file(Key::WebIdentityTokenFile)?;
        return Ok((format!("a web identity for the role {role}"), None, named));
    }
    if named.is_none() {
        match Profile::load(settings, aws_profile::DEFAULT)? {
            profile if profile.has_login() => return by_profile(profile),
            profile => profile.if_default_has_no_keys()?,
        };
    }
    let container = keyed
        .name_of(Key::ContainerCredentialsRelativeUri)
        .or(keyed.name_of(Key::ContainerCredentialsFullUri));
    if let Some(name) = container {
        let identity = format!("the container's role, from {name}");
        keyed.check_file(Key::ContainerAuthorizationTokenFile)?;
        // The SDK reads only variables.
        if settings.variable(name).is_none() {
            keyed.with(Key::ContainerCredentialsFullUri, &[Key::ContainerAuthorizationTokenFile])?;
            return Ok((identity, None, named));
        }
        return Ok((
            identity.clone(),
            Some(session(identity, || EcsCredentialsProvider::builder().build())),
            named,
        ));
    }
    settings.check_none_of(
        &UNUSABLE,
        "give AWS_ACCESS_KEY_ID, AWS_PROFILE or AWS_CONTAINER_CREDENTIALS_FULL_URI",
    )?;
    if settings.variable("AWS_EC2_METADATA_DISABLED").is_some_and(is_true) {
        return Err(
            "AWS_EC2_METADATA_DISABLED rules out the instance's role, and there are no other credentials; \
             for a public bucket, set AWS_SKIP_SIGNATURE=true"
                .into(),
        );
    }
    Ok(("the instance's role".into(), None, named))
}

fn region(keyed: &Keyed<Key>) -> Option<&str> {
    keyed.get(Key::Region).or(keyed.get(Key::DefaultRegion))
}
