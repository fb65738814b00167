//! Connections between agents.
//!
//! A [`Connection`] exists only once both ends have shown that they speak the same protocol and belong to
//! the same cluster. Nothing here outlives the process. `docs/concepts/security.md` has the threat model.

mod cards;
mod connection;
mod crowd;
mod dialer;
mod error;
pub mod frame;
mod halves;
mod handshake;
mod listener;
mod pass;
mod records;
pub mod reserve;
mod route;
mod security;
mod throttle;
mod throwaway;
mod tls;
mod tls_feed;
mod version;

pub use cards::{Card, Cards, Endpoint, MAX_CARDS, Pair};
pub use connection::{Connection, Detached, Unsealed};
pub use crowd::Crowd;
pub use dialer::Dialer;
pub use error::{SecurityError, WireError};
pub use halves::{ReadHalf, WriteHalf};
pub use listener::Listener;
pub use records::{OffTheWire, Room, Sealed};
pub use route::Advertised;
pub use security::{Secret, Security};
pub use throttle::Throttle;
pub use tls::TlsFiles;
pub use version::PROTOCOL_VERSION;
