//! One look at all that can keep a version or a file: records, tags, URLs and the fleet.
//!
//! A survey is whole, or it fails. It goes stale within moments, so what happens while `gc` deletes or is paused
//! still counts. A version goes only if every survey of the run has found it needless.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::{Duration, SystemTime},
};

use chainload_model::ModelRef;
use tokio::time::Instant;

use super::{
    Clock, Fate, Policy, Reason, Verdict,
    kept::{Kept, Memory},
    rule,
    unneeded::Leftovers,
};
use crate::{
    Catalog, PublishedVersion, Store, StoreError, VersionRecord,
    inventory::{Entries, warn_of_private},
    retry::retrying,
};

/// From its beginning, a survey serves for this long, or for this many times as long as one takes.
const LEAST_LIFE: Duration = Duration::from_millis(500);
const LIFE_IN_SURVEYS: u32 = 3;

/// Adds what the fleet says of these versions to the policy.
pub type Ask<'a> = &'a mut dyn FnMut(&[Verdict], &mut Policy);

pub struct Surveyor<'a> {
    store: &'a Store,
    pub clock: Clock,
    policy: Policy,
    ask: Ask<'a>,
    verdicts: Vec<Verdict>,
    entries: BTreeMap<ModelRef, Entries>,
    /// Of each version that is going or unfinished.
    leftovers: BTreeMap<ModelRef, Leftovers>,
    memory: Memory,
    /// By both clocks, since one stops while the machine sleeps, and the other can be set back.
    stale_at: Option<(Instant, SystemTime)>,
    /// How long the last survey took.
    took: Option<Duration>,
}

impl<'a> Surveyor<'a> {
    pub async fn start(
        store: &'a Store,
        clock: Clock,
        policy: &Policy,
        ask: Ask<'a>,
    ) -> Result<Self, StoreError> {
        let policy = policy.clone();
        let (verdicts, entries, leftovers, memory, stale_at, took) = Default::default();
        let mut surveyor =
            Self { store, clock, policy, ask, leftovers, memory, verdicts, entries, stale_at, took };
        surveyor.look_again().await?;
        warn_of_private(&surveyor.entries);
        Ok(surveyor)
    }

    /// That takes a write, which a run in doubt does not make.
    pub async fn use_the_stores_clock(&mut self) -> Result<(), StoreError> {
        if self.policy.grace.is_some() {
            self.clock = Clock::of(self.store).await?;
        }
        if self.clock == Clock::default() {
            return Ok(());
        }
        (self.verdicts, self.took) = Default::default();
        self.look_again().await
    }

