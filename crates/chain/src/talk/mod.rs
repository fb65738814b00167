//! Conversations between nodes: what they say, the lines they say it on, and finding a planner.

mod bounds;
mod election;
mod follower;
mod lines;
mod message;

pub use bounds::{MAX_ADDRS, MAX_FEW};
pub use follower::Follower;
pub use lines::{ConnId, Hearing, Lines, Role};
pub use message::{
    Blame, Command, Exit, Feed, FollowerState, Lack, Level, LinkStats, Message, Offer, Permit, Plan, Report,
    Route, Standing,
};
