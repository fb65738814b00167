//! An agent that cannot register may be missing from the roster: it was struck off, or etcd was emptied.
//! So it asks the peers that it remembers to put it there. It then counts for as long as it answers.

use std::{sync::Arc, time::Duration};

use chainload_client::status::Member;
use chainload_registry::{Echo, Peer, Registry};
use chainload_relay::Relay;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{members::hail, question::Question};

const ENROLLED: &[u8] = b"enrolled";
/// Well inside the 30 s for which the list is in doubt after etcd was emptied.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(10);
/// While etcd is down every agent does this, and nobody can help.
const PEERS_PER_ROUND: usize = 3;
/// For a call back and a write.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// So that a peer cannot fill etcd in a hurry.
const REST_AFTER_A_WRITE: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Enroller {
    registry: Registry,
    relay: Relay,
    turn: Arc<Semaphore>,
}

impl Enroller {
    pub fn new(registry: Registry, relay: Relay) -> Self {
        Self { registry, relay, turn: Arc::new(Semaphore::new(1)) }
    }

    /// Never returns, if there is a roster.
    pub async fn make_known(self, Member { node, domain, addr, .. }: Member) {
        let question = Question::Enrol { node, domain, addr }.encode();
        while self.registry.has_roster() {
            sleep(BETWEEN_ROUNDS.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            if self.registry.is_connected() {
                continue;
            }
            let mut peers = Vec::from_iter(self.registry.known_peers().iter().map(|peer| peer.addr));
            peers.retain(|&peer| peer != addr);
            peers.sort();
            peers.dedup();
            for peer in fastrand::choose_multiple(peers, PEERS_PER_ROUND) {
                let ask = async { self.relay.ask(peer, question.clone()).await?.await };
                if matches!(timeout(ANSWER_TIMEOUT, ask).await, Ok(Ok(answer)) if answer == ENROLLED) {
                    break;
                }
            }
        }
    }

    /// Only one who answers to that name, at that address, is enrolled.
    pub async fn answer_peer(&self, peer: Peer) -> Vec<u8> {
        let turn = self.turn.clone().try_acquire_owned().ok().filter(|_| self.registry.is_connected());
        let Some(turn) = turn else { return Vec::new() };
        let enrol = async {
            hail(&peer, &self.registry, &self.relay).await.0 == Echo::Alive
                && self.registry.enrol(&peer).await.is_ok()
        };
        let is_enrolled = timeout(ANSWER_TIMEOUT, enrol).await == Ok(true);
        tokio::spawn(async move {
            sleep(REST_AFTER_A_WRITE).await;
            drop(turn);
        });
        if is_enrolled { ENROLLED.to_vec() } else { Vec::new() }
    }
}
