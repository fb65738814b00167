//! Turns what is seen of a load into its record. No I/O and no clock: times are seconds since it was asked for.

use std::net::SocketAddr;

use chainload_client::{
    Progress, Stage,
    history::{Course, Stall},
};

const LEAST_STALL_SECONDS: f64 = 1.0;
const MOST_STALLS: usize = 8;
const MOST_SUSPECTS: usize = 8;
const MOST_CHARS: usize = 200;

#[derive(Default)]
pub struct Tracker {
    pub course: Course,
    stage: Stage,
    /// Since when no chunk has come, while it is being filled.
    idle_since: Option<f64>,
    /// What the network will have given by the end, at least.
    fetched_bytes: Option<u64>,
    /// What other parts of the version have counted meanwhile: from the domain, the fleet and storage.
    pub counted_by_others: [u64; 3],
}

impl Tracker {
    pub fn resume(course: Course) -> Self {
        Self { course, ..Self::default() }
    }

    pub fn handle_progress(&mut self, now: f64, progress: &Progress) {
        self.advance(now);
        let is_filling = matches!(progress.stage, Stage::Restoring | Stage::Fetching);
        let cause = progress.waiting_for.as_deref().map(brief);
        match self.idle_since {
            Some(_) if progress.held_bytes > self.course.held_bytes => {
                self.course.first_byte_at.get_or_insert(now);
                self.idle_since = Some(now);
            }
            Some(since) => self.note_stall(since, now, cause.as_ref().map(|it| format!("waited for {it}"))),
            None => {}
        }
        self.idle_since = is_filling.then(|| self.idle_since.unwrap_or(now));
        self.stage = progress.stage;
        self.course.total_bytes = self.course.total_bytes.max(progress.total_bytes);
        self.course.held_bytes = self.course.held_bytes.max(progress.held_bytes);
        if progress.stage == Stage::Queued {
            self.course.queued_for = cause;
        }
    }

    /// The agent did not run between these times, which are therefore charged to no stage.
    pub fn handle_absence(&mut self, from: f64, until: f64, cause: &str) {
        let from = if until > 0.0 { from.max(self.course.last_seen_at) } else { from };
        self.advance(from);
        self.note_stall(from, until, Some(cause.into()));
        self.course.last_seen_at = self.course.last_seen_at.max(until);
        self.idle_since = self.idle_since.map(|_| until);
    }

    pub fn handle_suspect(&mut self, peer: SocketAddr, verdict: &str) {
        let suspects = &mut self.course.suspects;
        if suspects.len() < MOST_SUSPECTS && !suspects.iter().any(|it| (it.0, &*it.1) == (peer, verdict)) {
            suspects.push((peer, verdict.into()));
        }
    }

    pub fn handle_fetch(&mut self, bytes: u64) {
        let it = self.course.received;
        self.fetched_bytes.get_or_insert(it.domain + it.fleet + it.storage + bytes);
    }

    /// A part that goes on may have been the first to see our bytes. It needs its count for its own.
    pub fn take_own_bytes_from(&mut self, other: &mut Self, total_bytes: u64) {
        let (ours, theirs) = (&mut self.course.received, &mut other.course.received);
        let due = self.fetched_bytes.unwrap_or(0).min(total_bytes);
        let mut lacking = due.saturating_sub(ours.domain + ours.fleet + ours.storage);
        let pairs = [
            (&mut ours.domain, &mut theirs.domain),
            (&mut ours.fleet, &mut theirs.fleet),
            (&mut ours.storage, &mut theirs.storage),
        ];
        for ((ours, theirs), by_others) in pairs.into_iter().zip(&mut other.counted_by_others) {
            let moved = lacking.min(*theirs);
            (*ours, *theirs, *by_others, lacking) =
                (*ours + moved, *theirs - moved, *by_others + moved, lacking - moved);
        }
    }

    /// Another part of the version goes on, and will count what the relay has yet to.
    pub fn leave_the_rest_to_another(&mut self) {
        self.fetched_bytes = None;
    }

