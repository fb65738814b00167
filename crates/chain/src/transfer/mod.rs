//! Moving chunks between peers. Upstreams offer chunks and downstreams ask for them, so each chunk moves once however
//! many links there are, and going around a node is only a matter of asking someone else.

mod bypass;
mod drain;
mod intake;
mod needs;
mod order;
mod outlet;
mod overdue;
mod spare;
mod trial;
mod upstream;
mod urgency;
mod window;

pub use intake::Intake;
pub use needs::Needs;
pub use outlet::Outlet;
pub use spare::Allowance;
pub use upstream::Trouble;
pub use window::{SLACK as WINDOW_SLACK, Window};
