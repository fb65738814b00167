//! A bounded record of this node's loads for readers, which outlives the agent. `chainload history` gathers it.
//!
//! It takes no samples of its own, but is shown those that a load takes anyway.

mod account;
mod choice;
mod copied_uses;
mod course;
mod file;
mod last_uses;
mod lookups;
mod objections;
mod open;
pub mod seal;
mod uses;

use std::{
    collections::HashMap,
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, PinFiles};
use chainload_client::{
    ModelRef, Progress, Refusal, RefusalKind, Selection,
    history::{Course, History, LoadRecord, unix_seconds},
};
use chainload_model::Digest;
use chainload_relay::TransferStatus;
use chainload_watchdog::Errand;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use self::{
    choice::is_companion,
    last_uses::LastUses,
    lookups::{Lookups, Try},
    open::Open,
};
pub use self::{
    copied_uses::CopiedUses,
    objections::keep_objecting,
    uses::{Noted, Uses},
};

/// [`Recorder::beat`] is called each second. A gap this long means that the agent did not run.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
/// A request that is read this soon after a pause or a start may have been waiting through it.
const JUST_AFTER: Duration = Duration::from_secs(1);
/// News is gathered for this long before it is written, which is what a crash may lose.
const BEFORE_A_WRITE: Duration = Duration::from_secs(1);
/// While a load goes on with no news.
const BETWEEN_WRITES: Duration = Duration::from_secs(10);
/// A disk that hangs must not keep the next agent waiting.
const FOR_THE_LAST_WRITE: Duration = Duration::from_millis(500);
/// A load that is asked for this soon after our start goes on with the record that the last agent left open.
const FOR_READERS_TO_RETURN: Duration = Duration::from_secs(10);
const LONGEST_ABSENCE_SECONDS: f64 = 600.0;
/// A server's workers each ask for the version that it has just loaded. Those are no new starts.
const FOR_WORKERS_SECONDS: f64 = 120.0;
const MOST_SECONDS_AHEAD: f64 = 30.0;

const CUT_SHORT: &str = "its agent ended";

pub struct Recorder {
    pub uses: Arc<Uses>,
    book: Mutex<Book>,
    cache: Cache,
    folder: Option<PathBuf>,
    started: Instant,
    news: Notify,
    writer: Errand<()>,
}

/// One load's hold on the record that the loads of its version or part share. That ends when one of them is whole, or else when the last has gone.
pub struct Recording {
    recorder: Arc<Recorder>,
    number: u64,
}

/// What the last agent left.
pub struct Stored(Vec<LoadRecord>, LastUses, Vec<PathBuf>);

struct Book {
    /// In the order in which they ended.
    ended: Vec<LoadRecord>,
    open: HashMap<u64, Open>,
    lookups: Lookups,
    next_number: u64,
    last_beat: Instant,
    last_pause: Option<(Instant, Instant)>,
}

impl Recorder {
    /// Blocks.
    pub fn read(folder: &Path, pins: &PinFiles) -> Stored {
        let mut records = file::read(folder);
        let unfinished = records.iter_mut().filter(|it| it.course.last_byte_at.is_none());
        unfinished.for_each(|it| _ = it.course.failure.get_or_insert(CUT_SHORT.into()));
        let (mut uses, own_files) = (LastUses::read(folder, &records), Uses::own_files(pins));
        own_files.iter().for_each(|it| uses.add_all_beside(it));
        Stored(records, uses, own_files)
    }

    pub fn start(cache: Cache, stored: Option<(PathBuf, Stored)>) -> Arc<Self> {
        let ((folder, stored), started) = (stored.unzip(), Instant::now());
        let (open, next_number, last_pause, news, writer) = Default::default();
        let own_files = stored.as_ref().map(|it| it.2.clone()).unwrap_or_default();
        let (ended, uses) = stored.map(|Stored(ended, uses, _)| (ended, uses)).unzip();
        let uses = Uses::start(cache.clone(), folder.clone().zip(uses), own_files);
        let mut ended = ended.unwrap_or_default();
        let lookups = Lookups::resume(&mut ended, LONGEST_ABSENCE_SECONDS);
        let book = Book { ended, open, lookups, next_number, last_beat: started, last_pause };
        let recorder = Arc::new(Self { uses, book: book.into(), cache, folder, started, news, writer });
        tokio::spawn(recorder.clone().keep_saved());
        recorder
    }

