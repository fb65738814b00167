//! A profile in `~/.aws`, which AWS's SDK parses and logs in with.

use std::path::PathBuf;

use aws_config::{
    Region,
    profile::{ProfileFileCredentialsProvider, ProfileSet},
    provider_config::ProviderConfig,
};
use aws_runtime::env_config::{
    EnvConfigValue,
    file::{EnvConfigFileKind as Kind, EnvConfigFiles},
};
use aws_types::os_shim_internal::{Env, Fs};
use futures::FutureExt;

use super::{
    aws_sdk::{SdkSession, session},
    settings::{Outcome, Settings, check, check_file, read_logins},
};
use crate::StoreError;

pub const DEFAULT: &str = "default";
const FILES: [(Kind, &str, &str); 2] = [
    (Kind::Config, "AWS_CONFIG_FILE", ".aws/config"),
    (Kind::Credentials, "AWS_SHARED_CREDENTIALS_FILE", ".aws/credentials"),
];
const LOGIN_KEYS: [&str; 12] = [
    "aws_access_key_id",
    "aws_secret_access_key",
    "aws_session_token",
    "credential_process",
    "credential_source",
    "login_session",
    "role_arn",
    "source_profile",
    "sso_account_id",
    "sso_session",
    "sso_start_url",
    "web_identity_token_file",
];
/// What other tools call the two keys. The SDK takes these for settings that it does not know.
const MISNAMED_KEYS: [&str; 6] =
    ["aws_access_key", "aws_secret_key", "access_key", "secret_key", "access_key_id", "secret_access_key"];

pub struct Profile {
    all: ProfileSet,
    files: Vec<(Kind, PathBuf)>,
    /// A variable that names a file which is not there.
    dangling: Option<&'static str>,
    /// A key of a login that its section has, even if the SDK passes over that line.
    written_key: Option<&'static str>,
}

impl Profile {
    pub fn load(settings: &Settings, name: &str) -> Outcome<Self> {
        let (mut files, mut texts, mut dangling) = (Vec::new(), EnvConfigFiles::builder(), None);
        let mut written_key = None;
        for (kind, variable, usual) in FILES {
            let given = settings.variable(variable);
            let path = match given.map_or(Some(usual), |given| given.strip_prefix("~/")) {
                Some(path) => settings.in_home(path),
                None => given.map(PathBuf::from),
            };
            let text = path.as_deref().map(read_logins).transpose()?.flatten();
            dangling = dangling.or((given.is_some() && text.is_none()).then_some(variable));
            files.extend(path.filter(|_| text.is_some()).map(|path| (kind, path)));
            written_key = written_key.or(text.as_deref().and_then(|it| login_key_in(it, name)));
            texts = texts.with_contents(kind, text.unwrap_or_default());
        }
        let all = aws_config::profile::load(
            &Fs::real(),
            &Env::real(),
            &texts.build(),
            Some(name.to_owned().into()),
        )
        .now_or_never();
        // The parser's own error might quote a secret.
        let malformed =
            |_| format!("cannot parse AWS's profiles in {:?}", Vec::from_iter(files.iter().map(|it| &it.1)));
        Ok(Self {
            all: all.expect("it was given the texts").map_err(malformed)?,
            files,
            dangling,
            written_key,
        })
    }

    /// Due before going on to another login, since what is absent may have held the one that was meant.
    fn if_found(self) -> Outcome<Self> {
        match self.dangling {
            Some(variable) => Err(format!("{variable} names no file; for none, name /dev/null").into()),
            None => Ok(self),
        }
    }

    /// The same for one that was named, and has no login. It may be meant only for its region, but not if it has keys.
    pub fn if_meant_for_settings(self) -> Outcome<Self> {
        let profile = self.if_found()?;
        let name = profile.all.selected_profile();
        let fault = match profile.broken_key() {
            _ if profile.all.get_profile(name).is_none() => "and there is no such profile".into(),
            Some(fault) => fault,
            None => return Ok(profile),
        };
        Err(format!("AWS_PROFILE or AWS_DEFAULT_PROFILE names `{name}`, {fault}").into())
    }

