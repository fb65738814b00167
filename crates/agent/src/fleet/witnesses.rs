//! A second opinion on what is published, since this node's store may be a mirror that lags, or be down.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use chainload_cache::Cache;
use chainload_client::ModelRef;
use chainload_registry::Registry;
use chainload_relay::Relay;
use chainload_store::Store;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use super::question::Question;

const PUBLISHED: &[u8] = b"published";
const NOT_KNOWN: &[u8] = b"not known";
/// Of our own domain, and as many of others, since a domain may share its mirror.
const MOST_ASKED: usize = 8;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Twice what a lender may take for a manifest.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Witnesses {
    pub me: SocketAddr,
    pub registry: Registry,
    pub relay: Relay,
}

impl Witnesses {
    /// What the peer that gave us the manifest says of the name. Its store may be slow, and be the only one that can tell.
    pub async fn ask_giver(&self, model: &ModelRef, giver: Option<SocketAddr>) -> Word {
        let Some(giver) = giver else { return Word::NotKnown };
        timeout(LOOKUP_TIMEOUT, self.ask(giver, model)).await.unwrap_or(Word::NotKnown)
    }

    /// Whether that peer, or any of a few others, soon confirms the name.
    pub async fn confirm(&self, model: &ModelRef, giver: Option<SocketAddr>) -> bool {
        let view = self.registry.view().borrow().clone().unwrap_or_default();
        let others = [view.members, view.seats].into_iter().flat_map(|peers| {
            fastrand::choose_multiple(peers.iter().map(|it| it.addr).filter(|&it| it != self.me), MOST_ASKED)
        });
        let peers = BTreeSet::from_iter(others.chain(giver));
        let words = FuturesUnordered::from_iter(peers.into_iter().map(|peer| self.ask(peer, model)));
        let is_confirmed = words.any(|it| std::future::ready(it == Word::Published));
        timeout(ANSWER_TIMEOUT, is_confirmed).await.unwrap_or(false)
    }

    async fn ask(&self, peer: SocketAddr, model: &ModelRef) -> Word {
        let answer = async { self.relay.ask(peer, Question::Published(model.clone()).encode()).await?.await };
        match answer.await.as_deref() {
            Ok(PUBLISHED) => Word::Published,
            Ok([]) => Word::CannotSay,
            _ => Word::NotKnown,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Word {
    Published,
    NotKnown,
    /// 55530738 does not know the question.
    CannotSay,
}

impl Word {
    pub fn is_yes(self) -> bool {
        self == Self::Published
    }

    pub fn is_of_an_old_build(self) -> bool {
        self == Self::CannotSay
    }
}

pub(super) async fn answer_peer(cache: &Cache, store: &Store, model: &ModelRef) -> Vec<u8> {
    let is_known = cache.models().contains(model)
        || matches!(timeout(LOOKUP_TIMEOUT, store.locate(model)).await, Ok(Ok(_)));
    if is_known { PUBLISHED } else { NOT_KNOWN }.into()
}