    pub fn begin(self: &Arc<Self>, model: &ModelRef, part: &Option<Selection>) -> Recording {
        let (mut book, now) = self.book();
        let same = book.open.iter_mut().find(|(_, it)| it.model.digest == model.digest && it.part == *part);
        if let Some((&number, open)) = same {
            open.loads += 1;
            return Recording { recorder: self.clone(), number };
        }
        book.next_number += 1;
        let recording = Recording { recorder: self.clone(), number: book.next_number };
        let mut open = Open::new(model.clone(), part.clone(), now);
        if now < self.started + FOR_READERS_TO_RETURN
            && let Some(record) = book.take_cut_short(model.digest)
        {
            open.continue_from(record);
        } else if let Some(record) = book.lookups.take_for_load(model, open.asked_unix_seconds) {
            open.continue_from(record);
        } else if let Some(pause) = book.last_pause.filter(|&(_, until)| now < until + JUST_AFTER) {
            open.note_pause(pause);
        }
        book.open.insert(recording.number, open);
        self.news.notify_one();
        recording
    }

    /// `lookup` asks the store which version of this name a reader means.
    pub async fn watch_lookup(
        &self,
        name: &str,
        is_patient: bool,
        lookup: impl Future<Output = Result<ModelRef, Refusal>>,
    ) -> Result<ModelRef, Refusal> {
        let (began, outcome) = (unix_seconds(), lookup.await);
        let attempt = Try { name, began, ended: unix_seconds(), is_patient };
        match &outcome {
            Ok(model) => self.book.lock().lookups.handle_answer(&attempt, model),
            Err(Refusal { kind: RefusalKind::Unavailable, message }) => {
                self.book.lock().lookups.handle_outage(&attempt, message);
                self.news.notify_one();
            }
            Err(_) => {}
        }
        outcome
    }

    pub fn beat(&self) {
        drop(self.book());
    }

    /// So many bytes of the version must come over the network.
    pub fn note_fetch(&self, version: Digest, bytes: u64) {
        let mut book = self.book.lock();
        book.open
            .values_mut()
            .filter(|it| it.model.digest == version)
            .for_each(|it| it.tracker.handle_fetch(bytes));
    }

    /// It counts only if the load then ends unfinished.
    pub fn note_refusal(&self, version: Digest, cause: String) {
        if let Some(open) = self.book.lock().open.values_mut().find(|it| it.model.digest == version) {
            open.refusal = Some(cause);
        }
    }

    pub fn note_engine_starting(&self, version: Digest) {
        self.amend_latest(version, unix_seconds(), |course, _| course.expects_engine = true);
    }

    /// The first word counts.
    pub fn note_engine_ready(&self, version: Digest, seconds_ago: f64) {
        let ready = unix_seconds() - seconds_ago.max(0.0);
        self.amend_latest(version, ready, |course, age| _ = course.engine_ready_at.get_or_insert(age));
    }

    /// `amend` is given the version's latest load that began before `then`, and its age by then.
    fn amend_latest(&self, version: Digest, then: f64, amend: impl FnOnce(&mut Course, f64)) {
        let mut book = self.book.lock();
        let Book { ended, open, .. } = &mut *book;
        let ended = ended.iter_mut().map(|it| (it.model.digest, it.asked_unix_seconds, &mut it.course));
        let open =
            open.values_mut().map(|it| (it.model.digest, it.asked_unix_seconds, &mut it.tracker.course));
        let latest = open.chain(ended.rev()).find(|&(digest, asked, _)| digest == version && asked <= then);
        if let Some((_, asked, course)) = latest {
            amend(course, then - asked);
            self.news.notify_one();
        }
    }

