//! Reads that begin together, and share one request where they are neighbours in a file.
//!
//! Each is still a read of its own to its caller: it ends with its own last byte, has its own error, and can be dropped.

use std::{collections::VecDeque, time::Duration};

use futures::future::join_all;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::{Sink, Store, StoreError, Stretch, sink::Loan};

/// From the first read to the last. One that waits for a buffer or for its turn may be waiting for the others to end.
const GATHERING: Duration = Duration::from_millis(20);

/// Each read takes a copy. The requests are sent once all copies have been used or dropped.
#[derive(Clone)]
pub struct Run(mpsc::UnboundedSender<(Member, Interest)>);

struct Member {
    stretch: Stretch,
    take: Box<Take>,
    /// If it is dropped instead, none of the stretch has come, and it is read alone.
    ended: oneshot::Sender<Result<(), StoreError>>,
}

type Take = dyn FnMut(&[u8]) -> bool + Send;

/// Closed once the read has ended or been dropped.
type Interest = oneshot::Sender<()>;

/// Hands each member its bytes in turn.
struct Splitter {
    members: VecDeque<Member>,
    /// By the first of them.
    taken: usize,
}

impl Store {
    pub fn begin_run(&self) -> Run {
        let (run, mut joining) = mpsc::unbounded_channel::<(Member, Interest)>();
        let store = self.clone();
        tokio::spawn(async move {
            let mut all = Vec::from_iter(joining.recv().await);
            _ = timeout(GATHERING, async { while joining.recv_many(&mut all, 64).await > 0 {} }).await;
            drop(joining);
            all.sort_by(|(a, _), (b, _)| {
                (&a.stretch.path, a.stretch.offset).cmp(&(&b.stretch.path, b.stretch.offset))
            });
            let mut requests = Vec::<(Stretch, VecDeque<Member>, Vec<Interest>)>::new();
            for (member, interest) in all {
                let Stretch { ref path, offset, len, .. } = member.stretch;
                let is_next = |it: &Stretch| {
                    it.path == *path
                        && it.offset + u64::from(it.len) == offset
                        && it.len.checked_add(len).is_some()
                };
                if !requests.last().is_some_and(|(last, ..)| is_next(last)) {
                    requests.push((Stretch::raw(path.clone(), offset, 0), VecDeque::new(), Vec::new()));
                }
                let (stretch, members, interests) = requests.last_mut().expect("there is one by now");
                stretch.len += len;
                members.push_back(member);
                interests.push(interest);
            }
            join_all(requests.into_iter().map(|(stretch, members, mut interests)| {
                let store = &store;
                async move {
                    tokio::select! {
                        (rest, outcome) = store.read_alone(&stretch, Splitter { members, taken: 0 }) => rest.end(outcome),
                        _ = join_all(interests.iter_mut().map(Interest::closed)) => {}
                    }
                }
            }))
            .await;
        });
        Run(run)
    }
}

impl Run {
    /// With no outcome, it has not been read.
    pub(crate) async fn read<S: Sink>(
        self,
        stretch: &Stretch,
        sink: S,
    ) -> (S, Option<Result<(), StoreError>>) {
        let (loan, (ended, outcome), (interest, _interested)) =
            (Loan::new(sink), oneshot::channel(), oneshot::channel());
        _ = self
            .0
            .send((Member { stretch: stretch.clone(), take: Box::new(loan.borrower()), ended }, interest));
        drop(self);
        let outcome = outcome.await.ok();
        (loan.end(), outcome)
    }
}

impl Sink for Splitter {
    fn take(&mut self, mut piece: &[u8]) {
        while let Some(member) = self.members.front_mut().filter(|_| !piece.is_empty()) {
            let len = member.stretch.len as usize;
            let (own, rest) = piece.split_at(piece.len().min(len - self.taken));
            (member.take)(own);
            (piece, self.taken) = (rest, self.taken + own.len());
            // The last ends with the request, which frees the connection.
            if self.taken < len || self.members.len() == 1 {
                return;
            }
            self.taken = 0;
            self.members.pop_front().map(|member| member.ended.send(Ok(())));
        }
    }
}

impl Splitter {
    /// A passing fault fails the rest too, since each would wait it out again. Any other may be this member's alone.
    fn end(mut self, outcome: Result<(), StoreError>) {
        let Some(first) = self.members.pop_front() else { return };
        for member in self.members {
            let error = match &outcome {
                Err(StoreError::Unavailable { path, cause }) => {
                    StoreError::Unavailable { path: path.clone(), cause: cause.clone() }
                }
                Err(StoreError::RateLimited { host, wait }) => {
                    StoreError::RateLimited { host: host.clone(), wait: *wait }
                }
                _ => continue,
            };
            _ = member.ended.send(Err(error));
        }
        _ = first.ended.send(outcome);
    }
}
