//! Conversations between nodes: what they say, the lines they say it on, and finding a planner.

mod election;
mod follower;
mod lines;
mod message;

pub use follower::Follower;
pub use lines::{ConnId, Lines, Role};
pub use message::{
    Blame, Command, Exit, Feed, FollowerState, Lack, Level, LinkStats, Message, Offer, Permit, Plan, Report,
    Route, Standing,
};
