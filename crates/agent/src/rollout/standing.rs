//! How each rollout stands on this node: what came of the attempt to stage it, and what the cache holds of it now.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Capacity, Placement, TierUsage, VersionStatus};
use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    status::{Member, Rollout, Staging},
};
use chainload_model::{Digest, Manifest, Part};
use parking_lot::Mutex;

use super::plan::{Attempt, Want};
use crate::refusal;

/// After a failure that may pass. It doubles with each.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(1800);
/// For bookkeeping, beside a whole page.
const SLACK_PER_FILE: u64 = 64 << 10;

pub struct Standing<'a> {
    pub rollout: &'a Rollout,
    state: State,
    copy: Option<VersionStatus>,
    /// If it is of a part, where that is whole.
    part_is_in: Vec<Placement>,
    /// No one copy has it all in the accelerator, though the bytes of several may add up to that.
    lacks_in_accel: bool,
    /// By coding.
    saved_on_disk: u64,
}

#[derive(Clone, Default)]
pub struct State {
    /// Once its manifest has come.
    pub part: Option<(Arc<Manifest>, Arc<Part>)>,
    pub outcome: Option<Result<(), Refusal>>,
    /// It has failed only because the disk tier is off, and is tried again once that is on.
    pub awaits_the_disk: bool,
    /// The version of a newer rollout, if the last plan had no room for both.
    pub yields_to: Option<ModelRef>,
    /// Its last attempt failed for a cause that may pass.
    pub retry: Option<Retry>,
    /// What came of the last try to pin it, if it is declared so.
    pub pin: Option<Result<(), Refusal>>,
    /// A higher declaration that its pin could keep out, and so it has none.
    pub keeps_out: Option<ModelRef>,
    /// How many higher rollouts were under way at the last plan that did not find it displaced.
    pub rivals: usize,
}

#[derive(Clone)]
pub struct Retry {
    /// Shown until another attempt has ended, so that nobody waits for that.
    failure: Refusal,
    pause: Duration,
    due: Instant,
}

impl State {
    /// A declaration has no end, so it outlasts a store's repair too.
    pub fn end_attempt(&mut self, outcome: Result<(), Refusal>, is_declared: bool) {
        use RefusalKind::{BadSource, Denied, Failed, NoRoom, Unavailable, UnknownVersion};
        // An eviction may have ended it already.
        let may_pass = |it: &Refusal| {
            self.outcome.is_none()
                && (matches!(it.kind, Denied | Failed | NoRoom | Unavailable)
                    || is_declared && matches!(it.kind, BadSource | UnknownVersion))
        };
        let pause = self.retry.as_ref().map_or(FIRST_PAUSE, |it| LONGEST_PAUSE.min(it.pause * 2));
        let failure = outcome.clone().err().filter(may_pass);
        self.retry = failure.map(|failure| Retry { failure, pause, due: Instant::now() + pause });
        self.outcome = Some(outcome);
    }

    /// A rollout whose size is unknown gets a short try before an `older` one that is due, or that would take its room.
    pub fn is_retried_before(&self, older: &Self) -> bool {
        let (Some(own), Some(older)) = (&self.retry, &older.retry) else { return false };
        self.part.is_none() && own.due < older.due + own.pause && older.due.elapsed() < FIRST_PAUSE
    }

    pub fn is_due_again(&self) -> bool {
        self.outcome.is_some() && self.retry.as_ref().is_some_and(|it| it.due <= Instant::now())
    }
}

impl<'a> Standing<'a> {
    /// The cache is listed last. Or a load that ended in between would seem to have been evicted.
    pub fn of(
        rollouts: impl Iterator<Item = (&'a Rollout, &'a Mutex<State>)>,
        list: impl FnOnce() -> Vec<VersionStatus>,
        holds: impl Fn(Digest, &Part, Placement) -> bool,
        saved_on_disk: impl Fn(Digest, &Part) -> u64,
    ) -> Vec<Self> {
        let states = Vec::from_iter(rollouts.map(|(rollout, state)| (rollout, state.lock().clone())));
        // Listing looks at every lease, so a node with no rollout is spared it.
        let versions = if states.is_empty() { Vec::new() } else { list() };
        let copies: HashMap<_, _> = versions.into_iter().map(|it| (it.model.digest, it)).collect();
        let copy_of = |rollout: &Rollout| copies.get(&rollout.model.digest).cloned();
        let standing = |(rollout, state): (&'a Rollout, State)| {
            let (part, places) = (
                state.part.as_ref().map(|it| &it.1).filter(|it| !it.is_whole()),
                Tier::ALL.map(Placement::Only),
            );
            let has_it = |&place: &Placement| {
                part.is_some_and(|part| part.chunks().is_empty() || holds(rollout.model.digest, part, place))
            };
            let part_is_in = places.into_iter().chain([Placement::Memory]).filter(has_it).collect();
            let lacks_in_accel = state
                .part
                .iter()
                .any(|(_, it)| !holds(rollout.model.digest, it, Placement::Only(Tier::Accel)));
            let saved_on_disk =
                state.part.as_ref().map_or(0, |it| saved_on_disk(rollout.model.digest, &it.1));
            Self { rollout, state, copy: copy_of(rollout), part_is_in, lacks_in_accel, saved_on_disk }
        };
        states.into_iter().map(standing).collect()
    }

