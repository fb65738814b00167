//! One look at all that can keep a version or a file: records, tags, URLs and the fleet.
//!
//! A survey is whole, or it fails. It goes stale within moments, so what happens while `gc` hashes, deletes or is paused
//! still counts. A version goes only if every survey of the run has found it needless.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::{Duration, SystemTime},
};

use chainload_model::ModelRef;
use tokio::time::Instant;

use super::{Ask, Fate, Policy, Reason, Verdict, claims::Claims, rule};
use crate::{
    Catalog, PublishedVersion, Store, StoreError, VersionRecord, catalog::manifest_path, inventory::Entries,
    record::record_path, sweep::unix_seconds,
};

/// From its beginning, a survey serves for this long, or for this many times as long as one takes.
const LEAST_LIFE: Duration = Duration::from_millis(500);
const LIFE_IN_SURVEYS: u32 = 3;

pub struct Surveyor<'a> {
    store: &'a Store,
    policy: Policy,
    ask: Ask<'a>,
    claims: Claims<'a>,
    verdicts: Vec<Verdict>,
    entries: BTreeMap<ModelRef, Entries>,
    /// The files that only going versions have.
    files: BTreeSet<String>,
    /// By both clocks, since one stops while the machine sleeps, and the other can be set back.
    stale_at: Option<(Instant, SystemTime)>,
    /// How long the last survey took.
    took: Option<Duration>,
}

impl<'a> Surveyor<'a> {
    pub async fn start(store: &'a Store, policy: &Policy, ask: Ask<'a>) -> Result<Self, StoreError> {
        let (policy, claims) = (policy.clone(), Claims::new(store));
        let (verdicts, entries, files, stale_at, took) = Default::default();
        let mut surveyor = Self { store, policy, ask, claims, verdicts, entries, files, stale_at, took };
        surveyor.look_again().await.map(|()| surveyor)
    }

    /// Due just before each change. Gives whether it had to look again.
    pub async fn keep_fresh(&mut self) -> Result<bool, StoreError> {
        let mut has_looked = false;
        while self.stale_at.is_none_or(|it| Instant::now() > it.0 || SystemTime::now() > it.1) {
            self.look_again().await?;
            has_looked = true;
        }
        Ok(has_looked)
    }

    pub async fn look_again(&mut self) -> Result<(), StoreError> {
        let began = (Instant::now(), SystemTime::now());
        self.stale_at = None;
        Box::pin(self.survey()).await?;
        // The shorter of two, since one may have held a pause.
        let took = began.0.elapsed();
        let usual = self.took.replace(took).unwrap_or_default().min(took);
        let life = (usual * LIFE_IN_SURVEYS).max(LEAST_LIFE);
        self.stale_at = Some((began.0 + life, began.1 + life));
        Ok(())
    }

    /// Asks only the fleet, and only about this version. Any news of it makes the survey stale.
    pub fn ask_about(&mut self, model: &ModelRef) {
        let asked = Vec::from_iter(self.verdict(model).cloned());
        (self.ask)(&asked, &mut self.policy);
        if self.policy.grace.is_none() || self.policy.in_use.contains(&model.digest) {
            self.stale_at = None;
        }
    }

