//! Planners order followers into chains and grant storage reads. They hold nothing that a
//! successor cannot rebuild from a roll call, and chains keep running while there is none.

mod border;
mod domain;
mod entry;
mod fleet;
mod herald;
mod inquiry;
mod layout;
mod ledger;
mod permits;
mod ring;
mod roll_call;
mod roster;
mod sites;
mod summary;
mod verdicts;

pub use domain::DomainPlanner;
pub use fleet::FleetPlanner;
pub use ring::MESH_WIDTH;
