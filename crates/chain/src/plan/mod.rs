//! Planners order followers into chains and grant storage reads. They hold nothing that a
//! successor cannot rebuild from a roll call, and chains keep running while there is none.

mod domain;
mod fleet;
mod grants;
mod roster;
mod summary;
mod topology;

pub use domain::DomainPlanner;
pub use fleet::{FleetPlanner, NAME_CALLS};
pub use roster::{Census, Lapse, Roster, Verdict};
pub use topology::ring::MESH_WIDTH;
