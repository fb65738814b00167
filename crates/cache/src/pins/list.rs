//! All that a node has confirmed: its pins and evictions, the tier folders that it has used, and its agent's notes. No I/O.
//!
//! Of two copies, the newer is taken whole. Each entry has a time, and a new one is later than all that its list has,
//! whatever the date.
//!
//! A folder is stamped with the time up to which it has heard. If it is behind the list, it gives up what was evicted
//! since. If it is ahead, the list is lost or old, and nothing is confirmed until it is back.

use std::{collections::BTreeMap, path::Path};

use chainload_model::{Digest, Tier};
use serde::{Deserialize, Serialize};

/// Of one tier. Each wipe leaves one behind, so the one that has been away longest is forgotten.
const MOST_FOLDERS: usize = 8;
/// Of unpins, and of evictions. Together they then take under 300 kB.
pub(crate) const MOST_KEPT: usize = 800;

pub(crate) const OBEYED: &str = "obeyed";

/// Milliseconds since 1970, or more.
pub(crate) type Time = u64;
/// The folders that the tiers have now.
pub(crate) type Here = BTreeMap<Tier, Seen>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct List {
    /// The same in all copies of one list.
    began: Option<Time>,
    /// How often it has been written. 0.4.0 did not count.
    #[serde(default)]
    pub number: u64,
    /// What the agent must neither lose nor keep apart from the pins, by name.
    #[serde(default)]
    pub notes: BTreeMap<String, String>,
    /// The file `obeyed` that 0.4.0 kept beside it. It is not written with the list, which may have no room to grow.
    #[serde(skip)]
    pub old_obeyed: Option<String>,
    clock: Time,
    /// Each version's last `pin`, with its name, or `unpin`.
    commands: BTreeMap<Digest, (Time, Option<String>)>,
    /// The times of the pins that only a declaration has asked for. Any later command for the version ends that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    declared: BTreeMap<Digest, Time>,
    /// The times of the unpins that were given on this node. Another may be a fleet's old one, or end a declaration.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    unpinned_here: BTreeMap<Digest, Time>,
    /// The times of the pins that only the fleet's record has asked for, each with the number of that order.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    ordered: BTreeMap<Digest, (Time, u64)>,
    /// The list that last gave way to this one: when it began, and its clock. It may lie beneath the mount, and turn up again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    given: Option<(Time, Time)>,
    evictions: BTreeMap<Digest, Time>,
    /// Of each evicted version, the copies with lower ids than this are older, in whatever folder they turn up.
    #[serde(default)]
    evicted_ids: BTreeMap<Digest, (Time, u64)>,
    /// By id, each with the latest stamp that it may have.
    pub folders: BTreeMap<u64, (Time, Folder)>,
    /// Entries from before these times have been dropped.
    unpins_from: Time,
    evictions_from: Time,
    folders_from: Time,
    /// Folders that were last stamped before this may have made way for newer ones.
    #[serde(default)]
    crowded_out_before: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Folder {
    pub tier: Tier,
    pub path: String,
    /// Where its file system was mounted.
    pub mount: String,
    /// A folder in memory ends with this boot.
    pub boot: String,
}

#[derive(Clone, Debug)]
pub(crate) struct Seen {
    pub id: u64,
    pub folder: Folder,
    /// Its stamp when it was taken up, or 0.
    pub heard: Time,
    /// The list that stamped it had pins.
    pub has_pins: bool,
}

impl List {
    pub fn is_blank(&self) -> bool {
        self.began.is_none()
    }

    pub fn pins(&self) -> impl Iterator<Item = (Digest, &String)> {
        self.commands.iter().filter_map(|(&digest, (_, name))| Some((digest, name.as_ref()?)))
    }

    pub fn note(&self, name: &str) -> Option<&String> {
        self.notes.get(name).or(self.old_obeyed.as_ref().filter(|_| name == OBEYED))
    }

    pub fn has_pin(&self, digest: Digest) -> bool {
        self.commands.get(&digest).is_some_and(|(_, name)| name.is_some())
    }

    pub fn has_unpin(&self, digest: Digest) -> bool {
        self.commands.get(&digest).is_some_and(|(_, name)| name.is_none())
    }

    pub fn declared_pins(&self) -> impl Iterator<Item = Digest> {
        let stands = |(digest, at): &(&Digest, &Time)| {
            self.commands.get(digest).is_some_and(|it| it.0 == **at && it.1.is_some())
        };
        self.declared.iter().filter(stands).map(|it| *it.0)
    }

    /// Leaves a pin that is there already as it is.
    pub fn pin_as_declared(&mut self, digest: Digest, name: String, now: Time) {
        if !self.has_pin(digest) {
            self.command(digest, Some(name), now);
            self.declared.insert(digest, self.clock);
        }
    }

    /// An `order`'s number is about the date on which it was given.
    pub fn pin(&mut self, digest: Digest, name: String, order: Option<u64>, now: Time) {
        let is_own = self.has_pin(digest) && self.order_for(digest).is_none();
        self.command(digest, Some(name), now);
        self.ordered.extend(order.filter(|_| !is_own).map(|it| (digest, (self.clock, it))));
    }

    fn order_for(&self, digest: Digest) -> Option<u64> {
        let (at, number) = self.ordered.get(&digest)?;
        (self.commands.get(&digest)?.0 == *at).then_some(*number)
    }

    /// When somebody gave the version's last command. An unpin that was not given here may only have replayed an old one.
    fn date_of(&self, digest: Digest) -> Option<Time> {
        match self.commands.get(&digest)? {
            (at, Some(_)) => Some(self.order_for(digest).unwrap_or(*at)),
            (at, None) => self.unpinned_here.get(&digest).copied().filter(|it| it == at),
        }
    }

    /// Takes a newer copy whole, and returns whether it did. A start alone makes no copy the newer, since a restored one
    /// is started too. Of two that were begun apart, one gives way if it has had no command, or lacks what a folder has heard.
    pub fn take_if_newer(&mut self, other: Self, here: &Here) -> bool {
        let rank = |it: &Self| (it.last_command(), it.number, it.clock);
        let is_newer = (self.began == other.began || self.last_command() == 0) && rank(&other) > rank(self);
        if is_newer {
            *self = Self { clock: self.clock.max(other.clock), ..other };
        } else if self.began != other.began
            && here.values().any(|it| self.is_behind(it) && other.explains(it))
        {
            self.give_way_to(other);
        } else {
            return false;
        }
        true
    }

    /// From a copy that has lost. An earlier copy of this list has none. Returns whether it had any.
    pub fn take_later_commands(&mut self, other: &Self) -> bool {
        let declared = Vec::from_iter(other.declared_pins());
        let is_later =
            |(digest, (at, name)): &(&Digest, &(Time, Option<String>))| match self.commands.get(digest) {
                Some((_, Some(_))) if declared.contains(digest) => false,
                Some(own) if self.began == other.began => own.0 < *at,
                Some((ended, None)) => Some(*ended) < other.date_of(**digest),
                Some(_) => self.date_of(**digest) < other.date_of(**digest),
                None => name.is_some() && *at >= self.unpins_from,
            };
        let later = Vec::from_iter(other.commands.iter().filter(is_later));
        for (digest, command) in &later {
            self.commands.insert(**digest, (*command).clone());
            self.declared.extend(other.declared.get_key_value(digest));
            self.clock = self.clock.max(command.0);
        }
        !later.is_empty()
    }

    pub fn was_begun_before(&self, other: &Self) -> bool {
        !self.is_blank() && self.began < other.began
    }

    pub fn note_unpinned_here(&mut self, digest: Digest) {
        self.unpinned_here
            .extend(self.commands.get(&digest).filter(|it| it.1.is_none()).map(|it| (digest, it.0)));
    }

    pub fn has_any_to_give(&self) -> bool {
        self.pins().next().is_some() || !self.unpinned_here.is_empty()
    }

    /// This one was begun while the true one was away. Its pins, and the unpins of this node's own, are given to that once.
    pub fn give_way_to(&mut self, true_one: Self) {
        let meanwhile = std::mem::replace(self, true_one);
        let declared = Vec::from_iter(meanwhile.declared_pins());
        let given = self.given.filter(|it| Some(it.0) == meanwhile.began).map_or(0, |it| it.1);
        for (&digest, (_, name)) in meanwhile.commands.iter().filter(|it| it.1.0 > given) {
            let is_later = self.date_of(digest) < meanwhile.date_of(digest);
            // The true state replays an order that it has yet to obey. A list that was begun first may be a backup.
            let is_over = match meanwhile.order_for(digest) {
                Some(order) => self.commands.get(&digest).is_some_and(|it| it.1.is_none() && order <= it.0),
                None => self.has_unpin(digest) && meanwhile.was_begun_before(self) && !is_later,
            };
            match name.clone() {
                Some(_) if is_over => {}
                Some(name) if declared.contains(&digest) => {
                    self.pin_as_declared(digest, name, meanwhile.clock)
                }
                // It may be from an earlier boot.
                None if !is_later => {}
                name => self.command(digest, name, meanwhile.clock),
            }
        }
        // They bear its stamps.
        for (id, folder) in &meanwhile.folders {
            self.folders.entry(*id).or_insert(folder.clone());
        }
        if !meanwhile.commands.is_empty() {
            self.given = meanwhile.began.map(|began| (began, meanwhile.clock.max(given)));
        }
        self.clock = self.clock.max(meanwhile.clock);
    }

    fn last_command(&self) -> Time {
        let commands = self.commands.values().map(|it| it.0);
        commands.chain(self.evictions.values().copied()).fold(self.folders_from, Time::max)
    }

    /// Adds what releases up to 0.3.0 kept, which was written in several places, by keeping the later of each entry.
    pub fn join(&mut self, mut other: Self) {
        let kept = (self.number, std::mem::take(&mut self.notes), self.old_obeyed.take());
        if self.unpins_from < other.unpins_from {
            std::mem::swap(self, &mut other);
        }
        // A pin so old that this copy lacks it has been undone.
        other.commands.retain(|_, (at, _)| other.began != self.began || *at >= self.unpins_from);
        keep_later(&mut self.commands, other.commands);
        keep_later(&mut self.declared, other.declared);
        keep_later(&mut self.evictions, other.evictions);
        keep_later(&mut self.evicted_ids, other.evicted_ids);
        keep_later(&mut self.folders, other.folders);
        (self.number, self.notes, self.old_obeyed) = kept;
        self.began = self.began.max(other.began);
        self.clock = self.clock.max(other.clock);
        self.evictions_from = self.evictions_from.max(other.evictions_from);
        self.folders_from = self.folders_from.max(other.folders_from);
        self.crowded_out_before = self.crowded_out_before.max(other.crowded_out_before);
    }

    /// Pins a version under this name, or with none unpins it.
    pub fn command(&mut self, digest: Digest, name: Option<String>, now: Time) {
        let at = self.tick(now);
        // Whichever copy it has by now is wanted.
        self.evicted_ids.get_mut(&digest).filter(|_| name.is_some()).into_iter().for_each(|it| *it = (at, 0));
        self.commands.insert(digest, (at, name));
    }

    /// A command of 0.2.0's. It was written apart, so its date says whether it is the later.
    pub fn import(&mut self, digest: Digest, at: Time, name: Option<String>) {
        keep_later(&mut self.commands, [(digest, (at, name))].into());
        self.clock = self.clock.max(at);
    }

    /// The version has left the folders that are `here`, and no copy of it has an id from `later_ids` on. That is kept even
    /// if there was none, since a backup may have one. Fails with the path of a disk that is away.
    pub fn evict(&mut self, digest: Digest, later_ids: u64, here: &Here, now: Time) -> Result<(), String> {
        self.require_disks(here)?;
        let at = self.tick(now);
        self.evictions.insert(digest, at);
        self.evicted_ids.insert(digest, (at, later_ids));
        Ok(())
    }

    /// 55530738 kept no ids. An id is when its agent started, so the `lowest` of the copies that are here may be later.
    pub fn give_ids_to_evictions(&mut self, lowest: &BTreeMap<Digest, u64>, here: &Here) {
        let is_here = |id| here.values().any(|it| it.id == id);
        if self.folders.keys().copied().all(is_here) {
            for (digest, &at) in &self.evictions {
                let later_ids = at.saturating_mul(1000).min(*lowest.get(digest).unwrap_or(&u64::MAX));
                self.evicted_ids.entry(*digest).or_insert((at, later_ids));
            }
        }
    }

    /// No new copy may have a lower id, whatever the date.
    pub fn first_free_id(&self) -> u64 {
        self.evicted_ids.values().map(|(_, id)| *id).max().unwrap_or(0)
    }

    /// From now on, these are the node's only folders, and they have heard nothing that the list lacks.
    pub fn forget_all_but(&mut self, here: &Here, now: Time) {
        self.folders_from = self.tick(here.values().fold(now, |now, it| now.max(it.heard)));
        self.meet(here, now);
    }

    /// Ends each change: the folders that are here have heard it, and the oldest entries go.
    pub fn meet(&mut self, here: &Here, now: Time) {
        if here.values().any(|it| self.folders.get(&it.id).is_none_or(|(_, known)| *known != it.folder)) {
            self.tick(now);
        }
        for Seen { id, folder, .. } in here.values() {
            self.folders.insert(*id, (self.clock, folder.clone()));
            let of_tier = self.folders.values().filter(|(_, it)| it.tier == folder.tier);
            let from = start_of_last(MOST_FOLDERS, of_tier.map(|(at, _)| *at));
            self.folders.retain(|_, (at, it)| it.tier != folder.tier || *at >= from);
            self.crowded_out_before = self.crowded_out_before.max(from);
            self.folders.retain(|_, (_, it)| it.tier == Tier::Disk || it.boot == folder.boot);
        }
        let unpins = self.commands.values().filter(|(_, name)| name.is_none()).map(|(at, _)| *at);
        self.unpins_from = start_of_last(MOST_KEPT, unpins).max(self.unpins_from);
        self.evictions_from =
            start_of_last(MOST_KEPT, self.evictions.values().copied()).max(self.evictions_from);
        self.commands.retain(|_, (at, name)| name.is_some() || *at >= self.unpins_from);
        for marks in [&mut self.declared, &mut self.unpinned_here] {
            marks.retain(|digest, at| self.commands.get(digest).is_some_and(|it| it.0 == *at));
        }
        self.ordered.retain(|digest, (at, _)| self.commands.get(digest).is_some_and(|it| it.0 == *at));
        self.evictions.retain(|_, at| *at >= self.evictions_from);
        self.evicted_ids.retain(|digest, _| self.evictions.contains_key(digest));
        self.folders.retain(|_, (at, _)| *at >= self.folders_from);
    }

    /// Whether the list has all that this folder has heard.
    pub fn explains(&self, seen: &Seen) -> bool {
        let dropped_before = self.crowded_out_before.max(self.folders_from);
        let was_dropped = self.began <= Some(seen.heard) && seen.heard < dropped_before;
        self.folders.get(&seen.id).map_or(seen.heard == 0 || was_dropped, |(at, _)| seen.heard <= *at)
    }

    /// Whether the folder shows that the list is lost or old. Another list's folder is simply taken on if it has no pins.
    pub fn is_behind(&self, seen: &Seen) -> bool {
        !self.explains(seen) && (seen.has_pins || self.is_blank() || self.folders.contains_key(&seen.id))
    }

    /// Whether a folder that has come back must give up its copy of this version.
    pub fn has_missed(&self, seen: &Seen, id: u64, digest: Digest) -> bool {
        // Where no stamp dates a copy, its id does: that is when its agent started, in microseconds.
        let heard = if seen.heard == 0 { id / 1000 } else { seen.heard };
        let is_older = heard < *self.evictions.get(&digest).unwrap_or(&self.evictions_from);
        self.explains(seen) && (is_older && !self.has_pin(digest) || self.has_evicted(id, digest))
    }

    /// Whether this copy was made before its version was evicted.
    pub fn has_evicted(&self, id: u64, digest: Digest) -> bool {
        self.evicted_ids.get(&digest).is_some_and(|(_, later_ids)| id < *later_ids) && !self.has_pin(digest)
    }

    /// If not, an unpin of a version that the node lacks need not be kept. A disk of 0.2.0's is in no list.
    pub fn may_have_more_than(&self, here: &Here) -> bool {
        !here.contains_key(&Tier::Disk) || self.folders.keys().any(|id| here.values().all(|it| it.id != *id))
    }

    /// Fails with the path of a disk that the operator could bring back, by turning the tier on or by mounting it.
    pub fn require_disks(&self, here: &Here) -> Result<(), String> {
        let is_mounted =
            |now: &Seen, id, it: &Folder| now.id == id || Path::new(&now.folder.mount).starts_with(&it.mount);
        let is_away = |id, it| !here.get(&Tier::Disk).is_some_and(|now| is_mounted(now, id, it));
        let away = self.folders.iter().find(|(id, (_, it))| it.tier == Tier::Disk && is_away(**id, it));
        away.map_or(Ok(()), |(_, (_, it))| Err(it.path.clone()))
    }

    /// Like [`Self::require_disks`], and also fails for memory of this boot that no tier has now. It may have readers.
    pub fn require_tiers(&self, here: &Here) -> Result<(), String> {
        let mut memory = self.folders.values().map(|(_, it)| it).filter(|it| it.tier != Tier::Disk);
        let away = memory.find(|it| here.get(&it.tier).is_none_or(|now| now.folder.path != it.path));
        away.map_or_else(|| self.require_disks(here), |it| Err(it.path.clone()))
    }

    fn tick(&mut self, now: Time) -> Time {
        self.clock = now.max(self.clock + 1);
        self.began.get_or_insert(self.clock);
        self.clock
    }
}

fn keep_later<K: Ord, V: Ord>(own: &mut BTreeMap<K, V>, mut other: BTreeMap<K, V>) {
    other.retain(|key, entry| own.get(key) < Some(entry));
    own.extend(other);
}

/// The earliest time from which on there are no more than `most`.
fn start_of_last(most: usize, times: impl Iterator<Item = Time>) -> Time {
    let mut times = Vec::from_iter(times);
    times.sort();
    times.iter().rev().nth(most).map_or(0, |at| at + 1)
}

#[test]
fn a_list_that_gives_way_leaves_declared_pins_declared_and_an_operators_as_they_are() {
    let [old, new, operators] = [1, 2, 3].map(|it| Digest([it; 32]));
    let (mut true_one, mut list) = (List::default(), List::default());
    true_one.pin_as_declared(old, "m".into(), 1);
    true_one.command(operators, Some("m".into()), 2);
    [old, new, operators].into_iter().for_each(|it| list.pin_as_declared(it, "m".into(), 10));
    list.give_way_to(true_one);
    assert_eq!((Vec::from_iter(list.declared_pins()), list.pins().count()), (vec![old, new], 3));
}

#[test]
fn an_unpin_that_has_lain_beneath_the_mount_ends_no_later_pin() {
    let [earlier, later] = [1, 2].map(|it| Digest([it; 32]));
    let (mut true_one, mut list) = (List::default(), List::default());
    true_one.command(earlier, Some("m".into()), 1);
    for digest in [earlier, later] {
        list.command(digest, None, 10);
        list.note_unpinned_here(digest);
    }
    true_one.command(later, Some("m".into()), 20);
    list.give_way_to(true_one);
    assert_eq!(Vec::from_iter(list.pins().map(|it| it.0)), [later]);
}

#[test]
fn a_list_that_gives_way_revives_no_pin_by_an_order_from_before_its_end() {
    let all @ [replayed, later, own, repeated] = [1, 2, 3, 4].map(|it| Digest([it; 32]));
    let (mut true_one, mut list) = (List::default(), List::default());
    all.into_iter().for_each(|it| true_one.command(it, None, 10));
    let early = Some(5);
    let pins = [
        (replayed, early),
        (later, Some(20)),
        (own, None),
        (own, early),
        (repeated, early),
        (repeated, None),
    ];
    pins.into_iter().for_each(|(digest, order)| list.pin(digest, "m".into(), order, 30));
    list.give_way_to(true_one);
    assert_eq!(Vec::from_iter(list.pins().map(|it| it.0)), [later, own, repeated]);
}

#[test]
fn whichever_list_gives_way_no_replayed_order_or_declaration_undoes_an_operators_command() {
    let [pinned, declared, unpinned] = [1, 2, 3].map(|it| Digest([it; 32]));
    let (mut true_one, mut meanwhile) = (List::default(), List::default());
    [pinned, declared].into_iter().for_each(|it| true_one.pin(it, "m".into(), None, 10));
    true_one.command(unpinned, None, 20);
    true_one.note_unpinned_here(unpinned);
    meanwhile.command(pinned, None, 30);
    meanwhile.pin_as_declared(declared, "m".into(), 30);
    meanwhile.pin(unpinned, "m".into(), Some(5), 30);
    let [mut stamped, mut live, mut spared] = [&true_one, &meanwhile, &true_one].map(List::clone);
    stamped.give_way_to(meanwhile.clone());
    live.give_way_to(true_one);
    spared.take_later_commands(&meanwhile);
    for list in [stamped, live, spared] {
        assert_eq!(Vec::from_iter(list.pins().map(|it| it.0)), [pinned, declared]);
        assert_eq!(list.declared_pins().count(), 0);
    }
}

#[test]
fn an_unpin_from_before_a_late_mount_stands_though_a_declaration_has_followed() {
    let (digest, mut true_one, mut list) = (Digest([1; 32]), List::default(), List::default());
    true_one.pin(digest, "m".into(), None, 10);
    list.command(digest, None, 20);
    list.note_unpinned_here(digest);
    list.pin_as_declared(digest, "m".into(), 30);
    list.give_way_to(true_one);
    let declared = Vec::from_iter(list.declared_pins());
    chainload_abilities::known_bug("F506", "it is back", || assert_eq!(declared, [digest], "it is back"));
}

#[test]
fn copies_that_have_parted_lose_none_of_each_others_later_commands() {
    let [ended, on_disk, beneath] = [1, 2, 3].map(|it| Digest([it; 32]));
    let mut stale = List::default();
    stale.command(ended, Some("m".into()), 1);
    let (backup, mut disks) = (stale.clone(), stale.clone());
    disks.command(ended, None, 2);
    disks.command(on_disk, Some("m".into()), 3);
    stale.command(beneath, Some("m".into()), 4);
    assert!(stale.take_later_commands(&disks));
    assert_eq!(Vec::from_iter(stale.pins().map(|it| it.0)), [on_disk, beneath]);
    assert!(!stale.take_later_commands(&backup) && !stale.take_later_commands(&disks));
}
