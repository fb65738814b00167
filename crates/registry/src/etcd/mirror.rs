//! What we keep of etcd's lists. Whoever can write there chooses their length, so each has a fixed room here.
//!
//! The oldest entries come first, in a listing as in a watch, and what finds no room is left out. That only slows
//! a load. But a list that was cut says so, and no request of an operator may pass it off as whole.

use std::collections::BTreeMap;

use super::messages::KeyValue;
use crate::MAX_PEERS;

/// The least that an agent's entry counts for. A true one is always shorter.
const PEER_BYTES: usize = 1 << 10;
/// Of the whole fleet, with those who have lately left. No list has room for more.
pub const MAX_LISTED: usize = 4 * MAX_PEERS;

/// The lists that an agent follows.
pub struct Mirror {
    /// By prefix.
    lists: Vec<(String, List)>,
    /// The keys that our own entry may have. They are never left out.
    own: [String; 2],
    is_stale: bool,
}

pub struct List {
    entries: BTreeMap<Vec<u8>, KeyValue>,
    room_bytes: usize,
    used_bytes: usize,
    is_cut: bool,
}

impl Mirror {
    pub fn new(prefixes: impl Iterator<Item = String>, own: [String; 2]) -> Self {
        let lists = prefixes.map(|prefix| (prefix, List::new(MAX_PEERS))).collect();
        Self { lists, own, is_stale: false }
    }

    /// Takes etcd's answer for one prefix.
    pub fn copy(&mut self, listing: Vec<KeyValue>) {
        let is_cut = is_cut_by_etcd(&listing);
        listing.into_iter().for_each(|entry| self.add(entry, is_cut));
    }

    pub fn insert(&mut self, entry: KeyValue) {
        self.add(entry, false);
    }

    pub fn own_keys(&self) -> [String; 2] {
        self.own.clone()
    }

    fn add(&mut self, entry: KeyValue, is_cut: bool) {
        let is_own = self.own.iter().any(|key| key.as_bytes() == entry.key);
        let Some((prefix, list)) = self.list_of(&entry.key) else { return };
        let was_cut = list.is_cut;
        list.is_cut |= is_cut;
        list.insert(entry, is_own);
        if list.is_cut && !was_cut {
            tracing::warn!("{}; this agent follows only the oldest", too_long(prefix));
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        let Some((_, list)) = self.list_of(key) else { return };
        list.remove(key);
        self.is_stale |= list.is_cut;
    }

    /// Whether there may be room by now for what was left out.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    pub fn get(&self, key: &str) -> Option<&KeyValue> {
        self.lists.iter().find_map(|(_, list)| list.get(key))
    }

    pub fn values(&self) -> impl Iterator<Item = &KeyValue> {
        self.lists.iter().flat_map(|(_, list)| list.entries.values())
    }

    fn list_of(&mut self, key: &[u8]) -> Option<&mut (String, List)> {
        self.lists.iter_mut().find(|(prefix, _)| key.starts_with(prefix.as_bytes()))
    }
}

impl List {
    /// What was listed for the whole fleet.
    pub fn of(entries: Vec<KeyValue>) -> Self {
        let mut list = Self { is_cut: is_cut_by_etcd(&entries), ..Self::new(MAX_LISTED) };
        entries.into_iter().for_each(|entry| list.insert(entry, false));
        list
    }

    fn new(peers: usize) -> Self {
        Self { entries: BTreeMap::new(), room_bytes: peers * PEER_BYTES, used_bytes: 0, is_cut: false }
    }

    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    pub fn get(&self, key: &str) -> Option<&KeyValue> {
        self.entries.get(key.as_bytes())
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &KeyValue> {
        let mut entries = Vec::from_iter(self.entries.values());
        entries.sort_by_key(|entry| entry.create_revision);
        entries.into_iter()
    }

    pub fn insert(&mut self, entry: KeyValue, must_stay: bool) {
        self.remove(&entry.key);
        if self.used_bytes + cost(&entry) > self.room_bytes && !must_stay {
            self.is_cut = true;
            return;
        }
        self.used_bytes += cost(&entry);
        self.entries.insert(entry.key.clone(), entry);
    }

    fn remove(&mut self, key: &[u8]) {
        if let Some(entry) = self.entries.remove(key) {
            self.used_bytes -= cost(&entry);
        }
    }
}

fn cost(entry: &KeyValue) -> usize {
    (entry.key.len() + entry.value.len()).max(PEER_BYTES)
}

pub fn is_cut_by_etcd(listing: &[KeyValue]) -> bool {
    listing.len() > MAX_LISTED
}

pub fn too_long(prefix: &str) -> String {
    format!("etcd holds more under {prefix} than a fleet needs; delete what no agent wrote")
}

#[test]
fn ten_thousand_of_the_longest_names_fit_and_our_own_entry_always_does() {
    use super::keys;
    let addr = "[ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff%4294967295]:65535".parse().unwrap();
    let peer = |number| crate::Peer { node: format!("{number:0253}"), domain: "d".repeat(253), addr };
    let put = |number| keys::put_namesake(&peer(number), i64::MAX);
    let entry = |number| KeyValue {
        key: put(number).key.into(),
        value: put(number).value.into(),
        ..KeyValue::default()
    };
    let own = 2 * MAX_PEERS;
    let mut mirror = Mirror::new([keys::MEMBERS.to_owned()].into_iter(), [put(own).key, String::new()]);
    (0..=10_000).for_each(|number| mirror.insert(entry(number)));
    mirror.remove(&entry(10_000).key);
    assert_eq!((mirror.values().count(), mirror.is_stale()), (10_000, false));
    (10_000..=own).for_each(|number| mirror.insert(entry(number)));
    assert_eq!(mirror.values().count(), MAX_PEERS + 1);
    assert!([0, own].iter().all(|&number| mirror.get(&put(number).key).is_some()));
}
