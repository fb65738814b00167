use std::future::Future;

/// Runs `work` on a thread and runtime of its own, which end with it. If the system has no thread
/// to spare, the work is dropped, which its peer sees as a broken connection.
pub fn spawn<F: Future>(name: &str, work: impl FnOnce() -> F + Send + 'static) {
    let run = move || {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(4).build();
        runtime.map(|runtime| _ = runtime.block_on(work()))
    };
    if let Err(error) = std::thread::Builder::new().name(name.to_owned()).spawn(run) {
        tracing::warn!("cannot start a thread to {name}: {error}");
    }
}
