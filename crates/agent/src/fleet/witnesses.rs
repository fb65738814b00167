//! A second opinion on what is published, since this node's store may be a mirror that lags.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use chainload_client::ModelRef;
use chainload_registry::Registry;
use chainload_relay::Relay;
use chainload_store::Store;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::question::Question;

const PUBLISHED: &[u8] = b"published";
/// Of our own domain, and as many of others, since a domain may share its mirror. Each reads storage once.
const MOST_ASKED: usize = 64;
/// Of each of the two. Where few mirrors lag, the first to be asked are enough.
const ASKED_AT_ONCE: usize = 8;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Witnesses {
    pub me: SocketAddr,
    pub registry: Registry,
    pub relay: Relay,
}

impl Witnesses {
    /// Whether any of some peers finds this name's record in its store.
    pub async fn confirm(&self, model: &ModelRef) -> bool {
        let view = self.registry.view().borrow().clone().unwrap_or_default();
        let ask = |peer| async move {
            self.relay.ask(peer, Question::Published(model.clone()).encode()).await?.await
        };
        let mut listed = BTreeSet::from([self.me]);
        let answers = stream::select_all([view.members, view.seats].map(|peers| {
            let mut peers = Vec::from_iter(peers.iter().map(|it| it.addr).filter(|&it| listed.insert(it)));
            fastrand::shuffle(&mut peers);
            stream::iter(peers).take(MOST_ASKED).map(ask).buffer_unordered(ASKED_AT_ONCE)
        }));
        let is_confirmed = answers.any(|answer| std::future::ready(answer.is_ok_and(|it| it == PUBLISHED)));
        timeout(ANSWER_TIMEOUT, is_confirmed).await.unwrap_or(false)
    }
}

pub(super) async fn answer_peer(store: &Store, model: &ModelRef) -> Vec<u8> {
    match timeout(ANSWER_TIMEOUT, store.locate(model)).await {
        Ok(Ok(_)) => PUBLISHED.into(),
        _ => Vec::new(),
    }
}
