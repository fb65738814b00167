//! What an agent that `run` has started does besides: it ends once it has had no reader for a while, and deletes its folder.
//! Its standard input is its [seat](Home::take_seat).

use std::{
    env, fs,
    fs::File,
    path::Path,
    process,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use chainload_client::Client;
use rustix::process::{Signal, getpid, kill_process};

use super::Home;
use crate::{commands::run::supervisor::inherited, units};

/// The variable that marks such an agent, and says how long it stays without readers.
pub const KEEP_WARM: &str = "_CHAINLOAD_KEEP_WARM";
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

/// Runs `agent`, which is all that it does for any other kind.
pub fn around(socket: &Path, agent: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let Some(keep_warm) = env::var(KEEP_WARM).ok().and_then(|it| units::parse_duration(&it).ok()) else {
        return agent();
    };
    // They are the pipes and leases of whoever called `run`.
    drop(inherited::close_all_but_leases());
    let home = Home(socket.with_file_name(""));
    fs::write(home.seat(), process::id().to_string())?;
    let (watched, (hand_over, idle)) = (home.clone(), mpsc::channel());
    thread::Builder::new().spawn(move || {
        Home::delete_abandoned();
        _ = hand_over.send(await_idleness(&watched, keep_warm));
        _ = kill_process(getpid(), Signal::TERM);
    })?;
    agent()?;
    let lock = idle.try_recv().ok().flatten().or_else(|| home.take_if_unused());
    lock.into_iter().for_each(|_lock| home.delete_unless_leased());
    Ok(())
}

/// Returns the folder's lock, or `None` if the folder has been deleted.
fn await_idleness(home: &Home, keep_warm: Duration) -> Option<File> {
    let (agent, mut last_used) = (Client::new(home.socket()), Instant::now());
    loop {
        thread::sleep(BETWEEN_LOOKS);
        let since_a_run = home.0.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
        let is_unleased = || agent.list().is_ok_and(|all| all.iter().all(|it| !it.leased));
        let lock = is_unleased().then(|| home.take_if_unused()).flatten();
        if lock.is_none() {
            last_used = Instant::now();
        } else if last_used.elapsed().min(since_a_run) >= keep_warm && is_unleased() {
            return lock;
        }
    }
}
