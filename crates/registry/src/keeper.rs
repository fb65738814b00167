//! Keeps an agent's [`Replica`] in step with the registry and with its state folder.
//!
//! There is one way to write: read, merge, edit, and swap. With no edit, that puts back whatever the registry has lost.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use chainload_wire::Security;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    RegistryError,
    driver::Driver,
    memory::{self, RECALL_TIMEOUT, Shelf},
    publisher::Reporter,
    record::{EarlierMemory, Edit, FleetId, Memory, Record, Replica, Wishes, seal},
};

const FILE: &str = "record";
const EARLIER_FILE: &str = "registry";
const TICK: Duration = Duration::from_secs(1);
/// Before an agent writes by itself. The first of a large fleet spares the rest.
const MOST_REST: Duration = Duration::from_secs(2);
/// Any agent can write a new fleet's first record, and thousands that start together may not hear of it for seconds.
const MOST_REST_IN_A_CROWD: Duration = Duration::from_secs(60);
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);
/// Commands leave this much, so that a full record can be put back, or get another seal or address.
const SPARE_BYTES: usize = 2000;
/// Each lost race is another's write that went through.
const MOST_RACES: u64 = 200;

pub struct Keeper {
    driver: Arc<dyn Driver>,
    security: Security,
    shelf: Option<Arc<dyn Shelf>>,
    state: Mutex<State>,
    /// `None` until the registry has answered, since what we remember may have been ended meanwhile.
    pub wishes: watch::Sender<Option<Wishes>>,
    changes: watch::Sender<u64>,
    /// How many of the changes the state folder has, or has failed to take.
    saved: watch::Sender<u64>,
    /// This agent has not had the record before, and has yet to look for what an earlier release has left.
    is_new: AtomicBool,
    /// The fleet and the highest number that it remembered at its start.
    pub remembered: Option<(FleetId, u64)>,
}

struct State {
    replica: Replica,
    counted: Instant,
    /// The last text that was read, written or reported.
    heard: String,
    /// What the registry last had under all of our secrets, which are known by their seals of nothing.
    stored: Option<(Record, Vec<String>)>,
}

impl Keeper {
    /// Blocks, but not for long.
    pub fn new(
        driver: Arc<dyn Driver>,
        security: Security,
        shelf: Option<Arc<dyn Shelf>>,
        state_dir: Option<&PathBuf>,
    ) -> Self {
        let earlier = || serde_json::from_str::<EarlierMemory>(&state_dir?.get(EARLIER_FILE)?).ok();
        let found = shelf.as_ref().and_then(|it| it.get(FILE)).or_else(|| state_dir?.get(FILE));
        let is_new = (found.is_none() && !driver.addresses().is_empty()).into();
        let found = found.map_or_else(|| Some(earlier()?.into_memory(date())), |it| memory::decode(&it));
        let replica = Replica::recall(&driver.addresses(), &security.seals(b""), found);
        let remembered = replica.fleet().map(|it| (it, replica.record().highest()));
        let state = State { replica, counted: Instant::now(), heard: String::new(), stored: None }.into();
        let (wishes, changes, saved) = Default::default();
        Self { driver, security, shelf, state, wishes, changes, saved, is_new, remembered }
    }

    pub fn fleet(&self) -> Option<FleetId> {
        self.state.lock().replica.fleet()
    }

    pub fn was_lately_emptied(&self) -> bool {
        self.state().replica.record().was_lately_emptied()
    }

    pub fn with_record<T>(&self, read: impl FnOnce(&Record) -> T) -> T {
        read(self.state.lock().replica.record())
    }

    pub fn number_above(&self, number: u64) {
        self.state.lock().replica.number_above(number);
    }

    /// Never returns.
    pub async fn run(&self, reporter: &Reporter) {
        tokio::join!(self.listen(reporter), self.repair(reporter), self.keep_saved());
    }

    pub async fn read(&self) -> Result<Wishes, RegistryError> {
        let text = self.driver.read().await?.text;
        self.hear(&text);
        // There may be an earlier release's to take over, or a loss to note.
        if self.must_look_back() || text.is_empty() {
            self.edit(|_| ()).await?;
        }
        Ok(self.state().replica.record().wishes())
    }