    async fn survey(&mut self) -> Result<(), StoreError> {
        self.store.check_is_mounted().await?;
        let (Catalog { versions, damage }, entries) = self.store.inventory(None).await?;
        if let Some(damage) = damage.first() {
            return Err(StoreError::Invalid(format!("cannot tell what must be kept: {damage}")));
        }
        let urls = self.store.urls().await?;
        // The fleet is asked about just what is judged, by one reading of the clock.
        let now = unix_seconds();
        (self.ask)(&rule::judge(&versions, &urls, &self.policy, now), &mut self.policy);
        let mut verdicts = rule::judge(&versions, &urls, &self.policy, now);

        let before = mem::take(&mut self.verdicts);
        let before = BTreeMap::from_iter(before.iter().map(|it| (&it.version.model, it)));
        for Verdict { version, fate, error, .. } in &mut verdicts {
            let stored = entries[&version.model].record.as_ref();
            match (*fate, before.get(&version.model)) {
                (Fate::Free, Some(it))
                    if it.fate == Fate::Free && it.version.record.is_retired_as(&version.record) =>
                {
                    error.clone_from(&it.error);
                }
                (Fate::Free, _) if self.took.is_some() => *fate = Fate::Wait,
                (Fate::Keep(Reason::Doubt), _) => {}
                // Its retirement is void, but agents would go on warning of it.
                (Fate::Keep(reason), _) if stored.is_some_and(|it| it.retired_unix_seconds.is_some()) => {
                    *fate = Fate::Restore(reason);
                }
                _ => {}
            }
        }
        let fates = BTreeMap::from_iter(verdicts.iter().map(|it| (&it.version.model, it.fate)));
        let is_kept = |PublishedVersion { model, tags, record }: &&PublishedVersion| {
            fates
                .get(model)
                .map_or(record.retired_unix_seconds.is_none() || !tags.is_empty(), |it| it.is_kept())
        };
        let kept = BTreeSet::from_iter(versions.iter().filter(is_kept).map(|it| &it.model));
        (self.verdicts, self.entries) = (verdicts, entries);
        // A version that is in doubt stays, and so has claims of its own.
        while self.policy.deletes_files {
            let going = BTreeSet::from_iter(self.going().map(|it| it.model.clone()));
            let doubts;
            (self.files, doubts) = self.claims.unclaimed(&versions, &self.entries, &going, &kept).await?;
            if doubts.is_empty() {
                break;
            }
            doubts.iter().for_each(|(model, cause)| self.give_up(model, cause));
        }
        Ok(())
    }

    /// The version stays, with all that it shares.
    pub fn give_up(&mut self, model: &ModelRef, cause: &impl ToString) {
        let verdict = self.verdicts.iter_mut().find(|it| it.version.model == *model);
        verdict.into_iter().for_each(|it| it.error = Some(cause.to_string()));
        self.stale_at = None;
    }

    pub fn handle_freed(&mut self, model: &ModelRef) {
        self.entries.remove(model);
    }

    pub fn verdicts(&self) -> &[Verdict] {
        &self.verdicts
    }

    pub fn verdict(&self, model: &ModelRef) -> Option<&Verdict> {
        self.verdicts.iter().find(|it| it.version.model == *model)
    }

    pub fn going(&self) -> impl Iterator<Item = &PublishedVersion> {
        self.verdicts.iter().filter(|it| it.fate == Fate::Free && it.error.is_none()).map(|it| &it.version)
    }

    pub fn is_going(&self, model: &ModelRef) -> bool {
        self.going().any(|it| it.model == *model)
    }

    pub fn has_needless_files(&self) -> bool {
        !self.files.is_empty()
    }

    pub fn is_needless(&self, file: &str) -> bool {
        self.files.contains(file)
    }

    /// All that may be deleted. A record stands for what lies beside it, and a manifest for all that goes by its digest.
    pub fn needless_paths(&self) -> BTreeSet<String> {
        let going = BTreeSet::from_iter(self.going().map(|it| &it.model));
        let kept = BTreeSet::from_iter(self.known().filter(|it| !going.contains(it)).map(|it| it.digest));
        let manifests =
            going.iter().filter(|it| !kept.contains(&it.digest)).map(|it| manifest_path(it.digest));
        going.iter().map(|it| record_path(it)).chain(manifests).chain(self.files.iter().cloned()).collect()
    }

    pub fn shares_digest(&self, model: &ModelRef) -> bool {
        self.known().any(|other| other.digest == model.digest && other != model)
    }

    pub fn stored_record(&self, judged: &ModelRef) -> &VersionRecord {
        self.entries[judged].record.as_ref().expect("a verdict comes from a record")
    }

    pub fn beside_record(&self, model: &ModelRef) -> Vec<String> {
        self.entries.get(model).map(|it| it.paths(model)).unwrap_or_default()
    }

    /// With those that are being published.
    fn known(&self) -> impl Iterator<Item = &ModelRef> {
        self.entries.iter().filter(|(_, it)| it.record.is_some() || !it.notes.is_empty()).map(|it| it.0)
    }
}
