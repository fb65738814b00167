//! The connections on the socket, and which one makes way when there are too many.
//!
//! The user with the most connections gives one up, so no user can shut another out. A reader that loses
//! its connection asks again, as it does when the agent restarts. A command does not, so it goes last.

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
    doing: Doing,
    task: JoinHandle<()>,
}

pub type Doing = Arc<Mutex<Activity>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    /// Since then the agent has been waiting for the client to speak.
    Silent(Instant),
    AwaitingAnAnswer,
    AwaitingALoad,
}

impl Clients {
    /// It never waits for a client, since whoever could make it wait could shut the socket.
    pub async fn admit<F>(&mut self, user: u32, serve: impl FnOnce(Doing) -> F)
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
        let (came, doing) = (Instant::now(), Doing::new(Activity::Silent(Instant::now()).into()));
        self.0.push(Connected { user, came, task: tokio::spawn(serve(doing.clone())), doing });
    }

    /// The one that has been silent the longest, if silence is the trouble. Otherwise the last reader to come, which
    /// loses the least, but for those that have only just come.
    fn least_deserving(&self) -> Option<usize> {
        let mut counts = HashMap::new();
        self.0.iter().for_each(|client| *counts.entry(client.user).or_insert(0) += 1);
        let (greediest, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        let theirs = || self.0.iter().enumerate().filter(|(_, client)| client.user == greediest);
        let silent = || {
            theirs().filter_map(|(at, client)| match *client.doing.lock() {
                Activity::Silent(since) => Some((since, at)),
                _ => None,
            })
        };
        let quietest =
            silent().min().filter(|(since, _)| since.elapsed() >= GRACE || silent().count() > count / 2);
        let is_reader = |client: &Connected| *client.doing.lock() == Activity::AwaitingALoad;
        let latest = || {
            let settled = theirs().filter(|(_, client)| client.came.elapsed() >= GRACE);
            settled.max_by_key(|(_, client)| (is_reader(client), client.came))
        };
        let earliest = || theirs().min_by_key(|(_, client)| client.came);
        quietest.map(|it| it.1).or_else(|| latest().or_else(earliest).map(|it| it.0))
    }
}

pub fn max_clients() -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (descriptors / DESCRIPTORS_PER_CLIENT).clamp(1, MAX_CLIENTS) as usize
}

#[tokio::test]
async fn a_reader_makes_way_before_a_command_that_came_after_it() {
    let client = |(age, activity)| Connected {
        user: 0,
        came: Instant::now() - GRACE * age,
        doing: Doing::new(Mutex::new(activity)),
        task: tokio::spawn(async {}),
    };
    let (reader, command) = (Activity::AwaitingALoad, Activity::AwaitingAnAnswer);
    let clients = Clients([(9, reader), (5, reader), (2, command)].map(client).into());
    assert_eq!(clients.least_deserving(), Some(1));
}
