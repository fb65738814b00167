//! Telling a slow link from a failed one, and a late peer from a dead one.

mod backoff;
mod card;
mod crawl;
mod crowd;
mod first_byte;
mod inflow;
mod liveness;
mod meter;
mod probe;
mod shortfall;
mod speed;
mod stall_detector;
mod states;
mod traffic;
mod verdict;

pub use backoff::Backoff;
pub use crawl::{Complaints, Crawl, Queue};
pub use first_byte::LATE;
pub use liveness::Liveness;
pub use meter::{Meter, Way};
pub use probe::{OUTRUN, Probe};
pub use shortfall::Shortfall;
pub use speed::{Rate, Speed};
pub use stall_detector::{StallDetector, Stops};
pub use states::{FALLEN, Health, SLOW, TRICKLE, Trouble};
pub use traffic::{BUFFER_BYTES, PeakRates, Sample, Traffic};
pub use verdict::{Grade, OutlierDetector};
