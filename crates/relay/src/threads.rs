use std::{fs, future::Future, sync::LazyLock, thread};

/// Whether fewer of the machine's threads want to run, at this moment, than this process has cores.
pub fn has_idle_core() -> bool {
    static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let runnable = load.split([' ', '/']).nth(3).and_then(|count| count.parse::<usize>().ok());
    runnable.is_some_and(|runnable| runnable < *CORES)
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
