//! Readers that wait for the store to say what their tag or short digest stands for. No I/O and no clock.
//!
//! Such a reader asks again after each failure, so its wait is a run of tries with no gap.

use chainload_client::{
    ModelRef,
    history::{Course, LoadRecord, UNKNOWN_VERSION},
};

use super::{choice::MOST_KEPT, course::brief};

/// Between an answer and a waiting reader's next request.
const LONGEST_GAP_SECONDS: f64 = 5.0;
/// A quicker answer is not worth a record.
const LEAST_WAIT_SECONDS: f64 = 1.0;

/// The latest wait for each name, oldest first.
#[derive(Default)]
pub struct Lookups(Vec<Wait>);

struct Wait {
    record: LoadRecord,
    /// A command that gives up at its first failure is no server.
    is_readers: bool,
    /// How soon a request must come to be its reader's.
    gap_seconds: f64,
}

/// One request to the store, in Unix seconds.
pub struct Try<'a> {
    pub name: &'a str,
    pub began: f64,
    pub ended: f64,
    /// Its sender has said that it would wait.
    pub is_patient: bool,
}

impl Try<'_> {
    fn first_record(&self, model: ModelRef) -> LoadRecord {
        LoadRecord { model, asked_unix_seconds: self.began, course: Course::default() }
    }
}

impl Lookups {
    /// Takes its own out of the last agent's records. Their readers may come back within `gap_seconds`.
    pub fn resume(stored: &mut Vec<LoadRecord>, gap_seconds: f64) -> Self {
        let own = stored.extract_if(.., |it| it.model.digest == UNKNOWN_VERSION);
        Self(own.map(|record| Wait { record, is_readers: true, gap_seconds }).collect())
    }

    pub fn handle_outage(&mut self, attempt: &Try, cause: &str) {
        let Ok(model) = format!("{}@{UNKNOWN_VERSION}", attempt.name).parse() else { return };
        let earlier = self.take(attempt.began, |it| *it == model);
        let is_readers = attempt.is_patient || earlier.is_some();
        self.0.retain(|it| it.record.model != model || it.is_readers && !is_readers);
        let mut record = earlier.unwrap_or_else(|| attempt.first_record(model));
        record.course.failure =
            Some(brief(&format!("the store has not said which version is meant: {cause}")));
        self.keep(record, is_readers, attempt.ended);
    }

    pub fn handle_answer(&mut self, attempt: &Try, model: &ModelRef) {
        let is_meant = |it: &ModelRef| it.name == attempt.name && it.digest == UNKNOWN_VERSION;
        if let Some(record) = self.take(attempt.began, is_meant) {
            self.keep(LoadRecord { model: model.clone(), ..record }, false, attempt.ended);
        } else if attempt.ended - attempt.began >= LEAST_WAIT_SECONDS {
            self.keep(attempt.first_record(model.clone()), false, attempt.ended);
        }
    }

    /// The wait that has just led to this version, for its load to go on with.
    pub fn take_for_load(&mut self, model: &ModelRef, now: f64) -> Option<LoadRecord> {
        let mut record = self.take(now, |it| it == model)?;
        record.course.failure = None;
        Some(record)
    }

    pub fn records(&self) -> Vec<LoadRecord> {
        self.0.iter().filter(|it| it.is_readers).map(|it| it.record.clone()).collect()
    }

    fn take(&mut self, at: f64, is_meant: impl Fn(&ModelRef) -> bool) -> Option<LoadRecord> {
        let goes_on =
            |it: &Wait| at < it.record.asked_unix_seconds + it.record.course.last_seen_at + it.gap_seconds;
        let found = self.0.iter().rposition(|it| is_meant(&it.record.model) && goes_on(it))?;
        Some(self.0.remove(found).record)
    }

    fn keep(&mut self, mut record: LoadRecord, is_readers: bool, until: f64) {
        let seconds = (until - record.asked_unix_seconds).max(0.0);
        (record.course.last_seen_at, record.course.manifest_seconds) = (seconds, seconds);
        if self.0.len() >= MOST_KEPT {
            self.0.remove(0);
        }
        self.0.push(Wait { record, is_readers, gap_seconds: LONGEST_GAP_SECONDS });
    }
}

#[test]
fn a_run_of_tries_is_one_wait_that_its_load_takes_over_and_a_lone_try_is_none() {
    let model: ModelRef = format!("m@{}", "1".repeat(64)).parse().unwrap();
    let at = |began| Try { name: "m", began, ended: began + 1.0, is_patient: false };
    let mut lookups = Lookups::default();
    for began in [0.0, 100.0] {
        lookups.handle_outage(&at(began), "down");
        assert!(lookups.records().is_empty());
    }
    lookups.handle_outage(&at(101.0), "down");
    assert_eq!(lookups.records().len(), 1);
    lookups.handle_answer(&at(102.0), &model);
    let LoadRecord { asked_unix_seconds, course, .. } = lookups.take_for_load(&model, 103.0).unwrap();
    assert_eq!((asked_unix_seconds, course.last_seen_at, course.failure), (100.0, 3.0, None));
    assert!(lookups.records().is_empty());
}

#[test]
fn one_slow_answer_is_a_wait_and_so_is_what_the_last_agent_left() {
    let model: ModelRef = format!("m@{}", "1".repeat(64)).parse().unwrap();
    let between = |began, ended| Try { name: "m", began, ended, is_patient: true };
    let mut lookups = Lookups::default();
    lookups.handle_answer(&between(0.0, 14.0), &model);
    assert_eq!(lookups.take_for_load(&model, 14.0).unwrap().course.last_seen_at, 14.0);

    lookups.handle_outage(&between(20.0, 21.0), "down");
    let mut next = Lookups::resume(&mut lookups.records(), 600.0);
    assert_eq!(next.records().len(), 1);
    next.handle_answer(&between(90.0, 90.0), &model);
    assert_eq!(next.take_for_load(&model, 90.0).unwrap().asked_unix_seconds, 20.0);
    assert!(next.records().is_empty());
}
