//! Moving chunks between peers. Upstreams offer chunks and downstreams ask for them, so each chunk moves once however
//! many links there are, and going around a node is only a matter of asking someone else.

mod bypass;
mod downloader;
mod drain;
mod needs;
mod overdue;
mod picker;
mod spare;
mod trial;
mod unanswered;
mod uploader;
mod upstream;
mod urgency;
mod window;

pub use downloader::Downloader;
pub use needs::Needs;
pub use overdue::QUICKER;
pub use spare::Allowance;
pub use uploader::Uploader;
pub use upstream::{Fetches, Upstream};
pub use urgency::FAR_BEHIND;
pub use window::{Contest, SLACK as WINDOW_SLACK, Window};