    /// One request, since every node of a cold start makes it. A new fleet's first record is left to [`Self::repair`].
    pub async fn refresh(&self) -> Result<(), RegistryError> {
        let text = self.driver.read().await?.text;
        self.hear(&text);
        // The note of the loss is numbered above what was lost.
        if text.is_empty() && self.fleet().is_some() {
            self.edit(|_| ()).await?;
        }
        Ok(())
    }

    /// An edit is planned again only if it surely was not written, or it might undo a later one.
    pub async fn edit<T>(&self, plan: impl Fn(&mut Edit) -> T) -> Result<T, RegistryError> {
        for race in 1..=MOST_RACES {
            let stored = self.driver.read().await?;
            let found = self.hear(&stored.text);
            if found.is_none() && seal::is_unreadable(&stored.text, &self.security) {
                return Err(RegistryError::Invalid(
                    "the fleet's record is of a later release; upgrade this agent".into(),
                ));
            }
            let earlier =
                if self.must_look_back() { Some(self.driver.earlier_rollouts().await?) } else { None };
            let mut record = self.state().replica.proposal(date(), fastrand::u32(..));
            earlier.iter().for_each(|it| record.take_over(it));
            if stored.text.is_empty() && self.fleet().is_some() {
                record.note_emptying(date());
            }
            let mut edit = record.begin_edit(date());
            let outcome = plan(&mut edit);
            record.apply(&edit);
            if found.is_some_and(|it| !record.is_ahead_of(&it)) {
                self.is_new.store(false, Relaxed);
                return Ok(outcome);
            }
            let text = seal::close(&record, &stored.text, &self.security);
            let [bytes, before] = [&text, &stored.text].map(|it| it.lines().next().map_or(0, str::len));
            let spare = if edit.is_a_remedy { SPARE_BYTES / 2 } else { SPARE_BYTES };
            if bytes >= seal::MAX_BYTES || bytes > before.max(seal::MAX_BYTES - spare) && !edit.is_empty() {
                let cause = "the fleet's record has no room; end some rollouts or pins, or name domains instead of nodes";
                return Err(RegistryError::Invalid(cause.into()));
            }
            match self.driver.swap(&stored.revision, text.clone()).await {
                Ok(true) => _ = self.hear(&text),
                Ok(false) => {
                    sleep(Duration::from_millis(fastrand::u64(..10 * race.min(50)))).await;
                    continue;
                }
                Err(error) if self.driver.addresses().is_empty() => return Err(error),
                Err(error) => {
                    let found = self.driver.read().await.ok().and_then(|it| self.hear(&it.text));
                    if !found.is_some_and(|it| it.shows(&edit) && !self.is_behind()) {
                        return Err(RegistryError::Unconfirmed(error.into()));
                    }
                }
            }
            self.is_new.store(false, Relaxed);
            self.remember().await;
            return Ok(outcome);
        }
        Err(RegistryError::Invalid("too many are changing the fleet's record at once; try again".into()))
    }

    /// The registry has it all by now, so a state folder that fails or hangs fails nothing.
    pub async fn remember(&self) {
        let changes = *self.changes.borrow();
        _ = timeout(RECALL_TIMEOUT, self.saved.subscribe().wait_for(|&it| it >= changes)).await;
    }

    /// Returns the stored record, unless it must be written whatever it says.
    fn hear(&self, text: &str) -> Option<Record> {
        let (opened, mut state) = (seal::open(text, &self.security), self.state());
        text.clone_into(&mut state.heard);
        if state.replica.has_former() {
            seal::unchecked(text)
                .for_each(|it| state.replica.glimpse(&it, opened.as_ref().map(|it| &it.record)));
        }
        opened.iter().for_each(|it| state.replica.hear(&it.record));
        let stored = opened.filter(|it| it.is_fully_sealed).map(|it| (it.record, self.security.seals(b"")));
        if state.stored != stored || self.wishes.borrow().is_none() {
            state.stored = stored;
            self.publish(&state.replica);
        }
        state.stored.as_ref().map(|it| it.0.clone())
    }

    fn publish(&self, replica: &Replica) {
        let wishes = replica.fleet().map(|_| replica.record().wishes());
        self.wishes.send_if_modified(|old| std::mem::replace(old, wishes.clone()) != wishes);
        self.changes.send_modify(|it| *it += 1);
    }

