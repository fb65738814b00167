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

pub struct Witnesses {
    pub me: SocketAddr,
    pub registry: Registry,
    pub relay: Relay,
}

impl Witnesses {
    /// Whether the peer that gave us the manifest knows the name. 55530738 cannot say, and its peers must still load from it.
    pub async fn giver_confirms(&self, model: &ModelRef, giver: Option<SocketAddr>) -> bool {
        self.any_says(Vec::from_iter(giver), model, |_, answer| answer != NOT_KNOWN).await
    }

    /// The same, or whether any of a few others does.
    pub async fn confirm(&self, model: &ModelRef, giver: Option<SocketAddr>) -> bool {
        let view = self.registry.view().borrow().clone().unwrap_or_default();
        let peers = BTreeSet::from_iter(
            [view.members, view.seats]
                .into_iter()
                .flat_map(|peers| {
                    fastrand::choose_multiple(
                        peers.iter().map(|it| it.addr).filter(|&it| it != self.me),
                        MOST_ASKED,
                    )
                })
                .chain(giver),
        );
        let is_yes = |peer, answer: &[u8]| answer == PUBLISHED || Some(peer) == giver && answer != NOT_KNOWN;
        self.any_says(Vec::from_iter(peers), model, is_yes).await
    }

    async fn any_says(
        &self,
        peers: Vec<SocketAddr>,
        model: &ModelRef,
        is_yes: impl Fn(SocketAddr, &[u8]) -> bool,
    ) -> bool {
        let ask = |peer| async move {
            let answer = self.relay.ask(peer, Question::Published(model.clone()).encode()).await?.await;
            answer.map(|it| (peer, it))
        };
        let answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        let is_confirmed =
            answers.any(|answer| std::future::ready(answer.is_ok_and(|it| is_yes(it.0, &it.1))));
        timeout(ANSWER_TIMEOUT, is_confirmed).await.unwrap_or(false)
    }
}

pub(super) async fn answer_peer(cache: &Cache, store: &Store, model: &ModelRef) -> Vec<u8> {
    let is_known = cache.models().contains(model)
        || matches!(timeout(ANSWER_TIMEOUT, store.locate(model)).await, Ok(Ok(_)));
    if is_known { PUBLISHED } else { NOT_KNOWN }.into()
}
