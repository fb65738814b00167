//! Getting the manifest from wherever the planner says. It is not a chunk: when peers are slow to
//! supply it, storage may be asked without a permit.

use crate::{Action, Source, Time, ms, talk::Lines, timing::IDLE_BEAT};

/// Doubles each time it runs out, so that a fetch that is merely slow gets to finish.
const PATIENCE: Time = ms(5000);

#[derive(Default)]
pub struct ManifestFetcher {
    /// Where it is being fetched from.
    source: Option<Source>,
    /// When to ask storage unbidden.
    fallback: Time,
    /// The same, however often the planner sends us to another peer.
    deadline: Time,
    fallbacks: u32,
    failures: u32,
}

impl ManifestFetcher {
    pub fn new(now: Time) -> Self {
        Self { fallback: now + PATIENCE, deadline: now + PATIENCE * 2, ..Self::default() }
    }

    pub fn fetch(&mut self, source: Source, lines: &mut Lines) {
        if self.source.replace(source) != Some(source) {
            let patience = PATIENCE * (1 << self.fallbacks.min(4));
            self.fallback = lines.now + patience;
            if source == Source::Storage {
                self.deadline = lines.now + patience * 2;
            }
            lines.act(Action::FetchManifest(source));
        }
    }

    /// Of our own storage.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn handle_failed(&mut self, is_permanent: bool, now: Time) {
        self.failures += u32::from(self.source.take() == Some(Source::Storage));
        self.fallback = now + if is_permanent { PATIENCE } else { IDLE_BEAT };
    }

    pub fn tick(&mut self, lines: &mut Lines) {
        if self.fallback.min(self.deadline) <= lines.now && self.source != Some(Source::Storage) {
            self.fallbacks += u32::from(self.source.is_some());
            self.fetch(Source::Storage, lines);
        }
    }
}
