//! Who fetches which chunk from whom, as state machines without I/O.
//!
//! A [`Node`] is one agent's part in one version. Give it [`Event`]s and the time, and carry out
//! its [`Action`]s. It sees chunk numbers only: the bytes travel around it, and are checked there,
//! so no plan, however stale or wrong, can give a reader a wrong byte. All its state is soft.

mod event;
mod health;
mod lanes;
mod member;
mod node;
mod plan;
mod status;
mod talk;
mod timing;
mod transfer;

pub use event::{Action, Budget, Config, Directory, Event, Failure, Note, Outcome, Source, Stock, Want};
pub use health::{Health, Meter, Record, Traffic};
pub use node::Node;
pub use status::{Status, UpstreamStatus};
pub use talk::{ConnId, Level, Message, Order, Report, Standing};
pub use transfer::{Trouble, WINDOW_SLACK};

/// Where an agent listens, which is also its identity in a plan.
pub type Addr = std::net::SocketAddr;

/// Time since some moment of the caller's choosing.
pub type Time = std::time::Duration;

const fn ms(count: u64) -> Time {
    Time::from_millis(count)
}
