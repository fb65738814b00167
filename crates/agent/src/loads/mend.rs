//! A file in which rot is found stops opening. Its readers might take it for one that the model lacks, so it is
//! fetched again at once, and not only for the next reader.

use std::{collections::HashMap, sync::Arc};

use chainload_cache::{Placement, Priority};
use tokio::{sync::broadcast::error::RecvError, task::JoinHandle};

use super::{Load, Loader, early::while_leased};
use crate::blocking;

/// One attempt at the start, and one for each loss.
pub async fn mend_leased(loader: Arc<Loader>) {
    let (mut losses, mut tasks) = (loader.cache.losses(), HashMap::<_, JoinHandle<()>>::new());
    // Those are resumed as early loads, which would be content with a whole copy in another tier.
    let (mut early, mut lost) = (loader.cache.leased_early(), None);
    let versions = loader.cache.manage().versions();
    early.retain(|model| !versions.iter().any(|it| it.model == *model && it.ready));
    loop {
        let cache = loader.cache.clone();
        let mut gaps = blocking(move || cache.leased_with_gaps()).await;
        gaps.retain(|(model, _)| lost.is_none_or(|lost| lost == model.digest) && !early.contains(model));
        early.clear();
        for (model, tier) in gaps {
            let (digest, load) = (model.digest, Load::begin(&loader, model, Priority::Reader));
            let task = tokio::spawn(async move {
                let whole = async {
                    load.show_whole(&load.admit(load.manifest().await?, Placement::Only(tier), false).await?)
                        .await
                };
                while_leased(&load, "a mending load", whole).await;
            });
            tasks.retain(|_, task| !task.is_finished());
            tasks.insert((digest, tier), task).inspect(JoinHandle::abort);
        }
        lost = match losses.recv().await {
            Err(RecvError::Closed) => return,
            lost => lost.ok(),
        };
    }
}
