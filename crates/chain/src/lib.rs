//! Who fetches which chunk from whom, as state machines without I/O.
//!
//! A [`Node`] is one agent's part in one version. Give it [`Event`]s and the time, and carry out
//! its [`Action`]s. It sees chunk numbers only: the bytes travel around it, and are checked there,
//! so no plan, however stale or wrong, can give a reader a wrong byte. All its state is soft.
//!
//! An agent also has one [`Index`], which tells its nodes who else has anything to do with their versions, and shares storage among them.

pub mod council;
mod directory;
mod event;
mod health;
mod index;
mod lanes;
mod mates;
mod member;
mod node;
mod part;
mod plan;
mod proof;
mod source;
mod status;
mod talk;
mod timing;
mod transfer;

pub use chainload_schedule::{Budget, Demand, Readers};
pub use directory::{Directory, Level};
pub use event::{Action, Config, Event, Failure, Inventory, Note, Outcome, Reason, Request};
pub use health::{Health, Meter, PeakRates, Sample, Traffic, Trouble, Way};
pub use index::Index;
pub use mates::Mates;
pub use node::Node;
pub use part::Part;
pub use proof::{Cause, Proof, is_long_overdue};
pub use source::{Source, Want};
pub use status::{Status, UpstreamStatus};
pub use talk::{Command, ConnId, FollowerState, Message, Report, Roll, Standing, Ticket};
pub use transfer::WINDOW_SLACK;

/// Where an agent listens, which is also its identity in a plan.
pub type Addr = std::net::SocketAddr;

/// Time since some moment of the caller's choosing.
pub type Time = std::time::Duration;

/// A number as good as random, and the same in every build.
fn lot(addr: Addr, salt: u64) -> u64 {
    let ip = match addr.ip() {
        std::net::IpAddr::V4(ip) => u64::from(ip.to_bits()),
        std::net::IpAddr::V6(ip) => ip.to_bits() as u64 ^ (ip.to_bits() >> 64) as u64,
    };
    let mix = |hash: u64, word: u64| {
        let product = u128::from(hash ^ word) * 0x9E37_79B9_7F4A_7C15;
        product as u64 ^ (product >> 64) as u64
    };
    [ip, addr.port().into(), salt].into_iter().fold(1, mix)
}

const fn ms(count: u64) -> Time {
    Time::from_millis(count)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_lot_never_changes() {
        assert_eq!(super::lot(([10, 0, 0, 1], 7400).into(), 0), 1_175_783_550_171_367_400);
    }
}
