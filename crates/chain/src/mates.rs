//! The agents that have left our domain. They may only have lost touch with the registry, and so can still help a load.

use std::collections::BTreeSet;

use crate::Addr;

/// Each costs a load that is about to fail a call.
const MAX_FORMER: usize = 32;

/// An agent keeps one for as long as it runs.
#[derive(Default)]
pub struct Mates {
    present: BTreeSet<Addr>,
    former: Vec<Addr>,
}

impl Mates {
    pub fn handle_members(&mut self, members: impl IntoIterator<Item = Addr>) {
        let before = std::mem::replace(&mut self.present, members.into_iter().collect());
        let gone = before.iter().chain(&self.former).filter(|it| !self.present.contains(it));
        self.former = gone.copied().take(MAX_FORMER).collect();
    }

    /// The latest first.
    pub fn former(&self) -> Vec<Addr> {
        self.former.clone()
    }
}