    /// Due just before each change.
    pub async fn keep_fresh(&mut self) -> Result<(), StoreError> {
        while self.stale_at.is_none_or(|it| Instant::now() > it.0 || SystemTime::now() > it.1) {
            self.look_again().await?;
        }
        Ok(())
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

    /// Due once the last mark is set. One that has yet to be freed then stays, with all that it shares.
    pub async fn look_at_what_is_freed(&mut self) -> Result<(), StoreError> {
        let unmarked = self.verdicts.iter_mut().filter(|it| it.fate == Fate::Free && it.error.is_none());
        unmarked.for_each(|it| it.fate = Fate::Wait);
        self.look_again().await
    }

    async fn survey(&mut self) -> Result<(), StoreError> {
        self.store.check_is_mounted().await?;
        let (Catalog { versions, damage }, entries) =
            self.store.inventory(None, self.policy.name.as_deref()).await?;
        match damage.into_iter().next() {
            Some(denial @ StoreError::Denied { .. }) => return Err(denial),
            Some(damage) => {
                return Err(StoreError::Invalid(format!("cannot tell what must be kept: {damage}")));
            }
            None => {}
        }
        let urls = self.store.urls().await?;
        // The fleet is asked about just what is judged, by one reading of the clock. A dry run has only this machine's.
        let now = self.clock.earliest();
        self.entries = entries;
        self.entries.values_mut().for_each(|it| it.clock = self.clock);
        let mut plan = rule::judge(&versions, &urls, &self.policy, now);
        plan.extend(self.unfinished().map(|(model, record)| Verdict::of_freed(model, record)));
        (self.ask)(&plan, &mut self.policy);
        let is_retired =
            |it: &&Verdict| matches!(it.fate, Fate::Wait | Fate::Free) && self.policy.heeds_objections;
        for model in Vec::from_iter(plan.iter().filter(is_retired).map(|it| &it.version.model)) {
            if retrying(|| self.store.has_objection(model)).await? {
                self.policy.in_use.insert(model.digest);
            }
        }
        let mut verdicts = rule::judge(&versions, &urls, &self.policy, now);

        let before = mem::take(&mut self.verdicts);
        let before = BTreeMap::from_iter(before.iter().map(|it| (&it.version.model, it)));
        for Verdict { version, fate, error, hold, .. } in &mut verdicts {
            let Entries { record: stored, is_closed, awaited_by, .. } = &self.entries[&version.model];
            match (*fate, before.get(&version.model)) {
                (Fate::Free, _) if let Some(tag) = awaited_by => {
                    *fate = Fate::Wait;
                    *hold = Some(format!("an unfinished move of {tag} may yet name it; set that tag again"));
                }
                (Fate::Free, Some(it))
                    if it.fate == Fate::Free && it.version.record.is_retired_as(&version.record) =>
                {
                    error.clone_from(&it.error);
                }
                (Fate::Free, before) if self.took.is_some() => {
                    (*fate, *hold) = (Fate::Wait, before.and_then(|it| it.hold.clone()));
                }
                (Fate::Wait | Fate::Retire | Fate::Keep(Reason::Doubt), _) if *is_closed => {
                    *fate = Fate::Restore(Reason::Doubt);
                }
                (Fate::Keep(Reason::Doubt), _) => {}
                // Its retirement is void, but agents would go on warning of it.
                (Fate::Keep(reason), _)
                    if stored.as_ref().is_some_and(|it| it.retired_unix_seconds.is_some()) =>
                {
                    *fate = Fate::Restore(reason);
                }
                _ => {}
            }
        }
        self.verdicts = verdicts;
        self.find_leftovers().await
    }

    async fn find_leftovers(&mut self) -> Result<(), StoreError> {
        let going = self.going().map(|it| (&it.model, &it.record));
        let leaving = Vec::from_iter(going.chain(self.unfinished()).map(|it| (it.0.clone(), it.1.clone())));
        self.leftovers.clear();
        if leaving.is_empty() {
            return Ok(());
        }
        // A version that we may not read can lie in any folder.
        if let Some(StoreError::Denied { path, .. }) = self.entries.values().find_map(|it| it.denial.as_ref())
            && leaving.iter().any(|it| it.1.has_upload())
        {
            let cause =
                "that version may need an upload that is due; run gc as one who may read every version";
            return Err(StoreError::Denied { path: path.clone(), cause: cause.into() });
        }
        let mut going = BTreeSet::from_iter(self.going().map(|it| it.model.clone()));
        let mut kept = Kept::new(self.store, &mut self.memory)?;
        for (model, entries) in self.entries.iter().filter(|it| !going.contains(it.0)) {
            kept.add(model, entries).await?;
        }
        // Only its record leads to an upload, so a version whose upload is needed stays. It may need others in turn.
        loop {
            let count = going.len();
            for (model, record) in &leaving {
                let verdict = self.verdicts.iter_mut().find(|it| it.version.model == *model);
                if verdict.is_some() && !going.contains(model) {
                    continue;
                }
                let leftovers = Leftovers::find(self.store, &mut kept, model, record).await?;
                if let Some(verdict) = verdict.filter(|_| leftovers.hold.is_some() && record.has_upload()) {
                    (verdict.fate, verdict.hold) = (Fate::Wait, leftovers.hold.clone());
                    going.remove(model);
                    kept.add(model, &self.entries[model]).await?;
                }
                self.leftovers.insert(model.clone(), leftovers);
            }
            if going.len() == count {
                return Ok(());
            }
        }
    }

    /// The version stays, with all that it shares.
    pub fn give_up(&mut self, model: &ModelRef, cause: &impl ToString) {
        let verdict = self.verdicts.iter_mut().find(|it| it.version.model == *model);
        verdict.into_iter().for_each(|it| it.error = Some(cause.to_string()));
        self.stale_at = None;
    }

    /// Those that are freed, and may have left something to delete.
    pub fn unfinished(&self) -> impl Iterator<Item = (&ModelRef, &VersionRecord)> {
        let is_judged = |it: &ModelRef| self.policy.name.as_ref().is_none_or(|only| *only == it.name);
        let judged = self.entries.iter().filter(move |it| is_judged(it.0));
        judged.filter_map(|(model, entries)| Some((model, entries.unfinished()?)))
    }

    pub fn leftovers(&self, leaving: &ModelRef) -> &Leftovers {
        &self.leftovers[leaving]
    }

    /// Why a version that is marked as freed must not lose its files yet.
    pub fn reason_to_spare(&self, model: &ModelRef, record: &VersionRecord) -> Option<Reason> {
        let Policy { in_use, grace, is_too_soon, is_partial, .. } = &self.policy;
        let is_in_doubt = grace.is_none() || *is_too_soon || *is_partial && record.has_upload();
        in_use.contains(&model.digest).then_some(Reason::InUse).or(is_in_doubt.then_some(Reason::Doubt))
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

    /// Whether a version that stays, or is being published, has this one's digest.
    pub fn keeps_digest(&self, model: &ModelRef) -> bool {
        let stays = |other, it: &Entries| match it.record {
            Some(_) => !self.is_going(other),
            None => it.denial.is_some() || it.unfinished().is_none() && !it.notes.is_empty(),
        };
        self.entries.iter().any(|(other, it)| other.digest == model.digest && stays(other, it))
    }

    pub fn entries(&self, judged: &ModelRef) -> &Entries {
        &self.entries[judged]
    }

    pub fn stored_record(&self, judged: &ModelRef) -> &VersionRecord {
        self.entries[judged].record.as_ref().expect("a verdict comes from a record")
    }
}
