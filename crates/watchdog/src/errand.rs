//! Calls that may block for long and cannot be cancelled, for async callers. A runtime's own pool will not do:
//! callers give up and try again, and the calls that they leave behind fill it.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
};

use futures::channel::oneshot;
use parking_lot::Mutex;

/// Runs on a thread of its own, one call at a time. Those who ask meanwhile share that call's answer.
pub struct Errand<T> {
    /// Empty unless a call is running.
    waiting: Arc<Mutex<Vec<oneshot::Sender<T>>>>,
}

impl<T> Default for Errand<T> {
    fn default() -> Self {
        Self { waiting: Arc::default() }
    }
}

impl<T: Clone + Send + 'static> Errand<T> {
    /// `None` if no thread can be had.
    pub async fn run(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        {
            let (mut waiting, shared) = (self.waiting.lock(), self.waiting.clone());
            if waiting.is_empty() {
                let work = move || {
                    let outcome = call();
                    shared.lock().drain(..).for_each(|answer| _ = answer.send(outcome.clone()));
                };
                thread::Builder::new().name("errand".into()).spawn(work).ok()?;
            }
            waiting.retain(|answer| !answer.is_canceled());
            waiting.push(answer);
        }
        answered.await.ok()
    }
}

type Lookup = Errand<Result<Vec<SocketAddr>, String>>;

/// A name's addresses, with port 0. While name servers are silent, each name costs one thread.
pub async fn look_up(name: &str) -> io::Result<Vec<SocketAddr>> {
    static LOOKUPS: Mutex<BTreeMap<String, Arc<Lookup>>> = Mutex::new(BTreeMap::new());
    let lookup = {
        let mut lookups = LOOKUPS.lock();
        lookups.retain(|_, lookup| Arc::strong_count(lookup) > 1 || !lookup.waiting.lock().is_empty());
        lookups.entry(name.to_owned()).or_default().clone()
    };
    let name = name.to_owned();
    let ask = move || (&*name, 0).to_socket_addrs().map(Vec::from_iter).map_err(|error| error.to_string());
    let found = lookup.run(ask).await.unwrap_or_else(|| Err("no thread is free to look up a name".into()));
    found.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::{FutureExt, executor::block_on};

    use super::*;

    #[test]
    fn callers_that_give_up_leave_one_call_behind_and_the_next_shares_it() {
        let (errand, (finish, finished)) = (Errand::default(), mpsc::channel());
        assert_eq!(errand.run(move || finished.recv().unwrap()).now_or_never(), None);
        assert_eq!(errand.run(|| 2).now_or_never(), None);
        let mut patient = Box::pin(errand.run(|| 3));
        assert_eq!((&mut patient).now_or_never(), None);
        finish.send(1).unwrap();
        assert_eq!(block_on(patient), Some(1));
        assert_eq!(block_on(errand.run(|| 4)), Some(4));
    }
}
