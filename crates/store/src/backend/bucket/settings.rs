//! What a bucket is told, by the environment and by its URL's query. The query wins.
//!
//! White space around a value is dropped, since a secret made with `echo` ends in a newline. An empty value counts as
//! unset, since templates leave those behind.

use std::{collections::BTreeMap, ffi::OsString, fs, io, path::PathBuf, str::FromStr, time::Duration};

use chainload_watchdog::{Helper, Watchdog};
use url::Url;

use crate::backend::mount::STALL_TIMEOUT;

pub type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

pub const NO_LOGIN: &str = "no credentials, since skip_signature is set";
/// How the identity of a key begins that can never be renewed.
pub const FIXED_KEY: &str = "the key in";
/// A token's file that hangs is an outage, which must not hold up a start.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Settings {
    variables: BTreeMap<String, String>,
    query: Vec<(String, String)>,
}

/// The settings that `object_store` has a key for, each with the name that it was given by.
pub struct Keyed<K>(Vec<(K, String, String)>);

impl Settings {
    pub fn new(variables: impl Iterator<Item = (OsString, OsString)>, url: &Url) -> Self {
        let tidy = |name: &str, value: &str| {
            Some((name.to_owned(), value.trim().to_owned())).filter(|it| !it.1.is_empty())
        };
        Self {
            variables: variables
                .filter_map(|(name, value)| tidy(name.to_str()?, &value.to_string_lossy()))
                .collect(),
            query: url.query_pairs().filter_map(|(name, value)| tidy(&name, &value)).collect(),
        }
    }

    pub fn variable(&self, name: &str) -> Option<&str> {
        self.variables.get(name).map(String::as_str)
    }

    /// From the variables that begin with `prefix`. `aliases` are the vendor's names for some keys, and count least.
    pub fn keyed<K>(&self, prefix: &str, aliases: &[(&str, K)]) -> Outcome<Keyed<K>>
    where
        K: FromStr<Err = object_store::Error> + AsRef<str> + Copy + PartialEq,
    {
        let mut all = Vec::new();
        all.extend(aliases.iter().filter_map(|&(name, key)| Some((key, name.into(), self.variable(name)?))));
        for (name, value) in self.variables.iter().filter(|(name, _)| name.starts_with(prefix)) {
            all.extend(name.to_ascii_lowercase().parse().map(|key| (key, name.clone(), value.as_str())));
        }
        for (name, value) in &self.query {
            all.push((name.parse()?, format!("the URL's {name}"), value));
        }
        let mut keyed = Keyed(Vec::new());
        for (key, name, value) in all.into_iter().rev() {
            if keyed.get(key).is_none() {
                check(key.as_ref(), value).map_err(|fault| format!("{name} {fault}"))?;
                keyed.0.push((key, name, value.to_owned()));
            }
        }
        Ok(keyed)
    }

    /// Due before choosing a login that nobody named. Each of these variables asks for one that we cannot make.
    pub fn check_none_of(&self, variables: &[&str], instead: &str) -> Outcome<()> {
        match variables.iter().find(|name| self.variable(name).is_some()) {
            Some(name) => Err(format!("{name} is set, but cannot be used; unset it, or {instead}").into()),
            None => Ok(()),
        }
    }

    pub fn in_home(&self, path: &str) -> Option<PathBuf> {
        let home = self.variable("HOME").map(PathBuf::from).or_else(std::env::home_dir);
        Some(home?.join(path))
    }
}

impl<K: AsRef<str> + Copy + PartialEq> Keyed<K> {
    /// Those that count most come first.
    pub fn iter(&self) -> impl Iterator<Item = (K, &str)> {
        self.0.iter().map(|(key, _, value)| (*key, value.as_str()))
    }

    pub fn get(&self, key: K) -> Option<&str> {
        Some(&self.0.iter().find(|it| it.0 == key)?.2)
    }

    pub fn name_of(&self, key: K) -> Option<&str> {
        Some(&self.0.iter().find(|it| it.0 == key)?.1)
    }

    pub fn is_on(&self, key: K) -> bool {
        self.get(key).is_some_and(is_true)
    }

    pub fn ignore_variable(&mut self, key: K, settings: &Settings) {
        self.0.retain(|it| it.0 != key || settings.variable(&it.1).is_none());
    }

    /// Fails if `key` names a file that is not there.
    pub fn check_file(&self, key: K) -> Outcome<()> {
        self.name_of(key).zip(self.get(key)).map_or(Ok(()), |(name, path)| check_file(name, path))
    }

    /// The name of `key`, if it is set. Half a login is an error, so all of `others` must then be set too.
    pub fn with(&self, key: K, others: &[K]) -> Outcome<Option<&str>> {
        match (self.name_of(key), others.iter().find(|&&other| self.get(other).is_none())) {
            (Some(name), Some(other)) => {
                Err(format!("{name} is set, but {} is not", other.as_ref().to_ascii_uppercase()).into())
            }
            (name, _) => Ok(name),
        }
    }
}

/// Fails if the file that the setting `name` gives is not there.
pub fn check_file(name: &str, path: &str) -> Outcome<()> {
    let path = PathBuf::from(path);
    match chainload_watchdog::within(LOOK_TIMEOUT, move || path.try_exists()) {
        Some(Ok(false)) => Err(format!("{name} names no file").into()),
        _ => Ok(()),
    }
}

pub fn is_true(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].iter().any(|it| it.eq_ignore_ascii_case(value))
}

/// A file of logins, or `None` if we can see none there. It blocks, but not for ever.
pub fn read_logins(path: &std::path::Path) -> Outcome<Option<String>> {
    let (mut helper, file) = (Helper::with_patience(STALL_TIMEOUT), path.to_owned());
    let read =
        Watchdog::default().attempt(&mut helper, move || match fs::metadata(&file).map_err(|it| it.kind()) {
            // A process that has dropped root often keeps root's `HOME`.
            Err(io::ErrorKind::NotFound | io::ErrorKind::NotADirectory | io::ErrorKind::PermissionDenied) => {
                Ok(None)
            }
            _ => fs::read_to_string(&file).map(Some),
        });
    let read = read.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
    Ok(read.map_err(|cause| format!("cannot read {}: {cause}", path.display()))?)
}

/// Finds what would make every request fail before it is sent. It never quotes a value, which may be a secret.
pub fn check(key: &str, value: &str) -> Result<(), &'static str> {
    let is_document = key.ends_with("service_account_key") || key.ends_with("certificate");
    let is_url =
        ["endpoint", "base_url", "authority_host"].iter().any(|it| key.contains(it)) && !key.contains("use_");
    if !is_document && value.contains(|it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER) {
        Err("must be one line of text")
    } else if is_url
        && (value.contains(' ') || !Url::parse(value).is_ok_and(|it| matches!(it.scheme(), "http" | "https")))
    {
        Err("must be a URL that begins with http:// or https://")
    } else if (key.ends_with("region") || key.ends_with("account_name"))
        && value.contains([' ', '"', '\'', '/'])
    {
        Err("must be a plain name, with no space, quote or slash")
    } else {
        Ok(())
    }
}
