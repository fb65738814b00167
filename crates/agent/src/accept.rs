//! Taking connections, only so many at once.

use std::{io, sync::Arc, time::Duration};

use tokio::sync::Semaphore;

/// Out of descriptors, accepting again at once would spin.
pub const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Answers each connection in a task of its own. Those over the limit wait in the kernel's backlog.
pub async fn at_most<C, A, F>(limit: usize, accept: impl Fn() -> A, answer: impl Fn(C) -> F)
where
    A: Future<Output = io::Result<C>>,
    F: Future<Output = ()> + Send + 'static,
{
    let places = Arc::new(Semaphore::new(limit));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok(connection) = accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let answering = answer(connection);
        tokio::spawn(async move {
            answering.await;
            drop(place);
        });
    }
}
