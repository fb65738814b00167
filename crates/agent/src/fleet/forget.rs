//! `forget --nodes`: an operator's word that some nodes have gone for good, with their copies and pins.

use std::{collections::HashSet, time::Duration};

use chainload_client::{Refusal, RefusalKind, command::Forgotten, status::Targets};
use chainload_registry::{Echo, Peer, Roster};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Commander,
    members::{REGISTRY_TIMEOUT, choose, hail, member},
    question::MAX_QUESTIONS_AT_ONCE,
};

/// A machine that has just been switched off stays registered for 10 s, and again as long if etcd elects a leader.
const FOR_A_LAPSE: Duration = Duration::from_secs(30);
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

impl Commander {
    /// Forgets the targets that are not registered, and do not answer.
    pub async fn forget(&self, targets: &Targets) -> Result<Forgotten, Refusal> {
        let began = Instant::now();
        loop {
            let Roster { mut registered, absent, labels, .. } =
                timeout(REGISTRY_TIMEOUT, self.registry.roster()).await.map_err(failed)?.map_err(failed)?;
            let mut absent = Vec::from_iter(absent.into_iter().map(|(peer, _)| peer));
            let is_unlabelled =
                |it: &&Peer| !labels.contains_key(it) && targets.have_the_place_of(&member(it));
            let unlabelled =
                absent.iter().find(is_unlabelled).filter(|_| !targets.select.is_empty()).cloned();
            for peers in [&mut registered, &mut absent] {
                peers.retain(|peer| choose(peer, targets, &labels).is_some());
            }
            let alive = self.those_alive([&registered[..], &absent].concat()).await;
            if registered.iter().any(|peer| !alive.contains(peer)) && began.elapsed() < FOR_A_LAPSE {
                sleep(BETWEEN_LOOKS).await;
                continue;
            }
            registered.extend(absent.extract_if(.., |peer| alive.contains(peer)));
            self.registry.forget(&absent).await.map_err(failed)?;
            for Peer { node, domain, .. } in &absent {
                tracing::warn!(%node, %domain, "forgot a node; commands will pass it over");
            }
            if let Some(Peer { node, .. }) = unlabelled {
                let cause = format!(
                    "the labels of {node} are unknown, so it was not forgotten; name it with --nodes"
                );
                return Err(Refusal::new(RefusalKind::Failed, cause));
            }
            let [forgotten, running] = [absent, registered].map(|peers| peers.iter().map(member).collect());
            return Ok(Forgotten { forgotten, running });
        }
    }

    async fn those_alive(&self, peers: Vec<Peer>) -> HashSet<Peer> {
        let calls = stream::iter(peers).map(|peer| async move {
            let is_me = member(&peer) == self.me;
            (is_me || hail(&peer, &self.registry, &self.relay).await.0 == Echo::Alive).then_some(peer)
        });
        calls.buffer_unordered(MAX_QUESTIONS_AT_ONCE).flat_map(stream::iter).collect().await
    }
}

fn failed(cause: impl std::fmt::Display) -> Refusal {
    Refusal::new(RefusalKind::Failed, format_args!("forgetting a node needs the registry: {cause}"))
}