    pub fn staging(&self, me: &Member) -> Staging {
        let failed =
            |cause: &str| Staging::Failed(refusal(me, RefusalKind::Failed, &self.rollout.model, cause));
        match (&self.state.outcome, &self.state.yields_to) {
            (Some(Ok(())), _) if self.rollout.pin => match (&self.state.keeps_out, &self.state.pin) {
                (Some(higher), _) => {
                    failed(&format!("it may not fit beside {}, which is declared above it", higher.short()))
                }
                (None, Some(Err(refusal))) => Staging::Failed(refusal.clone()),
                (None, Some(Ok(()))) if self.is_whole() && self.copy.iter().all(|it| it.pinned) => {
                    Staging::Staged
                }
                (None, _) => Staging::Running,
            },
            (Some(Ok(())), _) if self.is_whole() => Staging::Staged,
            (Some(Ok(())), _) if self.rollout.declared.is_some() => {
                failed("it has been displaced, and comes back once there is room; pin it to keep it")
            }
            (Some(Ok(())), _) => failed(
                "it was staged, but has been evicted since, or has lost files; prefetch it again, and pin it",
            ),
            (Some(Err(refusal)), _) => Staging::Failed(refusal.clone()),
            (None, Some(newer)) => failed(&no_room_beside(self.rollout, newer)),
            (None, None) => {
                self.state.retry.as_ref().map_or(Staging::Running, |it| Staging::Failed(it.failure.clone()))
            }
        }
    }

    pub fn is_under_way(&self) -> bool {
        self.state.outcome.is_none() && self.state.yields_to.is_none()
    }

    pub fn is_displaced(&self) -> bool {
        matches!(self.state.outcome, Some(Ok(()))) && !self.is_whole()
    }

    /// It has failed since its manifest came, for a cause that may pass.
    pub fn is_to_be_retried(&self) -> bool {
        self.state.retry.is_some() && self.state.part.is_some()
    }

    /// Whether it is owed its room, whatever readers have left there.
    pub fn is_to_be_pinned(&self) -> bool {
        self.rollout.pin && self.state.keeps_out.is_none() && !matches!(self.state.pin, Some(Err(_)))
    }

    /// The most that it may take beyond its bytes.
    pub fn slack(&self, granules: [u64; 3]) -> u64 {
        let per_file = granules.into_iter().max().unwrap_or(0) + SLACK_PER_FILE;
        self.state.part.as_ref().map_or(0, |(manifest, _)| (manifest.files().len() as u64 + 1) * per_file)
    }

    /// What it does take beyond them, if it lies in one tier.
    pub fn overhead(&self, capacity: &Capacity, tier: Option<Tier>) -> u64 {
        let tier = tier.unwrap_or(Tier::Ram);
        self.state.part.as_ref().map_or(0, |(manifest, part)| capacity.overhead_bytes(manifest, part, tier))
    }

