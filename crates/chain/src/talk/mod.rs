//! Conversations between nodes: what they say, the lines they say it on, and finding a planner.

mod election;
mod follower;
mod lines;
mod message;

pub use follower::Follower;
pub use lines::{ConnId, Lines, Role};
pub use message::{
    Blame, Command, Exit, Feed, FollowerState, Lack, Level, LinkStats, Message, Offer, Permit, Plan, Report,
    Route,
};

use crate::{
    Time,
    timing::{ANSWER, PENALTY},
};

/// When to call again on one who has been absent this long. A frozen node wakes to every call at once.
pub fn retry_after(absence: Time) -> Time {
    (absence / 16).clamp(ANSWER * 2, PENALTY / 2)
}
