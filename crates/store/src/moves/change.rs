//! Making a move. All of an entry's moves fall in one order, and each is decided in view of the one before it.
//!
//! A writer takes a number, and reads the moves below it. A rival that has taken a lower one may have yet to write. So the
//! writer *fences* each such gap, and then reads it once more. A move that lands too late for that read is hidden
//! by the writer's own. Readers wait for that, since they look for a move's fence after they have read it.
//!
//! A move *stands* once the next number has been seen free after it landed: every later writer will follow it. Until then
//! its writer goes on, and makes it again only if the moves that stand have left it out. So nothing is ever taken back.

use parking_lot::Mutex;

use super::{
    announced::announcement,
    format::{Move, MoveId, Value},
    series::{Last, Series, unless_unreadable},
};
use crate::{StoreError, retry::retrying};

#[derive(Clone)]
pub struct Change<V> {
    pub is_made: bool,
    /// The move in view of which it was decided.
    pub before: Option<Move<V>>,
    /// That move could not be read, so `before` is `None`.
    pub is_blind: bool,
}

/// The moves of one command that have landed, or may yet, each with what it would do. At most one comes to stand.
type Sent<V> = Mutex<Vec<(MoveId, Change<V>)>>;

impl<V: Value> Series<'_, V> {
    /// Sets what `decide` gives. If that is `None`, it only makes sure that no earlier command's request will change the
    /// entry. Any error but [`StoreError::OutcomeUnknown`], which names `subject`, leaves the entry as it was.
    pub async fn change(
        &self,
        subject: &str,
        decide: impl Fn(&Last<V>) -> Option<V>,
    ) -> Result<Change<V>, StoreError> {
        self.change_if(subject, decide, || async { Ok(()) }).await
    }

    /// The same, but `check` must pass between a new version's announcement and its move.
    pub async fn change_if<F: Future<Output = Result<(), StoreError>>>(
        &self,
        subject: &str,
        decide: impl Fn(&Last<V>) -> Option<V>,
        check: impl Fn() -> F,
    ) -> Result<Change<V>, StoreError> {
        let sent = Sent::default();
        let outcome = self.files.contend(|| Box::pin(self.try_change(&decide, &check, &sent))).await;
        outcome.map_err(|error| error.unknown_if(!sent.lock().is_empty(), subject))
    }

    /// `None` if a rival was in the way.
    async fn try_change<F: Future<Output = Result<(), StoreError>>>(
        &self,
        decide: &impl Fn(&Last<V>) -> Option<V>,
        check: &impl Fn() -> F,
        sent: &Sent<V>,
    ) -> Result<Option<Change<V>>, StoreError> {
        let (files, head) = (&self.files, unless_unreadable(self.start().await)?.unwrap_or(0));
        self.mend().await?;
        let mut last = self.last(head, None).await?;
        if let (None, change) = self.judge(&mut last, decide, sent).await?
            && !files.store.may_be_stale()
            && self.stands(last.number()).await?
        {
            // Its writer may have died before it could sync, or have had a umask that shuts readers out.
            if let Some(step) = last.step {
                files.write(step.number, step.encode()).await?;
                self.lead_readers(head, &step).await?;
            }
            return Ok(Some(change));
        }

        let Some(number) = files.take_number(last.known).await? else { return Ok(None) };
        last = self.last(last.known, Some(number)).await?;
        if !last.gaps.is_empty() {
            for &gap in &last.gaps {
                files.fence(gap).await?;
            }
            last = self.last(last.known, Some(number)).await?;
        }
        let (value, change) = self.judge(&mut last, decide, sent).await?;
        let is_new = value.is_some();
        // To repeat the last move changes nothing, and overrules the gaps.
        let Some(value) = value.or(last.step.as_ref().map(|it| it.value.clone())) else {
            return Ok(Some(change));
        };
        if let Some(digest) = value.version() {
            files.write(announcement(number, digest), "\n".into()).await?;
            if is_new {
                check().await?;
            } else if self.last(last.known, Some(number)).await?.number() != last.number() {
                // A gap has been filled, so nothing may have kept that version meanwhile.
                return Ok(None);
            }
        }
        let step = Move::after(last.step.as_ref().filter(|_| last.trouble.is_none()), number, value);
        let (outcome, may_land) = files.send(number, step.encode()).await;
        if is_new && may_land {
            sent.lock().push((step.id(), change.clone()));
        }
        outcome?;
        if !self.stands(number).await? {
            return Ok(None);
        }
        self.lead_readers(head, &step).await.map(|()| Some(change))
    }

    /// What to write after `last`, and what will have happened once that stands.
    async fn judge(
        &self,
        last: &mut Last<V>,
        decide: &impl Fn(&Last<V>) -> Option<V>,
        sent: &Sent<V>,
    ) -> Result<(Option<V>, Change<V>), StoreError> {
        let sent = sent.lock().clone();
        let mut earlier = last.step.clone().filter(|_| last.trouble.is_none());
        while let (Some(step), Some((first, _))) = (earlier, sent.first()) {
            if let Some((_, change)) = sent.iter().find(|it| it.0 == step.id()) {
                return Ok((None, change.clone()));
            }
            let Some(named) = step.follows.filter(|it| it.number >= first.number) else { break };
            earlier = self.read_move(named.number).await?;
        }
        let value = decide(last);
        last.trouble.take_if(|_| value.is_none()).map_or(Ok(()), Err)?;
        let (is_made, is_blind) = (value.is_some(), last.trouble.is_some());
        Ok((value, Change { is_made, before: last.step.clone().filter(|_| !is_blind), is_blind }))
    }

    /// Readers go up from an earlier `head` by themselves, unless there is none, or our view of it is stale.
    async fn lead_readers(&self, head: u64, step: &Move<V>) -> Result<(), StoreError> {
        match self.set_start(step).await {
            Err(error) if head > 0 && !self.files.store.may_be_stale() => {
                tracing::warn!("lookups will take longer until the next move: {error}");
                Ok(())
            }
            outcome => outcome,
        }
    }

    async fn stands(&self, number: u64) -> Result<bool, StoreError> {
        Ok(!retrying(|| self.files.is_taken(number + 1)).await?)
    }
}
