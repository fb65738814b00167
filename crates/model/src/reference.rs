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

/// `NAME@DIGEST`, where the digest may be cut as short as logs and tables cut it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ShortRef {
    name: String,
    digits: String,
}

/// Whatever a person may call a version by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AnyRef {
    Version(ShortRef),
    /// `NAME:TAG`, or the `hf://` or `oci://` URL that it was published from. Only the store knows where that leads now.
    Movable(String),
}

#[derive(Debug, thiserror::Error)]
pub enum BadReference {
    #[error("`{0}` names no exact version; use NAME@DIGEST, as `chainload publish` or `resolve` prints it")]
    NoVersion(String),
    #[error("`{0}` is not a digest; a digest is 64 hexadecimal digits, or at least its first 12")]
    Digest(String),
    #[error("`{0}` is not a name; use up to 128 letters, digits and `._-`, in parts joined by `/`")]
    Name(String),
    #[error("that could be {0} or {1}; give more of the digest")]
    Ambiguous(String, String),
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
    /// For logs and tables. It parses as a [`ShortRef`].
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

impl ShortRef {
    pub fn name(&self) -> &str {
        &self.name
    }

    /// As [`ModelRef::short`] gives it.
    pub fn short(&self) -> String {
        format!("{}@{}", self.name, &self.digits[..Digest::SHORT_DIGITS])
    }

    /// If it has all its digits.
    pub fn exact(&self) -> Option<ModelRef> {
        Some(ModelRef { name: self.name.clone(), digest: self.digits.parse().ok()? })
    }

    pub fn matches(&self, model: &ModelRef) -> bool {
        model.name == self.name && model.digest.to_string().starts_with(&self.digits)
    }

    /// The version among `known` that this means, if there is any.
    pub fn choose(
        &self,
        known: impl IntoIterator<Item = ModelRef>,
    ) -> Result<Option<ModelRef>, BadReference> {
        let mut matching = known.into_iter().filter(|model| self.matches(model));
        let Some(first) = matching.next() else { return Ok(None) };
        match matching.find(|other| *other != first) {
            Some(second) => Err(BadReference::Ambiguous(first.to_string(), second.to_string())),
            None => Ok(Some(first)),
        }
    }
}

impl FromStr for ShortRef {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        let (name, digits) = text.split_once('@').ok_or_else(|| BadReference::NoVersion(text.to_owned()))?;
        check_name(name)?;
        if !(Digest::SHORT_DIGITS..=64).contains(&digits.len())
            || !digits.bytes().all(|it| it.is_ascii_hexdigit())
        {
            return Err(BadReference::Digest(digits.to_owned()));
        }
        Ok(Self { name: name.to_owned(), digits: digits.to_ascii_lowercase() })
    }
}

impl fmt::Display for ShortRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.name, self.digits)
    }
}

impl TryFrom<String> for ShortRef {
    type Error = BadReference;

    fn try_from(text: String) -> Result<Self, BadReference> {
        text.parse()
    }
}

impl From<ShortRef> for String {
    fn from(short: ShortRef) -> Self {
        short.to_string()
    }
}

impl AnyRef {
    /// For logs.
    pub fn short(&self) -> String {
        match self {
            Self::Version(version) => version.short(),
            Self::Movable(text) => text.clone(),
        }
    }
}

impl FromStr for AnyRef {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        match text.split('@').next().is_some_and(|start| start.contains(':')) {
            true => Ok(Self::Movable(text.to_owned())),
            false => text.parse().map(Self::Version),
        }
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
