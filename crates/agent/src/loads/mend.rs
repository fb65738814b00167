//! A file in which rot is found stops opening, and its readers are told to end. It is fetched again at once, for
//! those that are restarted, and for any client that does not heed its lease.

use std::{collections::HashMap, sync::Arc, time::Duration};

use chainload_cache::Placement;
use chainload_model::{ModelRef, Part, Tier};
use tokio::{sync::broadcast::error::RecvError, task::JoinHandle, time::sleep};

use super::{Load, Loader, early::while_leased};
use crate::blocking;

/// After a failure. It doubles, since each try may read storage.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const MOST_PAUSE: Duration = Duration::from_secs(300);

/// A leased part that lacks chunks, with its home.
type Gap = (ModelRef, Arc<Part>, Tier);

/// Looks at the start, and after each loss.
pub async fn mend_leased(loader: Arc<Loader>) {
    let (mut losses, mut tasks) = (loader.cache.losses(), HashMap::<_, JoinHandle<()>>::new());
    // Those are resumed as early loads, which would be content with a whole copy in another tier.
    let (mut early, mut lost) = (loader.cache.leased_early(), None);
    early.retain(|(model, part)| !loader.cache.holds(model.digest, part, Placement::Memory));
    loop {
        let mut gaps = gaps(&loader).await;
        gaps.retain(|(model, part, _)| {
            lost.is_none_or(|lost| lost == model.digest) && !early.contains(&(model.clone(), part.clone()))
        });
        early.clear();
        for gap in gaps {
            let key = (gap.0.digest, gap.1.key(), gap.2);
            tasks.retain(|_, task| !task.is_finished());
            tasks.insert(key, tokio::spawn(mend(loader.clone(), gap))).inspect(JoinHandle::abort);
        }
        lost = match losses.recv().await {
            Err(RecvError::Closed) => return,
            lost => lost.ok(),
        };
    }
}

pub(super) async fn mend_copies_of(loader: &Arc<Loader>, model: &ModelRef) {
    for gap in gaps(loader).await.into_iter().filter(|(it, ..)| it.digest == model.digest) {
        mend(loader.clone(), gap).await;
    }
}

async fn mend(loader: Arc<Loader>, (model, part, tier): Gap) {
    let mut pause = LEAST_PAUSE;
    loop {
        let load = Load::resume(&loader, model.clone(), part.clone());
        let whole = async {
            load.show_whole(&load.admit(load.manifest().await?, Placement::Only(tier), false).await?).await
        };
        if !while_leased(&load, "a repair load", whole).await {
            return;
        }
        // Or prefetches would stand aside for it meanwhile.
        drop(load);
        sleep(pause).await;
        pause = MOST_PAUSE.min(2 * pause);
        if !gaps(&loader).await.contains(&(model.clone(), part.clone(), tier)) {
            return;
        }
    }
}

async fn gaps(loader: &Loader) -> Vec<Gap> {
    let cache = loader.cache.clone();
    blocking(move || cache.leased_with_gaps()).await
}