    pub fn tell(&self, name: Option<&str>, seconds: Option<f64>) -> History {
        History {
            now_unix_seconds: unix_seconds(),
            loads: choice::told(self.records(), name, seconds.map(|it| unix_seconds() - it)),
            used: Vec::new(),
            sessions: Vec::new(),
        }
    }

    /// Takes versions, each with how many seconds to look back.
    pub fn tell_uses(&self, versions: &[(Digest, f64)]) -> History {
        let (used, sessions) = (self.uses.among(versions), self.uses.sessions());
        History { now_unix_seconds: unix_seconds(), loads: Vec::new(), used, sessions }
    }

    pub async fn save_before_exit(&self) {
        let has_records = !self.records().is_empty();
        let saves = async {
            // The first may only join a write that began earlier.
            for _ in 0..2 {
                self.uses.save().await;
                if has_records {
                    self.save().await;
                }
            }
        };
        _ = timeout(FOR_THE_LAST_WRITE, saves).await;
        _ = timeout(FOR_THE_LAST_WRITE, self.uses.until_seal_is_true()).await;
    }

    async fn keep_saved(self: Arc<Self>) {
        loop {
            let is_loading = !self.book.lock().open.is_empty();
            tokio::select! {
                () = self.news.notified() => sleep(BEFORE_A_WRITE).await,
                () = sleep(BETWEEN_WRITES), if is_loading => {}
            }
            self.save().await;
        }
    }

    async fn save(&self) {
        let Some(folder) = self.folder.clone() else { return };
        let mut records = self.records();
        let write = move || {
            choice::trim(&mut records);
            if let Err(error) = file::write(&folder, &records) {
                tracing::debug!(%error, "the record of loads will not outlast this agent");
            }
        };
        self.writer.run(write).await;
    }

    fn records(&self) -> Vec<LoadRecord> {
        let (mut book, now) = self.book();
        book.open.values_mut().for_each(|it| it.tracker.advance(it.age(now)));
        let mut open = Vec::from_iter(book.open.values().map(Open::record));
        if let Some(least_bytes) = open.iter().map(|it| it.course.total_bytes).min() {
            let largest_bytes = self.largest_leased(&book, least_bytes);
            open.iter_mut().for_each(|it| it.course.is_companion = is_companion(&it.course, largest_bytes));
        }
        [book.ended.clone(), book.lookups.records(), open].concat()
    }

    /// Those that could not make a companion of `beside_bytes` are not looked at.
    fn largest_leased(&self, book: &Book, beside_bytes: u64) -> u64 {
        let mut larger = Vec::from_iter(book.ended.iter().map(|it| (it.course.total_bytes, it.model.digest)));
        larger.retain(|(bytes, _)| bytes / 10 > beside_bytes);
        larger.sort();
        larger.dedup();
        larger
            .into_iter()
            .rfind(|&(_, version)| self.cache.has_readers_of(version))
            .map_or(0, |(bytes, _)| bytes)
    }

    /// Whoever comes first after a pause tells every open record of it, before its own news.
    fn book(&self) -> (MutexGuard<'_, Book>, Instant) {
        let (mut book, now) = (self.book.lock(), Instant::now());
        let pause = (mem::replace(&mut book.last_beat, now), now);
        if now - pause.0 > LEAST_PAUSE {
            book.last_pause = Some(pause);
            book.open.values_mut().for_each(|open| open.note_pause(pause));
        }
        (book, now)
    }
}

impl Recording {
    pub fn note_progress(&self, progress: &Progress, transfers: Option<&[TransferStatus]>) {
        let (mut book, now) = self.recorder.book();
        if let Some(open) = book.open.get_mut(&self.number) {
            open.tracker.handle_progress(open.age(now), progress);
        }
        transfers.into_iter().for_each(|it| book.note_transfers(self.number, it));
    }

