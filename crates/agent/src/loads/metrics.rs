//! How readers' loads have ended, and how long they waited.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use chainload_client::{Refusal, RefusalKind};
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
    /// One for each reader that waits to hear what its tag stands for.
    awaited_tags: Mutex<Vec<Weak<str>>>,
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
            awaited_tags: Mutex::default(),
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

    /// A reader's load begins with the lookup of its tag or short digest, and may wait or end there. Others give no name.
    pub async fn watch_lookup<T>(
        &self,
        name: Option<&str>,
        lookup: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let Some(name) = name else { return lookup.await };
        // A URL may hold a login, and anyone may scrape.
        let name = Arc::from(name.chars().take_while(|it| *it != ':').take(128).collect::<String>());
        self.awaited_tags.lock().retain(|it| it.strong_count() > 0);
        self.awaited_tags.lock().push(Arc::downgrade(&name));
        lookup.await.inspect_err(|refusal| {
            if refusal.kind != RefusalKind::Unavailable {
                self.refused();
            }
        })
    }

    /// How many readers wait for a lookup, by the model's name.
    pub fn lookups(&self) -> BTreeMap<Arc<str>, u64> {
        let mut readers = BTreeMap::new();
        for name in self.awaited_tags.lock().iter().filter_map(Weak::upgrade) {
            *readers.entry(name).or_default() += 1;
        }
        readers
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
