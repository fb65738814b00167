//! A file in which rot is found stops opening, and its readers are told to end. It is fetched again at once, for
//! those that are restarted, and for any client that does not heed its lease.

use std::{collections::HashMap, sync::Arc, time::Duration};

use chainload_cache::{Placement, Priority};
use chainload_model::{ModelRef, Tier};
use tokio::{sync::broadcast::error::RecvError, task::JoinHandle, time::sleep};

use super::{Load, Loader, early::while_leased};
use crate::blocking;

/// After a failure. It doubles, since each try may read storage.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const MOST_PAUSE: Duration = Duration::from_secs(300);

/// Looks at the start, and after each loss.
pub async fn mend_leased(loader: Arc<Loader>) {
    let (mut losses, mut tasks) = (loader.cache.losses(), HashMap::<_, JoinHandle<()>>::new());
    // Those are resumed as early loads, which would be content with a whole copy in another tier.
    let (mut early, mut lost) = (loader.cache.leased_early(), None);
    let versions = loader.cache.manage().versions();
    early.retain(|model| !versions.iter().any(|it| it.model == *model && it.ready));
    loop {
        let mut gaps = gaps(&loader).await;
        gaps.retain(|(model, _)| lost.is_none_or(|lost| lost == model.digest) && !early.contains(model));
        early.clear();
        for (model, tier) in gaps {
            let (digest, task) = (model.digest, tokio::spawn(mend(loader.clone(), model, tier)));
            tasks.retain(|_, task| !task.is_finished());
            tasks.insert((digest, tier), task).inspect(JoinHandle::abort);
        }
        lost = match losses.recv().await {
            Err(RecvError::Closed) => return,
            lost => lost.ok(),
        };
    }
}

pub(super) async fn mend_copies_of(loader: &Arc<Loader>, model: &ModelRef) {
    for (model, tier) in gaps(loader).await.into_iter().filter(|(it, _)| it.digest == model.digest) {
        mend(loader.clone(), model, tier).await;
    }
}

async fn mend(loader: Arc<Loader>, model: ModelRef, tier: Tier) {
    let mut pause = LEAST_PAUSE;
    loop {
        let load = Load::begin(&loader, model.clone(), Priority::Reader);
        let whole = async {
            load.show_whole(&load.admit(load.manifest().await?, Placement::Only(tier), false).await?).await
        };
        if !while_leased(&load, "a mending load", whole).await {
            return;
        }
        // Or prefetches would stand aside for it meanwhile.
        drop(load);
        sleep(pause).await;
        pause = MOST_PAUSE.min(2 * pause);
        if !gaps(&loader).await.contains(&(model.clone(), tier)) {
            return;
        }
    }
}

async fn gaps(loader: &Loader) -> Vec<(ModelRef, Tier)> {
    let cache = loader.cache.clone();
    blocking(move || cache.leased_with_gaps()).await
}
