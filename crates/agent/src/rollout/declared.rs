//! Rollouts that last until the next `apply`, and that follow their tags.

use std::time::Duration;

use chainload_client::{
    AnyRef, Refusal, RefusalKind,
    status::{Declaration, Rollout},
};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::Rollouts;
use crate::wanted::{self, Wanted};

/// One agent of the fleet reads each declared tag this often.
const BETWEEN_LOOKS: Duration = Duration::from_secs(10);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);

impl Rollouts {
    /// Changes nothing unless storage confirms every version.
    pub async fn apply(&self, models: Vec<Declaration>) -> Result<Vec<Rollout>, Refusal> {
        let mut rollouts = Vec::new();
        for Declaration { name, model, only, tier, targets, pin } in models {
            let (wish, ..) = self.check_wish(model, only, tier, targets).await?;
            if let Some(trouble) = self.check_published(&wish.model).await? {
                let cause = format!("storage cannot confirm that it is published ({trouble})");
                return Err(crate::refusal(&self.me, RefusalKind::Failed, &wish.model, cause));
            }
            rollouts.push(Rollout { declared: Some(name), pin, ..wish });
        }
        let declared = self.registry.edit(|edit| wanted::declare(edit, &rollouts)).await;
        declared.map_err(|error| {
            Refusal::new(crate::kind_of(&error), format_args!("apply needs the registry, but {error}"))
        })
    }

    /// Only the fleet's most senior agent does this, so all nodes stage one version. Never returns.
    pub(super) async fn follow_tags(&self) {
        loop {
            sleep(BETWEEN_LOOKS).await;
            let senior = self.registry.view().borrow().as_ref().and_then(|it| Some(it.seats.first()?.addr));
            if senior != Some(self.me.addr) {
                continue;
            }
            let wanted = self.registry.watch_wishes().borrow().as_ref().map(Wanted::of).unwrap_or_default();
            for rollout in wanted.rollouts {
                if let Some(Ok(AnyRef::Movable(tag))) = rollout.declared.as_deref().map(str::parse)
                    && let Err(error) = self.follow_tag(&rollout, &tag).await
                {
                    warn!(%tag, %error, "cannot follow a declared tag; the fleet keeps its last version");
                }
            }
        }
    }

    async fn follow_tag(&self, declared: &Rollout, tag: &str) -> anyhow::Result<()> {
        let model = timeout(LOOKUP_TIMEOUT, self.store.resolve_movable(tag)).await??;
        if model != declared.model {
            self.registry.edit(|edit| wanted::move_tag(edit, declared, &model)).await?;
            info!(%tag, model = %model.short(), "a declared tag has moved");
        }
        Ok(())
    }
}