    /// What its pin holds beside that: a pin keeps the version in every tier where it is.
    pub fn pinned_wants(&self) -> impl Iterator<Item = Want<'_>> {
        let tiers = self.copy.iter().filter(|_| self.rollout.pin).flat_map(|it| &it.tiers);
        tiers.map(|it| Want {
            tier: Some(it.0),
            total_bytes: self.bytes_in(Some(it.0)),
            is_whole: true,
            ..self.want()
        })
    }

    /// For a version whose copies are counted apart, as an operator has pinned it. `None` if it needs no more.
    pub fn want_beyond_its_copy(&self) -> Option<Want<'_>> {
        let is_all = self.state.part.as_ref().is_some_and(|it| it.1.is_whole());
        let is_its = |tier| self.rollout.tier.map_or(tier != Tier::Disk, |it| it == tier);
        let tiers = self.copy.iter().filter(|_| is_all).flat_map(|it| &it.tiers);
        let (want, held) = (self.want(), tiers.filter(|it| is_its(it.0)).map(|it| it.1).sum());
        (!want.is_whole).then(|| Want { total_bytes: want.total_bytes.saturating_sub(held), ..want })
    }

    pub fn want(&self) -> Want<'_> {
        let attempt = match self.state.outcome {
            None => Attempt::Unfinished,
            Some(Ok(())) => Attempt::Succeeded,
            Some(Err(_)) => Attempt::Failed,
        };
        let would_do = |tier| (tier == Tier::Disk) == (self.rollout.tier == Some(Tier::Disk));
        let is_loading = |copy: &VersionStatus| copy.loading && copy.tiers.iter().any(|it| would_do(it.0));
        Want {
            digest: self.rollout.model.digest,
            // One that has moved up takes no room in RAM.
            tier: self.rollout.tier.filter(|&tier| tier != Tier::Ram || !self.is_all_in(Tier::Accel)),
            total_bytes: self.bytes_in(self.rollout.tier),
            chunks: self.state.part.as_ref().map(|(manifest, part)| (&**manifest, part.chunks())),
            is_whole: self.is_whole(),
            is_loading: self.copy.as_ref().is_some_and(is_loading),
            attempt,
        }
    }

    /// What coding saves counts for this copy alone, since it goes with it.
    fn bytes_in(&self, tier: Option<Tier>) -> u64 {
        let saved = if tier == Some(Tier::Disk) { self.saved_on_disk } else { 0 };
        self.state.part.as_ref().map_or(0, |it| it.1.bytes().saturating_sub(saved))
    }

    /// Whether it evicts nothing, whichever tier the cache chooses: each is empty, or has room for all the rest.
    pub fn has_room(&self, usage: &[TierUsage], granules: [u64; 3]) -> bool {
        let Some((_, part)) = &self.state.part else { return false };
        let bytes = part.bytes().saturating_add(self.slack(granules));
        let is_its = |tier| self.rollout.tier.map_or(tier != Tier::Disk, |it| it == tier);
        usage.iter().filter(|it| is_its(it.tier) && it.used_bytes > 0).all(|usage| {
            // What the copy holds may be of another part.
            let mut tiers = self.copy.iter().filter(|_| part.is_whole()).flat_map(|it| &it.tiers);
            let held = tiers.find(|it| it.0 == usage.tier).map_or(0, |it| it.1);
            bytes.saturating_sub(held) <= usage.cap_bytes.saturating_sub(usage.used_bytes)
        })
    }

    /// A version that has moved up from RAM to the accelerator is as good.
    fn is_whole(&self) -> bool {
        let is_ready =
            self.copy.as_ref().is_some_and(|copy| copy.ready) || self.part_is_in.contains(&Placement::Memory);
        match self.rollout.tier {
            None | Some(Tier::Ram) => is_ready,
            Some(Tier::Accel) => is_ready && self.is_all_in(Tier::Accel),
            Some(Tier::Disk) => self.is_all_in(Tier::Disk),
        }
    }

    /// A pin with no copy is listed with no tiers, and no bytes.
    fn is_all_in(&self, tier: Tier) -> bool {
        let adds_up =
            |copy: &VersionStatus| copy.tiers.iter().any(|it| it.0 == tier && it.1 >= copy.total_bytes);
        self.part_is_in.contains(&Placement::Only(tier))
            || self.copy.iter().any(adds_up) && !(tier == Tier::Accel && self.lacks_in_accel)
    }
}

pub fn no_room_beside(rollout: &Rollout, newer: &ModelRef) -> String {
    let why = match rollout.declared {
        Some(_) => "which is declared above it or was rolled out later; it is staged once that has ended",
        None => "whose rollout is later; cancel either, or prefetch it again",
    };
    format!("it does not fit beside {}, {why}", newer.short())
}

#[test]
fn a_load_that_ends_just_after_the_listing_does_not_seem_evicted() {
    let model = format!("m@{}", "0".repeat(64));
    let rollout = serde_json::json!({"id": "id", "model": model, "targets": {}, "expires_unix_seconds": 1});
    let (rollout, state) = (serde_json::from_value(rollout).unwrap(), Mutex::<State>::default());
    let list = || {
        state.lock().outcome = Some(Ok(()));
        Vec::new()
    };
    assert_eq!(
        Standing::of([(&rollout, &state)].into_iter(), list, |_, _, _| false, |_, _| 0)[0].want().attempt,
        Attempt::Unfinished
    );
}

#[test]
fn two_partial_copies_in_the_accelerator_are_no_staged_version() {
    let model = format!("m@{}", "0".repeat(64));
    let rollout = serde_json::json!({"id": "id", "model": model, "tier": "accel", "targets": {}, "expires_unix_seconds": 1});
    let copy = serde_json::json!([{
        "model": model, "other_names": [], "total_bytes": 10, "tiers": [["accel", 12], ["ram", 4]], "ready": true,
        "part_bytes": 0, "loading": false, "pinned": false, "leased": true, "holders": [],
    }]);
    let file = chainload_model::FileEntry { path: "w".into(), size: 10 };
    let manifest = Arc::new(Manifest::new(10, vec![file], vec![Digest::of(b"")]).unwrap());
    let part = Some((manifest.clone(), Part::whole(&manifest).into()));
    let state = Mutex::new(State { part, outcome: Some(Ok(())), ..State::default() });
    let (rollout, list) =
        (serde_json::from_value(rollout).unwrap(), || serde_json::from_value(copy).unwrap());
    assert!(
        !Standing::of([(&rollout, &state)].into_iter(), list, |_, _, it| it == Placement::Memory, |_, _| 0)
            [0]
        .is_whole()
    );
}
