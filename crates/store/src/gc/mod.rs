//! Clears old versions away. One run retires a version, which only marks its record, and a later one frees it.
//!
//! A run first fixes its candidates. Each decision then rests on a recent [`survey`], which can only take
//! candidates away. Only what Chainload wrote is ever deleted: see [`free`], and [`need`] for which files may go.

mod abandoned;
mod aside;
mod clock;
mod free;
mod kept;
mod marks;
mod need;
mod objection;
mod rule;
mod survey;
mod unneeded;

use std::{cmp::Reverse, collections::BTreeMap};

use chainload_model::ModelRef;

pub use self::rule::{Fate, Policy, Reason, Unneeded, Verdict};
use self::survey::{Ask, Surveyor};
pub(crate) use self::{clock::Clock, marks::Mark};
use crate::{
    PublishedVersion, Store, StoreError,
    retry::retrying,
    sweep::{Lookout, Sweep},
};

impl Store {
    /// What [`Self::gc`] would do.
    pub async fn plan_gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        self.plan_gc_asking(policy, &mut |_, _| {}).await
    }

    pub async fn plan_gc_asking(&self, policy: &Policy, ask: Ask<'_>) -> Result<Vec<Verdict>, StoreError> {
        let surveyor = Surveyor::start(self, Clock::default(), policy, ask).await?;
        let mut verdicts = surveyor.verdicts().to_vec();
        for Verdict { version, unneeded, .. } in verdicts.iter_mut().filter(|it| it.fate == Fate::Free) {
            *unneeded = surveyor.leftovers(&version.model).list(self, &version.record).await?;
        }
        Ok(verdicts)
    }

    pub async fn gc(&self, policy: &Policy) -> Result<Vec<Verdict>, StoreError> {
        let verdicts = self.gc_asking(policy, &mut |_, _| {}).await?;
        self.end_gc(&verdicts).await.map(|()| verdicts)
    }

    /// `ask` is called for every survey. [`Self::end_gc`] must follow.
    pub async fn gc_asking(&self, policy: &Policy, ask: Ask<'_>) -> Result<Vec<Verdict>, StoreError> {
        let mut surveyor = Surveyor::start(self, Clock::default(), policy, ask).await?;
        surveyor.use_the_stores_clock().await?;
        self.close_all(&mut surveyor).await?;
        // What is needed again should not wait for the deletions. To retire takes the room that they make.
        let mut done = BTreeMap::new();
        self.mark_all(&mut surveyor, &mut done, |it| matches!(it, Fate::Restore(_))).await?;
        done.extend(Box::pin(self.free_all(&mut surveyor)).await?);
        self.mark_all(&mut surveyor, &mut done, |it| matches!(it, Fate::Retire | Fate::Restore(_))).await?;
        if done.values().any(|it| !it.fate.is_kept() && it.error.is_none()) {
            Sweep::keep_spare(self).await;
        }
        let rest = surveyor.verdicts().iter().filter(|it| !done.contains_key(&it.version.model));
        let mut all = Vec::from_iter(rest.chain(done.values()).cloned());
        all.sort_by_key(|Verdict { version: PublishedVersion { model, record, .. }, .. }| {
            (model.name.clone(), Reverse(record.published_unix_seconds), model.digest)
        });
        Ok(all)
    }

    async fn mark_all(
        &self,
        surveyor: &mut Surveyor<'_>,
        done: &mut BTreeMap<ModelRef, Verdict>,
        is_chosen: fn(Fate) -> bool,
    ) -> Result<(), StoreError> {
        let is_due = |it: &&Verdict| is_chosen(it.fate);
        let models = surveyor.verdicts().iter().filter(is_due).map(|it| it.version.model.clone());
        for model in Vec::from_iter(models.filter(|it| !done.contains_key(it))) {
            surveyor.keep_fresh().await?;
            let Some(mut verdict) = surveyor.verdict(&model).filter(is_due).cloned() else { continue };
            verdict.error = self.mark(&mut verdict, surveyor).await.err().map(|it| it.to_string());
            done.insert(model, verdict);
        }
        Ok(())
    }

    async fn mark(&self, verdict: &mut Verdict, surveyor: &Surveyor<'_>) -> Result<(), StoreError> {
        let PublishedVersion { model, record, .. } = &mut verdict.version;
        if verdict.fate == Fate::Retire {
            *record = self.retire(model, surveyor.stored_record(model), record, surveyor.clock).await?;
            if record.retired_unix_seconds.is_none() {
                verdict.fate = Fate::Keep(Reason::InUse);
            }
            return Ok(());
        }
        self.reinstate(&mut verdict.version).await
    }

    /// Another run may be freeing it, or have been killed at that.
    async fn reinstate(
        &self,
        PublishedVersion { model, record, .. }: &mut PublishedVersion,
    ) -> Result<(), StoreError> {
        let lookout = Lookout::post(self).await?;
        let (stored, files) = self.restorable_record(model, &lookout).await?;
        self.undo_deletions(model, record).await;
        retrying(|| async { self.check_places(&stored, &self.manifest(model).await?).await }).await?;
        self.unretire(model, &lookout, files).await?;
        record.retired_unix_seconds = None;
        Ok(())
    }
}
