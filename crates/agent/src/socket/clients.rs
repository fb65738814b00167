//! The connections on the socket, and which one makes way when there are too many.
//!
//! The user with the most connections gives one up, so no user can shut another out. A client that loses
//! its connection asks again, as it does when the agent restarts.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::task::JoinHandle;

/// Each may buffer a request of 64 KiB, so 32 MiB in all.
const MAX_CLIENTS: u64 = 512;
/// A client takes up to two descriptors, and all together may take half of them.
const DESCRIPTORS_PER_CLIENT: u64 = 4;
/// Time enough for a client to speak, or for a quick request to be answered.
const GRACE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Clients(Vec<Connected>);

struct Connected {
    user: u32,
    came: Instant,
    silence: Silence,
    task: JoinHandle<()>,
}

/// Since when the agent has been waiting for a client to speak. `None` while the client waits for the agent.
pub type Silence = Arc<Mutex<Option<Instant>>>;

impl Clients {
    /// It never waits for a client, since whoever could make it wait could shut the socket.
    pub async fn admit<F>(&mut self, user: u32, serve: impl FnOnce(Silence) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let limit = max_clients();
        self.0.retain(|client| !client.task.is_finished());
        while self.0.len() >= limit
            && let Some(at) = self.least_deserving()
        {
            let Connected { task, .. } = self.0.swap_remove(at);
            task.abort();
            // This gives back its descriptor, and gives the other clients a turn.
            _ = task.await;
        }
        let (came, silence) = (Instant::now(), Silence::new(Some(Instant::now()).into()));
        self.0.push(Connected { user, came, task: tokio::spawn(serve(silence.clone())), silence });
    }

    /// The one that has been silent the longest, if silence is the trouble. Otherwise the last to come, which
    /// loses the least, but for those that have only just come.
    fn least_deserving(&self) -> Option<usize> {
        let mut counts = HashMap::new();
        self.0.iter().for_each(|client| *counts.entry(client.user).or_insert(0) += 1);
        let (greediest, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        let theirs = || self.0.iter().enumerate().filter(|(_, client)| client.user == greediest);
        let silent = || theirs().filter_map(|(at, client)| client.silence.lock().zip(Some(at)));
        let quietest =
            silent().min().filter(|(since, _)| since.elapsed() >= GRACE || silent().count() > count / 2);
        let arrivals = || theirs().map(|(at, client)| (client.came, at));
        let latest = || arrivals().filter(|(came, _)| came.elapsed() >= GRACE).max();
        quietest.or_else(latest).or_else(|| arrivals().min()).map(|(_, at)| at)
    }
}

pub fn max_clients() -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptors / DESCRIPTORS_PER_CLIENT).clamp(1, MAX_CLIENTS) as usize
}
