//! How readers' loads have ended, and how long they waited.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::{
    counter::Counter,
    family::Family,
    histogram::{Histogram, exponential_buckets},
};

/// Several scrapes, so that none is missed.
const LONGEST_WAIT_MEMORY: Duration = Duration::from_secs(300);

pub struct LoadMetrics {
    pub outcomes: Family<[(&'static str, &'static str); 1], Counter>,
    pub wait_seconds: Histogram,
    pub since: Instant,
    /// With when it ended. The histogram's buckets cannot tell 85 s from 160.
    longest_wait: Mutex<Option<(Duration, Instant)>>,
}

impl Default for LoadMetrics {
    fn default() -> Self {
        // `increase` sees nothing in a counter's first sample.
        let outcomes = Family::default();
        for outcome in ["served", "refused", "withdrawn"] {
            drop(outcomes.get_or_create(&[("outcome", outcome)]));
        }
        Self {
            outcomes,
            // From 10 ms for a warm load to 22 minutes.
            wait_seconds: Histogram::new(exponential_buckets(0.01, 2.0, 18)),
            since: Instant::now(),
            longest_wait: Mutex::default(),
        }
    }
}

impl LoadMetrics {
    pub fn served(&self, seconds: f64) {
        self.count("served");
        self.wait_seconds.observe(seconds);
    }

    /// A reader has all of its version, which under `--early` is long after it was served.
    pub fn completed(&self, wait: Duration) {
        if wait >= self.longest_wait() {
            *self.longest_wait.lock() = Some((wait, Instant::now()));
        }
    }

    pub fn longest_wait(&self) -> Duration {
        let recent = self.longest_wait.lock().filter(|(_, ended)| ended.elapsed() < LONGEST_WAIT_MEMORY);
        recent.map_or(Duration::ZERO, |(wait, _)| wait)
    }

    pub fn refused(&self) {
        self.count("refused");
    }

    pub fn withdrawn(&self) {
        self.count("withdrawn");
    }

    fn count(&self, outcome: &'static str) {
        self.outcomes.get_or_create(&[("outcome", outcome)]).inc();
    }
}
