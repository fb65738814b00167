//! Rollouts that wait for room keep looking for it, on the agent's one thread. If all looked in one round of its
//! scheduler, each step of any other request would wait for them all.

use std::{future::poll_fn, pin::pin, task::Poll};

use tokio::{sync::Mutex, task::yield_now};

#[derive(Default)]
pub struct Turns(Mutex<()>);

impl Turns {
    /// Of all the work that is run so, one piece takes a step in each round.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let turn = self.0.lock().await;
            yield_now().await;
            drop(turn);
            let mut has_stepped = false;
            let step = poll_fn(|context| match std::mem::replace(&mut has_stepped, true) {
                false => work.as_mut().poll(context).map(Some),
                true => Poll::Ready(None),
            });
            if let Some(outcome) = step.await {
                return outcome;
            }
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_request_of_ten_steps_does_not_wait_for_a_hundred_rollouts_at_each() {
    use std::sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    };

    let (turns, steps) = (Arc::new(Turns::default()), Arc::new(AtomicU32::new(0)));
    let rollouts = tokio::task::JoinSet::from_iter((0..100).map(|_| {
        let (turns, steps) = (turns.clone(), steps.clone());
        let work = async move {
            for _ in 0..10 {
                steps.fetch_add(1, Relaxed);
                yield_now().await;
            }
        };
        async move { turns.run(work).await }
    }));
    for _ in 0..10 {
        yield_now().await;
    }
    assert!(steps.load(Relaxed) <= 20, "{steps:?}");
    rollouts.join_all().await;
    assert_eq!(steps.load(Relaxed), 1000);
}