    pub fn handle_whole(&mut self, now: f64, total_bytes: u64) {
        let whole =
            Progress { stage: Stage::Fetching, held_bytes: total_bytes, total_bytes, ..Progress::default() };
        self.handle_progress(now, &whole);
        let Course { received, last_byte_at, failure, .. } = &mut self.course;
        // The last chunks can be in the tier before the relay has counted them. They go to the main source.
        let own = [&mut received.domain, &mut received.fleet, &mut received.storage];
        let counted = [0, 1, 2].map(|at| *own[at] + self.counted_by_others[at]);
        let main = (0..3).rev().max_by_key(|&at| counted[at]).unwrap_or(0);
        *own[main] += self.fetched_bytes.unwrap_or(0).min(total_bytes).saturating_sub(counted.iter().sum());
        received.tier = total_bytes.saturating_sub(received.domain + received.fleet + received.storage);
        (*last_byte_at, *failure) = (Some(now), None);
    }

    pub fn handle_failure(&mut self, now: f64, cause: &str) {
        self.advance(now);
        self.course.failure = Some(brief(cause));
    }

    pub fn advance(&mut self, now: f64) {
        let passed = (now - self.course.last_seen_at).max(0.0);
        match self.stage {
            Stage::Manifest => self.course.manifest_seconds += passed,
            Stage::Queued => self.course.queued_seconds += passed,
            _ => {}
        }
        self.course.last_seen_at = self.course.last_seen_at.max(now);
    }

    /// It may be told again as it grows.
    fn note_stall(&mut self, at: f64, until: f64, cause: Option<String>) {
        let (stalls, seconds) = (&mut self.course.stalls, until - at);
        if seconds >= LEAST_STALL_SECONDS {
            let earlier_cause = stalls.extract_if(.., |it| it.at == at).find_map(|it| it.cause);
            stalls.push(Stall { at, seconds, cause: cause.or(earlier_cause) });
            stalls.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
            stalls.truncate(MOST_STALLS);
        }
    }
}

pub fn brief(text: &str) -> String {
    text.chars().take(MOST_CHARS).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn progress(stage: Stage, held_bytes: u64, waiting_for: Option<&str>) -> Progress {
        Progress {
            stage,
            held_bytes,
            total_bytes: 100,
            bytes_per_second: 0,
            waiting_for: waiting_for.map(Into::into),
        }
    }

    #[test]
    fn each_second_is_charged_to_one_cause() {
        let mut it = Tracker::default();
        it.handle_progress(1.0, &progress(Stage::Queued, 0, Some("room")));
        it.handle_absence(2.0, 5.0, "paused");
        it.handle_progress(6.0, &progress(Stage::Fetching, 10, None));
        it.handle_progress(6.5, &progress(Stage::Fetching, 20, None));
        it.handle_progress(8.0, &progress(Stage::Fetching, 20, Some("storage")));
        it.handle_progress(8.5, &progress(Stage::Fetching, 20, None));
        it.handle_whole(9.0, 100);
        let Course { manifest_seconds, queued_seconds, first_byte_at, last_byte_at, stalls, .. } = it.course;
        assert_eq!(
            (manifest_seconds, queued_seconds, first_byte_at, last_byte_at),
            (1.0, 2.0, Some(6.5), Some(9.0))
        );
        let stall = |at, seconds, cause: &str| Stall { at, seconds, cause: Some(cause.into()) };
        assert_eq!(stalls, [stall(2.0, 3.0, "paused"), stall(6.5, 2.0, "waited for storage")]);
    }

    #[test]
    fn a_last_chunk_that_was_not_counted_is_not_taken_for_the_nodes_own() {
        let mut it = Tracker::default();
        it.handle_fetch(90);
        (it.course.received.fleet, it.course.received.storage) = (70, 19);
        it.handle_whole(1.0, 100);
        assert_eq!((it.course.received.tier, it.course.received.fleet), (10, 71));
    }

    #[test]
    fn a_part_takes_its_bytes_from_one_that_saw_them_first() {
        let [mut first, mut last] = [Tracker::default(), Tracker::default()];
        first.handle_fetch(40);
        last.handle_fetch(50);
        last.course.received.storage = 50;
        first.take_own_bytes_from(&mut last, 40);
        last.handle_whole(1.0, 50);
        assert_eq!((first.course.received.storage, last.course.received.storage), (40, 10));
    }

    #[test]
    fn many_short_stalls_do_not_hide_a_long_one() {
        let mut it = Tracker::default();
        for turn in 0..100 {
            let from = f64::from(turn) * 100.0;
            it.handle_absence(from, from + if turn == 50 { 60.0 } else { 2.0 }, "paused");
        }
        assert_eq!((it.course.stalls.len(), it.course.stalls[0].seconds), (MOST_STALLS, 60.0));
    }
}
