//! The absolute times that several rules share. Every other threshold follows from measured rates and round trips.

use crate::{Time, ms};

/// Several round trips on a busy network, and less than TCP's first retry of a lost SYN. A peer that takes longer
/// is gone around, which costs a reconnection if it was only late.
pub const ANSWER: Time = ms(700);
/// Allows for a few lost packets in a row.
pub const DEAD: Time = ms(2000);
/// A busy domain has replaced a planner that hung up by then. The whole domain may have gone, so the wait is no longer.
pub const SUCCESSION: Time = ms(2000);
/// Distance and other people's queues explain round trips of two seconds, and this leaves a margin for jitter.
pub const FARTHEST: Time = ms(2500);
/// Promise 5 calls this much silence a failure. Nothing shorter lets a domain read a chunk again, but a kernel's word.
pub const PROOF: Time = ms(5000);
/// How long a large fleet waits for its planner to answer a call. Thousands come at once, and any other would be as late.
/// One that is frozen has left the registry by then.
pub const BUSY: Time = ms(10_000);
/// A fetch that gets no byte for this long has failed.
pub const STALL: Time = ms(3000);
/// No chunk for two stalls in a row, and the plan is no use to us.
pub const STUCK: Time = ms(6000);
/// How long a node stays relieved of a duty that it failed in: long enough for real work to get done without it.
pub const PENALTY: Time = ms(20_000);
/// How often a follower reports, and so the quickest that a planner learns anything.
pub const BEAT: Time = ms(250);
/// How often a connection with nothing to say shows that it is alive.
pub const IDLE_BEAT: Time = ms(1000);
/// No read of storage is late before this. A bucket answers 99 in 100 in half the time.
pub const LATE_READ: Time = ms(500);
/// The first rest after a failure. It doubles with each.
pub const RETRY: Time = ms(100);
/// Beyond this round trip, windows and not links set the pace.
pub const FAR: Time = ms(180);
/// A round trip that has grown by this much has met a queue. Jitter adds less to a short path.
pub const QUEUE: Time = ms(100);
/// An agent that has read nothing for us in this long cannot help. A hopeless load still fails within a minute.
pub const INQUIRY: Time = ms(30_000);
/// Only timers wait for a tick; chunks move on events.
pub const TICK: Time = ms(50);
