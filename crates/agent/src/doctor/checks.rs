//! What all checks need: a limit on their time, and a way to show sizes.

use std::time::Duration;

use bytesize::ByteSize;
use tokio::{sync::oneshot, time::timeout};

/// For each thing that may hang: a disk, storage, etcd or a peer.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(8);

/// On a thread that nothing else needs. `None` if the work hangs.
pub async fn apart<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (done, outcome) = oneshot::channel();
    std::thread::Builder::new().name("doctor".into()).spawn(move || _ = done.send(work())).ok()?;
    timeout(CHECK_TIMEOUT, outcome).await.ok()?.ok()
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
