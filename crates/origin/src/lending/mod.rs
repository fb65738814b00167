//! An idle agent lends its link to storage: it reads a chunk, verifies it, passes it on and forgets
//! it. It needs no room in any tier, and nothing from the borrower's view of storage. An errand names only a version
//! and a chunk's number, so it can reach nothing that was not published.

pub mod borrower;
mod elsewhere;
mod errand;
mod host;
mod lender;
mod manifests;
pub(crate) mod precheck;
mod sole_version;
pub(crate) mod stalled;

pub use errand::Reply;
pub use host::Host;
pub use lender::Lender;
