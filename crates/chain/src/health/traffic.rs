//! What the meter tells a node of its link.

use serde::{Deserialize, Serialize};

use super::Queue;
use crate::{Addr, Time, timing::STALL};

/// The most bytes a second that an agent has seen sustained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeakRates {
    pub link: u64,
    /// From outside its domain.
    pub uplink: u64,
    /// From one upstream, over the moments in which it had something to send. A shaper can flatter this.
    pub burst: u64,
}

/// A reading of the [`Meter`], in bytes a second and for all versions together.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// How fast the link is working, in the quicker direction.
    pub speed: f64,
    /// What it could send.
    pub capacity: f64,
    /// The most that its operator lets it send.
    pub send_cap: Option<f64>,
    pub receiving: f64,
    pub sending: f64,
    /// It may still be busy with chunks that peers have asked for, unless it trickles.
    pub may_be_sending: bool,
    /// The peer that has lately asked for chunks, if only one has.
    pub sole_taker: Option<Addr>,
    /// The part of `sending` that each peer takes of the reader's own version.
    pub served: Vec<(Addr, f64)>,
    /// Bytes asked for and not yet received.
    pub in_flight: u64,
    /// The bytes of the reads that we are making for others, and for how long nothing else has been coming.
    pub lending: Option<(u64, Time)>,
    /// Bytes that have ever arrived.
    pub arrived: u64,
    /// Those that have ever come from storage, with what we read for others. Whoever reads the meter adds them.
    pub read_bytes: u64,
    /// No reader on this node waits for the version. That too is added.
    pub is_prefetch: bool,
    /// What has arrived in the last second or so, if something was on its way all that time.
    pub inflow: Option<f64>,
    /// The same, if it came evenly. Only that can show that a link has fallen.
    pub steady_inflow: Option<f64>,
    /// It has lately come in bursts, as it does from afar. A long round trip then need not be a queue.
    pub has_paused: bool,
    /// How long even a fetch with none before it waits for its first byte, if that is long and our link has room.
    pub foreign_delay: Time,
    /// It trickles, and to let what is in flight land would show whether there is such a delay.
    pub should_rest: bool,
    /// How far back those rates look.
    pub memory: Time,
    pub peaks: PeakRates,
    /// The agent has lately spent much of its time queueing for a core.
    pub is_short_of_cpu: bool,
    pub has_many_versions: bool,
    /// It has lately paused or been jammed, though it had CPU to spare.
    pub is_unwell: bool,
    /// It works at a sliver of its peak rate, and no cap or disk explains that.
    pub is_trickling: bool,
    /// It has work in one direction or the other, and is getting a sliver of its peak rate through.
    pub is_choked: bool,
    /// It has lately been choked, with its own queue holding up messages.
    pub is_jammed: bool,
    /// And the reader's own load has seen that. Only a [`Node`](crate::Node) can tell.
    pub has_seen_jam: bool,
    /// That load has proof that it has fallen.
    pub has_fallen: bool,
    /// Peers that are quiet about the reader's version, and how long ago they were heard about another.
    pub heard: Vec<(Addr, Time)>,
    /// What the index's lines show.
    pub samples: Vec<Sample>,
    /// How much longer the agent stands aside after a pause.
    pub aside_for: Time,
}

/// What the buffer of a slow link is taken to hold.
pub const BUFFER_BYTES: f64 = (512 << 10) as f64;

impl Traffic {
    /// How long a message to us may wait behind the chunks that are coming.
    pub(crate) fn backlog(&self) -> Time {
        let seconds = |rate| Time::try_from_secs_f64((self.in_flight as f64).min(BUFFER_BYTES) / rate).ok();
        self.inflow.and_then(seconds).unwrap_or_default()
    }

    /// Whether bytes are coming, and the rest would take seconds at the best rate that we have seen.
    pub(crate) fn is_overbooked(&self) -> bool {
        let most = |rate: f64| rate.max(self.peaks.link as f64) * STALL.as_secs_f64();
        self.inflow.is_some_and(|rate| rate > 0.0 && self.in_flight as f64 > most(rate))
    }

    pub fn served_to(&self, peer: Addr) -> f64 {
        self.served.iter().find(|(to, _)| *to == peer).map_or(0.0, |&(_, rate)| rate)
    }
}

/// What one line shows. A node has lines only to those who share its version, so it also goes by the index's.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub(crate) peer: Option<Addr>,
    pub(crate) is_near: bool,
    pub(crate) was_pinged: bool,
    pub(crate) delay: Time,
    pub(crate) queue: Queue,
    pub(crate) silence: Time,
    pub(crate) round_trip: Option<Time>,
}
