//! Conversations between nodes: what they say, the lines they say it on, and finding a planner.

mod annex;
mod ballast;
mod bounds;
mod election;
mod follower;
mod lines;
mod message;
mod proxy;
mod roll;
mod sizes;

pub use ballast::Ballast;
pub use bounds::{MAX_ADDRS, MAX_FEW};
pub use follower::Follower;
pub use lines::{Hearing, LATE_CALL, Lines, OneWay, Role};
pub use message::{
    AtMost, Blame, Command, ConnId, Exit, Feed, FollowerState, Lack, LinkStats, Message, Offer, Permit, Plan,
    ReadRate, Report, Route, Standing, Way,
};
pub use proxy::Proxy;
pub use roll::{Answer, Coverage, Key, Listing, Reply, Roll, Ticket};
pub use sizes::Sizes;
