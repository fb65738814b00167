use std::{future::Future, sync::LazyLock, thread};

/// Those that this process may run on, or its cgroup's quota if that is less.
pub fn cores() -> usize {
    static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    *CORES
}

/// Runs `work` on a thread and runtime of its own, which end with it. If the system has no thread
/// to spare, the work is dropped, which its peer sees as a broken connection.
pub fn spawn<F: Future>(name: &str, work: impl FnOnce() -> F + Send + 'static) {
    let run = move || {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(4).build();
        runtime.map(|runtime| _ = runtime.block_on(work()))
    };
    if let Err(error) = thread::Builder::new().name(name.to_owned()).spawn(run) {
        tracing::warn!("cannot start a thread to {name}: {error}");
    }
}
