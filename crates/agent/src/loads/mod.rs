//! Bringing versions into this node's tiers, for readers and for rollouts.
//!
//! A [`Load`] is one wish for a version. The loads of one version share their work through the [`Loader`].

mod descriptors;
pub mod early;
mod link_rates;
mod load;
mod loader;
mod mend;
pub mod metrics;
mod reader;
mod rebuild;
mod retries;
mod rivals;
mod shared;
mod slow_disk;
mod table;
mod unmounted;

pub use link_rates::LinkRates;
pub use load::Load;
pub use loader::Loader;
pub use mend::mend_leased;
pub use reader::{Offered, Reader};
pub use rebuild::Linger;
pub use slow_disk::SlowDisk;
pub use table::{LoadState, LoadTable};
