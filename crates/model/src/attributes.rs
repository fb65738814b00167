use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// What build tools ask of a file besides its bytes, as the publisher last saw it. It is no part of the version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// By each file's path in the version.
    pub modified_unix_nanos: BTreeMap<String, u64>,
    pub executable: BTreeSet<String>,
}
