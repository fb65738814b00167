//! Conversations between nodes: what they say, the lines they say it on, and finding a planner.

mod echo;
mod election;
mod follower;
mod lines;
mod message;

pub use echo::Echo;
pub use follower::Follower;
pub use lines::{ConnId, Lines, Role};
pub use message::{
    Blame, Exit, Feed, Gauge, Lack, Level, Message, Order, Permit, Plan, Progress, Report, Route, Speed,
    Standing, TRICKLE,
};

use crate::{Time, ms};

/// When to call again on one who has been absent this long. A frozen node wakes to every call at once.
pub fn retry_after(absence: Time) -> Time {
    (absence / 16).clamp(ms(1500), ms(10_000))
}
