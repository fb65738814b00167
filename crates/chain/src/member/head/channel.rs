//! One way to storage, and what its reads have shown.

use std::ops::Range;

use chainload_model::{ChunkId, ChunkSet};

use super::depth::Depth;
use crate::{
    Action, Source, Time,
    health::Backoff,
    talk::Lines,
    transfer::{Needs, Window},
};

/// Our own link to storage, or a lender's.
#[derive(Default)]
pub struct Channel {
    pub window: Window,
    /// Adds to the window, which suits only a source that answers promptly and evenly.
    pub depth: Depth,
    /// In flight behind the first of their runs. Only that one shows the store's delay, so the depth knows no other.
    pub following: ChunkSet,
    pub backoff: Backoff,
    /// A lender whose read we took back is not asked again in this load, unless our own storage fails us.
    pub was_overdue: bool,
    /// See [`Plan::lender_peaks`](crate::talk::Plan::lender_peaks). We are told only of lenders in our domain.
    pub peak: u64,
    pub is_loading: bool,
    /// See [`Plan::outpaced`](crate::talk::Plan::outpaced).
    pub is_outpaced: bool,
}

impl Channel {
    pub fn fetch_run(&mut self, run: Range<ChunkId>, source: Source, needs: &mut Needs, lines: &mut Lines) {
        let len = needs.begin(run.start, &mut self.window, lines.now);
        self.depth.start(run.start, len, lines.now);
        for chunk in run.clone().skip(1) {
            needs.begin(chunk, &mut self.window, lines.now);
            self.following.insert(chunk);
        }
        lines.act(if run.len() > 1 { Action::Read(run) } else { Action::Fetch(source, run.start) });
    }

    /// What a lender usually takes over a chunk, as far as anyone knows. One that is not known to be quick may just be slow.
    pub fn usual(&self) -> Option<Time> {
        // A lent chunk crosses its link twice.
        let by_peak = self.window.bytes() / self.window.len() as f64 * 2.0 / self.peak as f64;
        self.window.fastest().or(Time::try_from_secs_f64(by_peak).ok()).filter(|_| !self.is_loading)
    }
}
