//! What we tell the API server: events on pods, and this node's labels. No volume ever waits for it.

mod api;
mod events;
mod labels;
mod readiness;

pub use api::Api;
pub use events::{Events, PodEvents, Reason};
pub use labels::Labeller;
