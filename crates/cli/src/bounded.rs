//! For what `run` does on the user's own mounts, any of which may hang.

use std::{sync::mpsc, time::Duration};

/// `None` if `work` takes longer, and is left to go on by itself.
pub fn within<T: Send + 'static>(
    limit: Option<Duration>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let Some(limit) = limit else { return Some(work()) };
    let (tell, outcome) = mpsc::channel();
    crate::signals::spawn_deaf(move || tell.send(work())).ok()?;
    outcome.recv_timeout(limit).ok()
}
