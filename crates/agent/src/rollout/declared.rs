//! Rollouts that last until the next `apply`, and that follow their tags.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use chainload_client::{
    AnyRef, Refusal, RefusalKind,
    status::{Declaration, Rollout},
};
use chainload_registry::Wishes;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::Rollouts;
use crate::wanted::{self, Sighting, Wanted};

const BETWEEN_LOOKS: Duration = Duration::from_secs(10);
/// About this many agents of each domain read the tags each time, drawn afresh, so that none is relied on.
const READERS: usize = 3;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);

impl Rollouts {
    /// Changes nothing unless storage confirms every version.
    pub async fn apply(&self, models: Vec<Declaration>) -> Result<Vec<Rollout>, Refusal> {
        let (mut rollouts, mut tags) = (Vec::new(), BTreeMap::<_, Sighting>::new());
        for Declaration { name, mut model, only, tier, targets, pin } in models {
            if is_movable(&name) {
                let seen = self
                    .look_at(&name, &self.registry.read_wishes().await.unwrap_or_default())
                    .await
                    .map_err(|it| crate::refusal(&self.me, RefusalKind::Failed, &model, it))?;
                model = tags.entry(name.clone()).or_insert(seen).model.clone();
            }
            let (wish, ..) = self.check_wish(model, only, tier, targets).await?;
            if let Some(trouble) = self.check_published(&wish.model).await? {
                let cause = format!("storage cannot confirm that it is published ({trouble})");
                return Err(crate::refusal(&self.me, RefusalKind::Failed, &wish.model, cause));
            }
            rollouts.push(Rollout { declared: Some(name), pin, ..wish });
        }
        let declared = self.registry.edit(|edit| wanted::declare(edit, &rollouts, &tags)).await;
        let declared = declared.map_err(|error| {
            Refusal::new(crate::kind_of(&error), format_args!("apply needs the registry, but {error}"))
        })?;
        declared.map_err(|tag| {
            let cause = "the fleet follows a later move of it, or one in another store; use another node, or if the store has \
                         been restored or replaced, first apply a file without it";
            Refusal::new(RefusalKind::Failed, format_args!("{tag} on {}: {cause}", self.me.node))
        })
    }

    /// Nodes stage what the record says, not what their own stores do, so all stage one version. Never returns.
    pub(super) async fn follow_tags(&self) {
        loop {
            sleep(BETWEEN_LOOKS).await;
            let members = self.registry.view().borrow().as_ref().map_or(0, |it| it.members.len());
            if fastrand::usize(..members.max(1)) >= READERS {
                continue;
            }
            let wanted = self.registry.watch_wishes().borrow().as_ref().map(Wanted::of).unwrap_or_default();
            let names = wanted.rollouts.into_iter().filter_map(|it| it.declared);
            for tag in BTreeSet::from_iter(names.filter(|it| is_movable(it))) {
                if let Err(error) = self.follow_tag(&tag).await {
                    warn!(%tag, %error, "cannot follow a declared tag; other nodes may");
                }
            }
        }
    }

    async fn follow_tag(&self, tag: &str) -> anyhow::Result<()> {
        // First, so that a move in between does not make the store seem behind.
        let wishes = self.registry.watch_wishes().borrow().clone().unwrap_or_default();
        let seen = self.look_at(tag, &wishes).await?;
        anyhow::ensure!(
            seen.continues(tag, &wishes),
            "this node's store lacks the move that the fleet follows"
        );
        if wanted::last_move(tag, &wishes).is_some_and(|it| seen.in_store > it) {
            self.registry.edit(|edit| wanted::move_tag(edit, tag, &seen)).await?;
            info!(%tag, model = %seen.model.short(), "a declared tag has moved");
        }
        Ok(())
    }

    async fn look_at(&self, name: &str, wishes: &Wishes) -> anyhow::Result<Sighting> {
        let look = async {
            let ((in_store, model), mut history) = (self.store.last_move(name).await?, Vec::new());
            if let (Ok(tag), 1..) = (name.parse(), in_store) {
                // As far back as the fleet's move, even if one more is made meanwhile.
                let most = in_store.saturating_sub(wanted::last_move(name, wishes).unwrap_or(in_store)) + 2;
                let moves = self.store.history(&tag, most as usize).await?.into_iter();
                history.extend(moves.filter_map(|it| Some((it.model?, it.unix_seconds))));
                anyhow::ensure!(history.iter().any(|it| it.0 == model), "it is being moved; try again");
            }
            Ok(Sighting { in_store, model, history })
        };
        timeout(LOOKUP_TIMEOUT, look).await.map_err(|_| anyhow::anyhow!("the store does not answer"))?
    }
}

fn is_movable(name: &str) -> bool {
    matches!(name.parse(), Ok(AnyRef::Movable(_)))
}
