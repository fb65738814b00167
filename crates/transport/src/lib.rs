//! Connections to other agents, and the chunks that cross them. Nothing here knows who should fetch what.
//!
//! A load sees only [`Transport`]: fetch this chunk into this slot. [`Tcp`] provides that, and serves its other end.
//! On a node with several cards, `links` spreads the chunks over them.
//! Everything else between agents begins with a [`Caller`], or shares one of its [`trunk`]s.

pub mod allowance;
pub mod backlog;
mod call;
mod codings;
pub mod debts;
mod job;
mod links;
mod mismatches;
pub mod protocol;
mod serving;
mod tcp;
mod transport;
pub mod trunk;

pub use call::{Caller, Sign};
pub use codings::Codings;
pub use job::{Job, Report};
pub use serving::Serving;
pub use tcp::{Pipe, Tcp};
pub use transport::Transport;
