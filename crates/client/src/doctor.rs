//! Whether a node will be fast, as its agent finds it.

use chainload_model::ModelRef;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Diagnosis {
    pub node: String,
    pub findings: Vec<Finding>,
    pub estimate: Option<Estimate>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub check: String,
    pub verdict: Verdict,
    pub found: String,
    /// What to change. Only what is not `Ok` has it.
    pub advice: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Ok,
    /// Loads work, but may be slower or less safe than they could be.
    Warn,
    /// Loads fail, or cannot use the rest of the fleet.
    Fail,
}

/// The least time that a load of one version would take on this node now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimate {
    pub model: ModelRef,
    pub bytes: u64,
    pub seconds: f64,
    pub limited_by: String,
}

impl Finding {
    pub fn ok(check: &str, found: impl Into<String>) -> Self {
        Self { check: check.to_owned(), verdict: Verdict::Ok, found: found.into(), advice: None }
    }

    pub fn warn(check: &str, found: impl Into<String>, advice: impl Into<String>) -> Self {
        Self { verdict: Verdict::Warn, advice: Some(advice.into()), ..Self::ok(check, found) }
    }

    pub fn fail(check: &str, found: impl Into<String>, advice: impl Into<String>) -> Self {
        Self { verdict: Verdict::Fail, ..Self::warn(check, found, advice) }
    }
}
