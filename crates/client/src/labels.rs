//! A node's labels, and choosing nodes by them.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// The registry keeps them for every node, in about a kilobyte each.
const MOST_LABELS_BYTES: usize = 512;

pub type Labels = BTreeMap<String, String>;

/// `KEY=VALUE`, or `KEY!=VALUE`, which a node without that label meets too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Condition {
    key: String,
    value: String,
    is_negated: bool,
}

/// Takes `KEY=VALUE,...`.
pub fn parse(text: &str) -> Result<Labels, String> {
    if text.len() > MOST_LABELS_BYTES {
        return Err(format!("a node's labels may take {MOST_LABELS_BYTES} bytes"));
    }
    let mut labels = Labels::new();
    for label in text.split_terminator(',') {
        let Condition { key, value, is_negated } = label.parse()?;
        if is_negated || labels.insert(key.clone(), value).is_some() {
            return Err(format!("give `{key}` one value"));
        }
    }
    Ok(labels)
}

impl Condition {
    pub fn is_met_by(&self, labels: &Labels) -> bool {
        (labels.get(&self.key) == Some(&self.value)) != self.is_negated
    }
}

impl FromStr for Condition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let advice = "a label looks like pool=h100, with letters, digits and any of -_./";
        let (key, value) = text.split_once('=').ok_or(advice)?;
        let (key, is_negated) = key.strip_suffix('!').map_or((key, false), |key| (key, true));
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_./".contains(it);
        if key.is_empty() || text.len() > MOST_LABELS_BYTES || !key.chars().chain(value.chars()).all(is_plain)
        {
            return Err(advice);
        }
        Ok(Self { key: key.into(), value: value.into(), is_negated })
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}={}", self.key, if self.is_negated { "!" } else { "" }, self.value)
    }
}

impl TryFrom<String> for Condition {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Condition> for String {
    fn from(condition: Condition) -> Self {
        condition.to_string()
    }
}

#[test]
fn a_missing_label_meets_only_a_negation_and_mistakes_are_refused() {
    let labels = parse("pool=a,example.com/spot=").unwrap();
    let is_met = |text: &str| text.parse::<Condition>().unwrap().is_met_by(&labels);
    assert!(["pool=a", "pool!=b", "canary!=yes", "example.com/spot="].into_iter().all(is_met));
    assert!(!["pool=b", "pool!=a", "canary=yes", "canary="].into_iter().any(is_met));
    let long = format!("a={}", "x".repeat(600));
    for text in ["pool", "=a", "pool==a", "pool!=a", "pool=a,pool=b", "a=b c", "a=b,,c=d", &long] {
        assert!(parse(text).is_err(), "{text}");
    }
}
