//! One budget for the chunks that the agent holds outside its tiers, however many versions are loading.
//!
//! Most of it is common to all. Reads of storage and fetches from peers each have a small reserve too, so neither can
//! be starved by the other, or by the codings that a relay keeps, which take only what is free.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch},
    time::timeout,
};

/// Leaves 195 MB of a gigabyte for the rest of the agent.
const MOST_BYTES: u64 = 768 << 20;
/// Of the budget, for each reserve: 64 MiB at most.
const RESERVE_DIVISOR: u64 = 12;
/// One chunk of the default size.
const LEAST_RESERVE_BYTES: u64 = 4 << 20;
/// A [`Borrower`] hears of its own buffers at once, and looks for others' this often.
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Buffers {
    common: Arc<Semaphore>,
    reserves: [Arc<Semaphore>; 2],
    reserve_bytes: u32,
}

#[derive(Clone, Copy)]
pub enum BufferFor {
    Storage,
    Peer,
}

/// Dropping it gives it back.
pub type BufferShare = OwnedSemaphorePermit;

impl Default for Buffers {
    fn default() -> Self {
        Self::within(MOST_BYTES)
    }
}

impl Buffers {
    /// Never less than the two least reserves.
    pub fn within(bytes: u64) -> Self {
        let bytes = bytes.min(MOST_BYTES);
        let reserve = (bytes / RESERVE_DIVISOR).max(LEAST_RESERVE_BYTES);
        let part = |bytes: u64| Arc::new(Semaphore::new(bytes as usize));
        Self {
            common: part(bytes.saturating_sub(2 * reserve)),
            reserves: [reserve; 2].map(part),
            reserve_bytes: reserve as u32,
        }
    }

    /// First come, first served. A chunk that is larger than a reserve may have all of that.
    pub async fn take(&self, purpose: BufferFor, bytes: u32) -> BufferShare {
        let reserve = self.reserves[purpose as usize].clone();
        let share = tokio::select! {
            biased;
            share = self.common.clone().acquire_many_owned(bytes) => share,
            share = reserve.acquire_many_owned(bytes.min(self.reserve_bytes)) => share,
        };
        share.expect("it is never closed")
    }

    /// For a buffer that one can do without.
    pub fn take_if_free(&self, bytes: u32) -> Option<BufferShare> {
        self.common.clone().try_acquire_many_owned(bytes).ok()
    }
}

/// One version's reads of storage. They may hang, so beyond the first they take no more than they leave for others.
#[derive(Default)]
pub struct Borrower {
    turn: Mutex<()>,
    held_bytes: watch::Sender<usize>,
}

impl Borrower {
    /// Dropping what it returns gives the buffer back.
    pub async fn take(&self, buffers: &Buffers, bytes: u32) -> impl Sized {
        struct Loan<'a>(&'a Borrower, Option<BufferShare>, usize);
        impl Drop for Loan<'_> {
            fn drop(&mut self) {
                drop(self.1.take());
                self.0.held_bytes.send_modify(|it| *it -= self.2);
            }
        }
        let (_turn, mut held, len) = (self.turn.lock().await, self.held_bytes.subscribe(), bytes as usize);
        let reserve = &buffers.reserves[BufferFor::Storage as usize];
        let is_fair = |held| {
            held == 0 || held + 2 * len <= buffers.common.available_permits() + reserve.available_permits()
        };
        while !is_fair(*held.borrow_and_update()) {
            _ = timeout(BETWEEN_LOOKS, held.changed()).await;
        }
        let share = buffers.take(BufferFor::Storage, bytes).await;
        self.held_bytes.send_modify(|it| *it += len);
        Loan(self, Some(share), len)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        iter::from_fn,
        pin::pin,
        task::{Context, Poll, Waker},
    };

    use super::*;

    const CHUNK: u32 = 4 << 20;

    fn take_now(buffers: &Buffers, purpose: BufferFor, bytes: u32) -> Option<BufferShare> {
        match pin!(buffers.take(purpose, bytes)).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(share) => Some(share),
            Poll::Pending => None,
        }
    }

    #[test]
    fn all_together_keep_to_the_budget_and_neither_kind_is_starved() {
        for bytes in [8 << 20, 25_000_000, 500_000_000, u64::MAX] {
            for keeps_codings in [false, true] {
                let buffers = Buffers::within(bytes);
                let kept = Vec::from_iter(from_fn(|| buffers.take_if_free(CHUNK).filter(|_| keeps_codings)));
                let taken = [BufferFor::Storage, BufferFor::Peer]
                    .map(|it| Vec::from_iter(from_fn(|| take_now(&buffers, it, CHUNK))));
                assert!(taken.iter().all(|it| !it.is_empty()));
                let count = kept.len() + taken.iter().flatten().count();
                assert!(count as u64 * u64::from(CHUNK) <= bytes.min(MOST_BYTES));
            }
        }
    }

    #[test]
    fn chunks_that_are_larger_than_the_budget_come_one_at_a_time() {
        let buffers = Buffers::within(0);
        let first = take_now(&buffers, BufferFor::Storage, 64 << 20).unwrap();
        assert!(take_now(&buffers, BufferFor::Storage, 64 << 20).is_none());
        drop(first);
        assert!(take_now(&buffers, BufferFor::Storage, 64 << 20).is_some());
    }
}