    pub fn note_whole(&self, total_bytes: u64, transfers: impl FnOnce() -> Vec<TransferStatus>) {
        let mut book = self.recorder.book.lock();
        if book.open.get(&self.number).is_some_and(|it| it.received_before.is_some()) {
            book.note_transfers(self.number, &transfers());
            book.settle_with_other_parts(self.number, total_bytes);
        }
        drop(book);
        self.end(|open, now| open.tracker.handle_whole(now, total_bytes));
    }

    fn end(&self, how: impl FnOnce(&mut Open, f64)) {
        let (recorder, (mut book, now)) = (&self.recorder, self.recorder.book());
        let Some(mut open) = book.open.remove(&self.number) else { return };
        let age = open.age(now);
        how(&mut open, age);
        let (mut record, version) = (open.record(), open.model.digest);
        let is_recent = |it: &LoadRecord| {
            let whole = it.course.last_byte_at.filter(|_| it.model.digest == version);
            whole.is_some_and(|at| {
                it.asked_unix_seconds + at + FOR_WORKERS_SECONDS > record.asked_unix_seconds
            })
        };
        let was_there = record.course.last_byte_at.is_some() && record.course.first_byte_at.is_none();
        if !(was_there && book.ended.iter().any(is_recent) && recorder.cache.has_readers_of(version)) {
            let largest_bytes = recorder.largest_leased(&book, record.course.total_bytes);
            record.course.is_companion = is_companion(&record.course, largest_bytes);
            // Those of a clock that was fast would pass for the latest until their time has come.
            book.ended.retain(|it| it.asked_unix_seconds < unix_seconds() + MOST_SECONDS_AHEAD);
            book.ended.push(record);
            choice::trim(&mut book.ended);
        }
        recorder.news.notify_one();
    }
}

impl Drop for Recording {
    fn drop(&mut self) {
        if let Some(shared) = self.recorder.book.lock().open.get_mut(&self.number).filter(|it| it.loads > 1) {
            shared.loads -= 1;
            return;
        }
        self.end(|open, now| {
            open.tracker.handle_failure(now, open.refusal.as_deref().unwrap_or("its reader gave up"))
        });
    }
}

impl Book {
    /// The parts of a version share its transfer, so each byte counts for the load that first sees it.
    fn note_transfers(&mut self, number: u64, transfers: &[TransferStatus]) {
        let Some(open) = self.open.get_mut(&number) else { return };
        let is_first_look = open.received_before.is_none();
        open.note_transfers(transfers);
        let (version, counted) = (open.model.digest, open.received_before);
        let sharers = self.open.values_mut().filter(|it| it.model.digest == version && !is_first_look);
        for sharer in sharers {
            if let Some((before, now)) = mem::replace(&mut sharer.received_before, counted).zip(counted) {
                (0..3).for_each(|at| {
                    sharer.tracker.counted_by_others[at] += now[at].saturating_sub(before[at])
                });
            }
        }
    }

    /// Due as a load becomes whole.
    fn settle_with_other_parts(&mut self, number: u64, total_bytes: u64) {
        let Some(mut open) = self.open.remove(&number) else { return };
        let is_counting =
            |it: &&mut Open| it.model.digest == open.model.digest && it.received_before.is_some();
        let mut others = Vec::from_iter(self.open.values_mut().filter(is_counting));
        others.iter_mut().for_each(|it| open.tracker.take_own_bytes_from(&mut it.tracker, total_bytes));
        if !others.is_empty() {
            open.tracker.leave_the_rest_to_another();
        }
        self.open.insert(number, open);
    }

    fn take_cut_short(&mut self, version: Digest) -> Option<LoadRecord> {
        let at = self.ended.iter().rposition(|it| it.model.digest == version)?;
        let LoadRecord { asked_unix_seconds, course, .. } = &mut self.ended[at];
        let is_recent = unix_seconds() < *asked_unix_seconds + course.last_seen_at + LONGEST_ABSENCE_SECONDS;
        course.failure.take_if(|it| is_recent && it == CUT_SHORT).map(|_| self.ended.remove(at))
    }
}
