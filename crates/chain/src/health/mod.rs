//! Telling a slow link from a failed one, and a late peer from a dead one.

mod backoff;
mod liveness;
mod meter;
mod shortfall;
mod speed;
mod verdict;
mod watchdog;

pub use backoff::Backoff;
pub use liveness::Liveness;
pub use meter::{Meter, Record, Traffic};
pub use shortfall::Shortfall;
pub use speed::{Rate, Speed};
pub use verdict::{FALLEN, Grade, Health, Jury, SLOW};
pub use watchdog::Watchdog;
