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
    Exit, Feed, Gauge, Lack, Level, Message, Order, Permit, Plan, Progress, Report, Route, Speed, Standing,
    TRICKLE,
};
