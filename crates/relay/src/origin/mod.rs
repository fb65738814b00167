//! Where chunks come from when no peer holds them: storage, a lender's link to it, or this node's disk.

#[path = "../../../origin/src/crew.rs"]
mod crew;
#[path = "../../../origin/src/lending/elsewhere.rs"]
mod elsewhere;
#[path = "../../../origin/src/lending/lender.rs"]
pub mod lending;
#[path = "../../../origin/src/lending/manifests.rs"]
pub mod lent_manifests;
#[path = "../session/lent_names.rs"]
pub mod names;
#[path = "../../../origin/src/pack.rs"]
pub mod pack;
#[path = "../../../origin/src/lending/precheck.rs"]
pub mod precheck;
#[path = "../../../origin/src/recheck.rs"]
pub mod recheck;
#[path = "../session/restorer.rs"]
pub mod restorer;
#[path = "../../../origin/src/retired.rs"]
pub mod retired;
#[path = "../../../origin/src/reads.rs"]
pub mod storage;
#[path = "../../../origin/src/verified_names.rs"]
pub mod verified_names;
#[path = "../../../origin/src/whereabouts.rs"]
mod whereabouts;
