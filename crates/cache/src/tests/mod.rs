//! The cache against real files. `crates/cli/tests` does the same through real agents and readers.

mod admission;
mod calls;
mod coded;
pub(crate) mod crashes;
mod credit;
mod descriptors;
mod disk;
mod disk_prefetch;
mod early;
mod flags;
mod last_look;
mod leases;
mod locks;
mod measuring;
mod mishaps;
mod passing;
mod places;
mod properties;
mod race;
mod review;
mod rig;
mod rot;
mod scribbles;
mod tampering;
mod tiers;
mod together;
mod unfinished;
