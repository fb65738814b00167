//! Work that several callers want at once is done once, for as long as any of them still waits.

use std::{collections::HashMap, hash::Hash};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use parking_lot::Mutex;

pub struct SharedWork<K, T>(Mutex<HashMap<K, WeakShared<BoxFuture<'static, T>>>>);

impl<K: Eq + Hash, T: Clone> SharedWork<K, T> {
    /// Joins the unfinished work for `key`, or else starts `work`. A result is never kept for later callers.
    pub fn join(
        &self,
        key: K,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Shared<BoxFuture<'static, T>> {
        let mut running = self.0.lock();
        running.retain(|_, work| work.upgrade().is_some_and(|work| work.peek().is_none()));
        running.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let work = work.boxed().shared();
            running.insert(key, work.downgrade().expect("it has not been polled"));
            work
        })
    }
}

impl<K, T> Default for SharedWork<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn work_is_cancelled_only_by_its_last_waiter() {
        let (shared, (sender, receiver)) = (SharedWork::default(), oneshot::channel::<()>());
        let first = shared.join("key", receiver);
        let second = shared.join("key", ready(Ok(())));
        drop(first);
        assert!(!sender.is_canceled());
        drop(second);
        assert!(sender.is_canceled());
    }

    #[test]
    fn a_result_goes_to_those_who_waited_and_not_to_latecomers() {
        let shared = SharedWork::default();
        let [first, second] = [1, 2].map(|result| shared.join("key", ready(result)));
        assert_eq!(first.now_or_never(), Some(1));
        assert_eq!(shared.join("key", ready(3)).now_or_never(), Some(3));
        assert_eq!(second.now_or_never(), Some(1));
    }
}
