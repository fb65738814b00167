//! Tells the witness of each registration that one session sees, and which life it belongs to.
//!
//! A backup brings back registrations, so that of a forgotten peer need not be a return. Its life says which it is, but
//! only if it is read beside that very registration: etcd may have been restored in between. In doubt, the peer counts.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use tokio::time::Instant;

use super::{
    Etcd,
    client::{Client, TXN},
    keys,
    liveness::PROBE_EVERY,
    messages::{KeyValue, Range, Txn, TxnDone},
    recollection::date,
    roster::{Entries, MAX_STEPS},
};
use crate::{MAX_PEERS, Peer, witness::Life};

/// Of more than this that come at once, each agent reads a sample, and all that it knows to be forgotten.
const PER_READ: usize = MAX_STEPS / 2;
/// Between reads, for each peer in view. 2,400 agents that see 40 each then make 600 reads a second while they start.
const REST_PER_PEER: Duration = Duration::from_millis(100);

/// For each key, the last write of it that had a life read beside it. That outlasts the session.
#[derive(Default)]
pub struct Dated(HashMap<String, (Write, Life)>);

#[derive(Clone, Copy, PartialEq)]
struct Write {
    lease: i64,
    revision: i64,
}

impl Dated {
    /// The life that has just been read, or else the one that the same write once had.
    fn life_of(&mut self, Arrival { key, write, .. }: &Arrival, read: Option<Life>) -> Option<Life> {
        if let Some(life) = read.clone().filter(|_| self.0.len() < MAX_PEERS || self.0.contains_key(key)) {
            self.0.insert(key.clone(), (*write, life));
        }
        read.or_else(|| self.0.get(key).filter(|it| it.0 == *write).map(|it| it.1.clone()))
    }
}

pub struct Arrivals<'a> {
    etcd: &'a Etcd,
    /// The keys in view, with the revisions at which they were written.
    seen: HashSet<(Vec<u8>, i64)>,
    undated: Vec<Arrival>,
    rests_until: Instant,
}

struct Arrival {
    peer: Peer,
    key: String,
    write: Write,
    /// The witness has yet to hear of it.
    was_forgotten: bool,
}

impl<'a> Arrivals<'a> {
    pub fn new(etcd: &'a Etcd) -> Self {
        Self { etcd, seen: HashSet::new(), undated: Vec::new(), rests_until: Instant::now() }
    }

    /// Takes all that the session has in view.
    pub fn note<'e>(&mut self, entries: impl Iterator<Item = &'e KeyValue>) {
        let before = std::mem::take(&mut self.seen);
        for entry in entries {
            let peer = keys::member(entry).or_else(|| keys::seat(entry)).or_else(|| keys::councillor(entry));
            let Some(peer) = peer else { continue };
            let id = (entry.key.clone(), entry.mod_revision);
            if !before.contains(&id) {
                let was_forgotten = self.etcd.recollection.borrow().witness.has_forgotten(&peer);
                match was_forgotten {
                    true => self.rests_until = Instant::now(),
                    false => meet(self.etcd, &peer, None),
                }
                let key = String::from_utf8_lossy(&entry.key).into();
                let write = Write { lease: entry.lease, revision: entry.mod_revision };
                self.undated.push(Arrival { peer, key, write, was_forgotten });
            }
            self.seen.insert(id);
        }
        fastrand::shuffle(&mut self.undated);
        self.undated.sort_by_key(|it| !it.was_forgotten);
        self.undated.truncate(self.undated.partition_point(|it| it.was_forgotten).max(PER_READ));
    }

    pub fn next_read(&self) -> Option<Instant> {
        (!self.undated.is_empty()).then_some(self.rests_until)
    }

    /// A read that fails is made again later.
    pub async fn read_lives(&mut self, client: &Client) {
        while !self.undated.is_empty() {
            let count = self.undated.len().min(PER_READ);
            let keys =
                self.undated[..count].iter().flat_map(|it| [it.key.clone(), keys::on(keys::LIVES, &it.peer)]);
            let looks = Txn::always(keys.map(|key| Range::only(&key).into()).collect());
            let Ok(entries) = client.call::<_, TxnDone>(TXN, looks).await.map(Entries::from) else { break };
            for arrival in self.undated.drain(..count) {
                arrival
                    .settle(self.etcd, entries.life_beside(&arrival.peer, &arrival.key, arrival.write.lease));
            }
        }
        self.rests_until = Instant::now() + PROBE_EVERY.min(REST_PER_PEER * self.seen.len().max(1) as u32);
    }
}

impl Drop for Arrivals<'_> {
    fn drop(&mut self) {
        self.undated.iter().filter(|it| it.was_forgotten).for_each(|it| it.settle(self.etcd, None));
    }
}

impl Arrival {
    fn settle(&self, etcd: &Etcd, read: Option<Life>) {
        let life = etcd.dated.lock().life_of(self, read);
        if life.is_some() || self.was_forgotten {
            meet(etcd, &self.peer, life);
        }
    }
}

fn meet(etcd: &Etcd, peer: &Peer, life: Option<Life>) {
    etcd.recollection.send_if_modified(|it| it.witness.meet(peer, life, date()));
}
