//! What an agent that `run` has started does besides: it takes [orders](super::orders), ends once it has had no reader for
//! a while, and deletes its folder. Its standard input is its [seat](Home::take_seat).

use std::{
    env,
    fs::{self, File},
    io,
    os::{
        fd::AsFd,
        unix::net::{UnixListener, UnixStream},
    },
    path::Path,
    process,
    sync::{Arc, Once, mpsc},
    thread,
    time::{Duration, Instant},
};

use chainload_client::Client;
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};

use super::{
    Home,
    home::is_deleted,
    orders::{Order, Terms, identify, say},
};
use crate::commands::run::supervisor::inherited;

/// The variable that marks such an agent. It has its [`Terms`], and how long it stays without readers.
pub const TERMS: &str = "_CHAINLOAD_TERMS";
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

struct Own {
    home: Home,
    terms: Terms,
    /// When it was last used, and how long it stays after that.
    warmth: Mutex<(Instant, Duration)>,
}

/// Runs `agent`, which is all that it does for any other kind.
pub fn around(socket: &Path, agent: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let Ok(given) = env::var(TERMS) else { return agent() };
    let (terms, keep_warm) = serde_json::from_str(&given)?;
    // They are the pipes and leases of whoever called `run`.
    drop(inherited::close_all_but_leases());
    let (home, seat) =
        (Home(socket.with_file_name("")), File::from(io::stdin().as_fd().try_clone_to_owned()?));
    fs::write(home.seat(), process::id().to_string())?;
    _ = fs::remove_file(home.orders());
    let listener = UnixListener::bind(home.orders())?;
    let own = Arc::new(Own { home: home.clone(), terms, warmth: Mutex::new((Instant::now(), keep_warm)) });
    let (ordered, (hand_over, idle)) = (own.clone(), mpsc::channel());
    thread::Builder::new().spawn(move || {
        for (line, own) in listener.incoming().flatten().map(|it| (it, ordered.clone())) {
            // The store may hang.
            _ = thread::Builder::new().spawn(move || own.obey(&line));
        }
    })?;
    thread::Builder::new().spawn(move || {
        _ = hand_over.send(own.await_idleness(&seat));
        stop();
    })?;
    agent()?;
    let lock = idle.try_recv().ok().or_else(|| home.take_if_unused());
    lock.into_iter().for_each(|_lock| home.delete_unless_leased());
    Ok(())
}

impl Own {
    fn obey(&self, line: &UnixStream) -> io::Result<()> {
        match Order::receive(line)? {
            Order::Stop => return say(line, &self.terms).map(|()| stop()),
            Order::Describe => {}
            Order::Join { keep_warm } => {
                let (_, earlier) = *self.warmth.lock();
                // A `run` that still has its lease counts on its own time.
                let keep_warm =
                    if earlier > keep_warm && self.home.is_leased() { earlier } else { keep_warm };
                *self.warmth.lock() = (Instant::now(), keep_warm);
            }
        }
        let store = identify(&env::var("CHAINLOAD_STORE").unwrap_or_default());
        say(line, &Terms { is_stale: store != self.terms.store, store, ..self.terms.clone() })
    }

    /// Returns the folder's lock.
    fn await_idleness(&self, seat: &File) -> File {
        let agent = Client::new(self.home.socket());
        let is_unleased = || agent.list().is_ok_and(|all| all.iter().all(|it| !it.leased));
        loop {
            thread::sleep(BETWEEN_LOOKS);
            if is_deleted(seat) {
                // At once, since what lies at our paths may be another agent's by now.
                process::exit(0);
            }
            let lock = is_unleased().then(|| self.home.take_if_unused()).flatten();
            let (last_used, keep_warm) = *self.warmth.lock();
            match lock {
                None => self.warmth.lock().0 = Instant::now(),
                Some(lock) if last_used.elapsed() >= keep_warm && is_unleased() => return lock,
                Some(_) => {}
            }
        }
    }
}

/// A second signal would cut its handing over short.
fn stop() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| _ = kill_process(getpid(), Signal::TERM));
}
