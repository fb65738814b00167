//! What a node wants, and where that can come from.

use serde::{Deserialize, Serialize};

use crate::Addr;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Want {
    #[default]
    Nothing,
    Manifest,
    Chunks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Peer(Addr),
    #[default]
    Storage,
    /// Storage, through an idle agent's link to it.
    Lender(Addr),
}

impl Source {
    /// How many of the latest fetches of a manifest go on, once this one has begun. A lender that is slow to read is as silent
    /// as one that cannot. So the next is asked after a turn of 2 s, and each still has its 10 s to answer.
    pub fn manifest_fetches(self) -> usize {
        if let Self::Lender(_) = self { 5 } else { 1 }
    }
}
