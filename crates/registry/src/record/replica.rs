//! One agent's copy of the record: all that it has heard, merged. No I/O.

use std::{collections::BTreeSet, time::Duration};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::{Entry, FleetId, Record};

pub struct Replica {
    own: Memory,
    /// From other addresses or another secret, until the registry has shown whether it is still that fleet's.
    former: Option<Memory>,
}

/// What outlasts a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    /// Hashes of the addresses that this agent was given.
    addresses: BTreeSet<String>,
    /// Those from which it has brought the record.
    #[serde(default)]
    earlier: BTreeSet<String>,
    /// Its secrets, by their seals of nothing. Earlier releases kept none.
    secrets: Option<Vec<String>>,
    record: Record,
}

impl Memory {
    pub fn new(addresses: &[String], record: Record) -> Self {
        Self {
            addresses: addresses.iter().map(|it| Digest::of(it.as_bytes()).short()).collect(),
            record,
            ..Self::default()
        }
    }
}

impl Replica {
    pub fn recall(addresses: &[String], secrets: &[String], memory: Option<Memory>) -> Self {
        let mut replica = Self { own: Memory::new(addresses, Record::default()), former: None };
        replica.own.record.addresses.clone_from(&replica.own.addresses);
        memory.into_iter().for_each(|it| replica.take_in(secrets, it));
        replica
    }

    /// Two fleets may call their registries by one address, so the secret must be as before too.
    pub fn take_in(&mut self, secrets: &[String], memory: Memory) {
        let has_secret = memory.secrets.as_ref().is_none_or(|old| old.iter().any(|it| secrets.contains(it)));
        if has_secret && !memory.addresses.is_disjoint(&self.own.addresses) {
            self.own.record.merge(&memory.record);
            self.own.earlier.extend(memory.earlier);
        } else {
            self.former = Some(memory);
        }
    }

    pub fn record(&self) -> &Record {
        &self.own.record
    }

    pub fn fleet(&self) -> Option<FleetId> {
        self.own.record.fleet
    }

    /// `None` while there is nothing to lose.
    pub fn memory(&self, secrets: Vec<String>) -> Option<Memory> {
        (!self.own.record.entries.is_empty()).then(|| Memory { secrets: Some(secrets), ..self.own.clone() })
    }

    /// A backup names the addresses at which it was taken. An agent brings what it knows to one from any address that it
    /// has had, but not back to such an address, so a drill's changes stay out of the original.
    pub fn hear(&mut self, stored: &Record) {
        self.glimpse(stored, None);
        self.former = None;
        self.own.record.merge(stored);
    }

    pub fn has_former(&self) -> bool {
        self.former.is_some()
    }

    /// For a record under another secret. If it is of the fleet that we remember, that has changed its secret all at once.
    /// Nothing is taken from it. A new node may have begun `ours` meanwhile; but if that has wishes and is the older,
    /// it is this agent that had the wrong secret.
    pub fn glimpse(&mut self, stored: &Record, ours: Option<&Record>) {
        if ours.is_some_and(|it| it.fleet < stored.fleet && !it.wishes().is_empty()) {
            return;
        }
        let names = |addresses: &BTreeSet<_>| !addresses.is_disjoint(&stored.addresses);
        let is_restored = |it: &mut Memory| {
            let is_back =
                it.earlier.iter().chain(&it.record.addresses).any(|it| self.own.addresses.contains(it));
            it.record.fleet == stored.fleet && (names(&it.addresses) || names(&it.earlier) && !is_back)
        };
        if let Some(it) = self.former.take_if(is_restored) {
            self.own.record.merge(&it.record);
            self.own.earlier = &it.earlier | &it.addresses;
        }
    }

    pub fn number_above(&mut self, number: u64) {
        if number > self.own.record.highest() {
            self.own.record.entries.insert("local".into(), Entry::ended(number));
        }
    }

    /// Returns whether any entry has ended.
    pub fn pass(&mut self, time: Duration) -> bool {
        self.own.record.pass(time)
    }

    /// What the registry should hold. An id that is drawn for it counts only once it has been heard.
    pub fn proposal(&self, date: Duration, random: u32) -> Record {
        let drawn = FleetId(date.as_secs() << 24 | u64::from(random >> 8));
        Record { fleet: self.fleet().or(Some(drawn)), ..self.own.record.clone() }
    }
}
