//! What a domain's uplink has been seen to carry. Members' own records may have been set inside the rack.

use std::collections::BTreeSet;

use super::roster::Roster;
use crate::Addr;

#[derive(Default)]
pub struct Uplink {
    /// Bytes a second, in loads before this one, and in this one.
    pub earlier: Option<u64>,
    pub seen: u64,
    /// Loaders that began with the domain empty, so that all they have has come through the uplink since.
    pioneers: BTreeSet<Addr>,
}

impl Uplink {
    pub fn handle_join(&mut self, joined: Addr, roster: &Roster) {
        if !roster.entries[&joined].have.is_empty() {
            self.pioneers.clear();
        }
    }

    pub fn tick(&mut self, roster: &Roster) {
        let means = self.pioneers.iter().filter_map(|addr| Some(roster.entries.get(addr)?.gauge.mean));
        self.seen = means.fold(self.seen, u64::max);
    }

    pub fn find_pioneers(&mut self, roster: &Roster) {
        self.pioneers.retain(|addr| roster.entries.get(addr).is_some_and(|entry| entry.is_loading()));
        if roster.entries.values().all(|entry| entry.have.is_empty()) {
            self.pioneers
                .extend(roster.entries.values().filter(|entry| entry.is_loading()).map(|entry| entry.addr));
        }
    }
}
