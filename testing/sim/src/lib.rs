//! Runs the shipped [`chainload_chain::Node`]s and the cache's [`chainload_cache::decisions`] on a virtual
//! clock and a model of a fleet.
//!
//! A [`Scenario`] is written by hand or drawn from a seed, and [`run`] plays it while checking the
//! promises. The same scenario always plays the same way.

mod agenda;
mod bucket;
mod calm;
mod crowded;
mod delayed;
mod draw;
mod family;
mod link;
mod lopsided;
mod network;
mod parts;
mod past;
mod promises;
mod region;
mod registry;
mod report;
mod room;
mod scenario;
mod sites;
mod tmpfs;
mod uneven;
mod views;
mod world;

pub use bucket::Bucket;
pub use chainload_chain::Time;
pub use draw::draw;
pub use family::Family;
pub use parts::Split;
pub use past::Past;
pub use report::{Landing, Report, Traffic, Violation, Wait};
pub use scenario::{Cut, Fault, Fleet, Memory, Model, Reader, Scenario, Step, When, Who};
pub use sites::Sites;
pub use world::run;

/// Hosts are numbered rack by rack, from 0.
pub type HostId = usize;

/// An index into [`Scenario::models`].
pub type ModelId = usize;

pub const fn ms(count: u64) -> Time {
    Time::from_millis(count)
}
