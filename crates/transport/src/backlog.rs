//! The bounds on control messages that wait, whether their line has its own connection or shares a trunk.

use std::{sync::Arc, time::Duration};

/// Messages that the session has yet to hear, or the socket to take. With this many we stop reading, and
/// look again after a pause. That allows a peer 200,000 a second, where a whole load takes thousands.
pub const MAX_BACKLOG: usize = 1024;
pub const PAUSE: Duration = Duration::from_millis(5);
/// What a queued message takes besides its own bytes.
pub const OVERHEAD_BYTES: usize = 128;

/// Each queued message of a control connection has a clone, so its count is the backlog.
pub type Backlog = Arc<()>;