    /// The same for the default, which need not be there.
    pub fn if_default_has_no_keys(self) -> Outcome<Self> {
        match self.broken_key() {
            Some(fault) => Err(format!("the credentials are from {}, {fault}", self.identity()).into()),
            None => self.if_found(),
        }
    }

    /// What is left of a login in a profile that has none.
    fn broken_key(&self) -> Option<String> {
        let parsed = LOGIN_KEYS.iter().chain(&MISNAMED_KEYS).find(|key| self.all.get(key).is_some());
        let malformed = |key| format!("whose {key} is on a malformed line, or under a wrong heading");
        parsed.map(|key| format!("whose {key} is blank or misnamed")).or(self.written_key.map(malformed))
    }

    /// Follows `source_profile` as far as the SDK will.
    fn check_sources(&self) -> Outcome<()> {
        let mut name = self.all.selected_profile();
        for step in 0..self.all.profiles().count() {
            let get = |key| self.all.get_profile(name)?.get(key).filter(|it| !it.is_empty());
            if step > 0 && get("aws_access_key_id").is_some() {
                break;
            }
            if let Some(path) = get("web_identity_token_file") {
                return check_file(&format!("the web_identity_token_file of the AWS profile `{name}`"), path);
            }
            let Some(source) = get("role_arn").and(get("source_profile")) else { break };
            if self.all.get_profile(source).is_none() {
                return Err(format!("the source_profile of the AWS profile `{name}` names no profile").into());
            }
            name = source;
        }
        Ok(())
    }

    /// The SDK would find half a key, or miss a file or a profile, only at the first request.
    pub fn if_whole(self) -> Outcome<Self> {
        self.check_sources()?;
        let [id, secret, _token, others @ ..] = LOGIN_KEYS;
        match [id, secret].into_iter().find(|key| self.get(key).is_none()) {
            Some(key) if others.iter().all(|it| self.get(it).is_none()) => {
                let cause = format!("{} has no {key}", self.identity());
                Err(StoreError::Denied { path: "the bucket".into(), cause }.into())
            }
            _ => Ok(self),
        }
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.all.get(key).filter(|value| !value.is_empty())
    }

    pub fn has_login(&self) -> bool {
        LOGIN_KEYS.iter().any(|key| self.get(key).is_some())
    }

    /// Its own, or that of its `services` section.
    pub fn endpoint(&self) -> Outcome<Option<String>> {
        let (no_variables, setting) =
            (Env::from_slice(&[]), EnvConfigValue::new().profile("endpoint_url").service_id("s3"));
        let Some((endpoint, _)) = setting.load(&no_variables, Some(&self.all)) else { return Ok(None) };
        check("endpoint", &endpoint)
            .map_err(|fault| format!("the endpoint_url of {} {fault}", self.identity()))?;
        Ok(Some(endpoint.into_owned()))
    }

    pub fn identity(&self) -> String {
        format!("the AWS profile `{}`", self.all.selected_profile())
    }

    pub fn session(&self, region: Option<&str>) -> SdkSession {
        let region = Region::new(region.or(self.get("region")).unwrap_or("us-east-1").to_owned());
        let files =
            self.files.iter().fold(EnvConfigFiles::builder(), |all, (kind, path)| all.with_file(*kind, path));
        let (files, name) = (files.build(), self.all.selected_profile().to_owned());
        session(self.identity(), move || {
            ProfileFileCredentialsProvider::builder()
                .configure(&ProviderConfig::without_region().with_region(Some(region.clone())))
                .profile_files(files.clone())
                .profile_name(&name)
                .build()
        })
    }
}

fn login_key_in(text: &str, profile: &str) -> Option<&'static str> {
    let mut is_inside = false;
    text.lines().map(str::trim).filter(|line| !line.starts_with(['#', ';'])).find_map(|line| {
        if let Some((heading, _)) = line.strip_prefix('[').and_then(|it| it.split_once(']')) {
            is_inside = heading.trim() == profile || heading.split_whitespace().eq(["profile", profile]);
        }
        let word = line.split_once('=').filter(|_| is_inside)?.0.trim().rsplit([' ', '\t', ':']).next()?;
        LOGIN_KEYS.into_iter().find(|key| key.eq_ignore_ascii_case(word))
    })
}