    /// With its countdowns brought up to date.
    fn state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let passed = now - std::mem::replace(&mut state.counted, now);
        if state.replica.pass(passed) && self.wishes.borrow().is_some() {
            self.publish(&state.replica);
        }
        state
    }

    fn must_look_back(&self) -> bool {
        self.fleet().is_none() || self.is_new.load(Relaxed) && self.with_record(Record::is_unused)
    }

    fn is_behind(&self) -> bool {
        let state = self.state();
        let is_current = |(stored, seals): &(Record, _)| {
            *seals == self.security.seals(b"") && !state.replica.record().is_ahead_of(stored)
        };
        !state.stored.as_ref().is_some_and(is_current)
    }

    async fn listen(&self, reporter: &Reporter) {
        let mut texts = reporter.watch_stored();
        texts.mark_changed();
        while texts.changed().await.is_ok() {
            let text = texts.borrow_and_update().clone();
            text.inspect(|it| _ = self.hear(it));
        }
    }

    async fn repair(&self, reporter: &Reporter) {
        let (mut reported, mut has_warned) = (reporter.watch_stored(), false);
        _ = reported.wait_for(Option::is_some).await;
        loop {
            // A restore may undo what we have read or written before the driver sees it, and so leave it nothing to report.
            let text = reported.borrow().as_ref().filter(|it| **it != self.state.lock().heard).cloned();
            if let Some(text) = text {
                self.hear(&text);
            }
            if self.was_lately_emptied() {
                reporter.emptied();
            }
            if self.is_behind() {
                if self.fleet().is_none() && reporter.is_fleet_large() {
                    let mut wishes = self.wishes.subscribe();
                    let rest = MOST_REST_IN_A_CROWD.mul_f64(fastrand::f64());
                    _ = timeout(rest, wishes.wait_for(Option::is_some)).await.map(drop);
                }
                sleep(MOST_REST.mul_f64(fastrand::f64())).await;
            }
            // In a crowd another has looked.
            if (self.is_behind()
                || self.must_look_back() && self.fleet().is_some() && !reporter.is_fleet_large())
                && reporter.is_current()
                && let Err(error) = self.edit(|_| ()).await
            {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot bring the registry's copy of the fleet's record up to date");
                }
                sleep(AFTER_A_FAILURE).await;
            }
            sleep(TICK).await;
        }
    }

    async fn keep_saved(&self) {
        let Some(shelf) = &self.shelf else {
            self.saved.send_replace(u64::MAX);
            return;
        };
        let (mut changes, mut has_warned, mut kept) = (self.changes.subscribe(), false, shelf.get(FILE));
        loop {
            let (count, seals, found) =
                (*changes.borrow_and_update(), self.security.seals(b""), shelf.get(FILE));
            // It has come back, or has taken a write that seemed to fail.
            if let Some(it) =
                found.as_ref().filter(|_| found != kept).and_then(|it| memory::decode::<Memory>(it))
            {
                self.state().replica.take_in(&seals, it);
            }
            kept = found;
            let text = self.state().replica.memory(seals).filter(|_| count > 0).as_ref().map(memory::encode);
            let mut pause = Duration::MAX;
            if let Some(text) = text.filter(|it| Some(it) != kept.as_ref()) {
                let (shelf, copy) = (shelf.clone(), text.clone());
                match memory::apart(move || shelf.put(FILE, copy)).await {
                    Ok(()) => kept = Some(text),
                    Err(error) => {
                        if !std::mem::replace(&mut has_warned, true) {
                            tracing::warn!(%error, "cannot keep the fleet's record for a restart");
                        }
                        pause = AFTER_A_FAILURE;
                    }
                }
            }
            self.saved.send_replace(count);
            _ = timeout(pause, changes.changed()).await;
        }
    }
}

pub(crate) fn date() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
#[tokio::test]
async fn a_load_on_a_blank_node_does_not_race_to_write_the_first_record() -> Result<(), RegistryError> {
    let folder = tempfile::tempdir().unwrap();
    let driver = Arc::new(crate::directory::Directory::open(folder.path().into())?);
    let [loader, writer] = [(); 2].map(|()| Keeper::new(driver.clone(), Security::default(), None, None));
    loader.refresh().await?;
    assert_eq!(driver.read().await?.text, "");
    writer.edit(|it| it.put("order".into(), true.into(), None)).await?;
    loader.refresh().await?;
    assert!(loader.with_record(Record::wishes).contains_key("order"));
    Ok(())
}
