use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Digest;

/// `NAME@DIGEST`: one exact version. The digest is its identity; the name finds it in a store.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ModelRef {
    pub name: String,
    pub digest: Digest,
}

#[derive(Debug, thiserror::Error)]
pub enum BadReference {
    #[error("`{0}` names no exact version; use NAME@DIGEST, as `chainload publish` or `resolve` prints it")]
    NoVersion(String),
    #[error("`{0}` is not a digest; a digest is 64 hexadecimal digits")]
    Digest(String),
    #[error("`{0}` is not a name; use up to 128 letters, digits and `._-`, in parts joined by `/`")]
    Name(String),
}

/// Names become paths in a store, so they must not be able to leave it.
pub fn check_name(name: &str) -> Result<(), BadReference> {
    let is_plain = |part: &str| {
        part.starts_with(|c: char| c.is_ascii_alphanumeric())
            && part.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
    };
    if name.len() <= 128 && name.split('/').all(is_plain) {
        Ok(())
    } else {
        Err(BadReference::Name(name.to_owned()))
    }
}

impl ModelRef {
    /// For logs and tables. It cannot be loaded by.
    pub fn short(&self) -> String {
        format!("{}@{}", self.name, self.digest.short())
    }
}

impl FromStr for ModelRef {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        let (name, digest) = text.split_once('@').ok_or_else(|| BadReference::NoVersion(text.to_owned()))?;
        check_name(name)?;
        let digest = digest.parse().map_err(|_| BadReference::Digest(digest.to_owned()))?;
        Ok(Self { name: name.to_owned(), digest })
    }
}

impl fmt::Display for ModelRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.name, self.digest)
    }
}

impl TryFrom<String> for ModelRef {
    type Error = BadReference;

    fn try_from(text: String) -> Result<Self, BadReference> {
        text.parse()
    }
}

impl From<ModelRef> for String {
    fn from(model: ModelRef) -> Self {
        model.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_exact_version_with_a_plain_name_parses() {
        let digest = Digest::of(b"weights");
        let text = format!("meta/llama-3.1@{digest}");
        assert_eq!(text.parse::<ModelRef>().unwrap().to_string(), text);
        for bad in ["llama", "llama:prod", "llama@abc", &format!("../x@{digest}"), &format!("@{digest}")] {
            assert!(bad.parse::<ModelRef>().is_err(), "{bad}");
        }
    }
}
