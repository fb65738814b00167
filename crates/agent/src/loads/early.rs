//! Versions that readers hold before they are whole.
//!
//! The lease keeps such a load going, and no connection or helper process does. So the weights arrive whoever
//! is killed, and the next agent finds the load again by its lease.

use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    future::pending,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Arrivals, Fill, Placement, View};
use chainload_client::{Refusal, RefusalKind, protocol::Until};
use chainload_model::{Digest, Manifest, Tier};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::{sync::watch, task::AbortHandle, time::sleep};
use tracing::{info, warn};

use super::{Load, Loader, mend::mend_copies_of};

/// The kernel announces no end of a lease. A load that has gone on for long is checked less often.
const LEAST_BETWEEN_LEASE_CHECKS: Duration = Duration::from_millis(100);
const MOST_BETWEEN_LEASE_CHECKS: Duration = Duration::from_millis(500);

/// The tasks that keep early loads going: one for each part of each copy, however many readers have come and gone.
#[derive(Default)]
pub struct EarlyLoads(Mutex<HashMap<PartOfCopy, AbortHandle>>);

type PartOfCopy = (Digest, Option<String>, Vec<Tier>);

/// A load that shows each file as it lands. It moves only while one of its methods is awaited.
pub struct EarlyLoad {
    load: Arc<Load>,
    fill: Arc<Fill>,
    /// `None` if the version was whole from the start.
    files: Option<watch::Receiver<Arrivals>>,
    whole: Shared<BoxFuture<'static, Result<(), Refusal>>>,
}

impl EarlyLoad {
    pub async fn begin(load: Arc<Load>, fill: Arc<Fill>) -> Result<Self, Refusal> {
        let whole = {
            let (load, fill) = (load.clone(), fill.clone());
            async move {
                let _in_order = load.loader.relay.in_order(load.model.digest);
                load.show_whole(&fill).await
            }
        };
        let whole = whole.boxed().shared();
        let open = async {
            match fill.is_complete() {
                true => None,
                false if load.is_follower => Some(fill.follow_early().await),
                false => Some(fill.open_early().await),
            }
        };
        // After a restart, opening waits until what is there has been hashed. The rest is fetched meanwhile.
        let files = tokio::select! {
            biased;
            files = open => files.transpose().map_err(|error| load.tier_failed(&error))?,
            never = whole.clone().then(|_| pending::<Infallible>()) => match never {},
        };
        Ok(Self { load, fill, files, whole })
    }

    /// Ends once enough files open through the version's stable path.
    pub async fn until(&mut self, enough: impl Fn(&BTreeSet<usize>) -> bool) -> Result<(), Refusal> {
        let shown_early = async {
            let files = self.files.as_mut()?;
            files.wait_for(|files| files.as_ref().is_some_and(&enough)).await.ok()?;
            // If this fails or is refused, the reader merely waits for the whole version.
            self.fill.show(View::Early).ok()?.then_some(())
        };
        tokio::select! {
            biased;
            whole = self.whole.clone() => whole,
            Some(()) = shown_early => Ok(()),
        }
    }

    /// Carries on in the background, for as long as anyone leases the version.
    pub fn carry_on(self, early_loads: &EarlyLoads) {
        if self.whole.peek().is_some() {
            return;
        }
        let copy = (self.load.model.digest, self.fill.asked().key(), self.fill.tiers());
        let task = tokio::spawn(async move {
            if finish(&self.load, self.whole.clone()).await {
                // A reader that has not heard of the failure still waits in this copy.
                let (loader, model) = (self.load.loader.clone(), self.load.model.clone());
                drop(self);
                mend_copies_of(&loader, &model).await;
            }
        });
        let mut tasks = early_loads.0.lock();
        tasks.retain(|_, task| !task.is_finished());
        // The latest reader's load takes over, since an error that is older than that reader must not end it.
        if let Some(earlier) = tasks.insert(copy, task.abort_handle()) {
            earlier.abort();
        }
    }
}

/// Takes up the early loads that an earlier agent left.
pub fn resume(loader: &Arc<Loader>) {
    for (model, part) in loader.cache.leased_early() {
        let load = Arc::new(Load::resume(loader, model, part).recorded());
        tokio::spawn(async move {
            if finish(&load, wait(&load, Until::Whole)).await {
                // Its readers may have had all the files once, and so wait for none.
                let (loader, model) = (load.loader.clone(), load.model.clone());
                drop(load);
                mend_copies_of(&loader, &model).await;
            }
        });
    }
}

pub async fn wait(load: &Arc<Load>, until: Until) -> Result<(), Refusal> {
    let manifest = load.manifest().await?;
    let some = match until {
        Until::Whole => None,
        Until::File(path) => Some((Some(find(load, &manifest, &path)?), 0)),
        Until::Files(count) => Some((None, count)),
    };
    // A whole copy elsewhere is no use to a reader that is inside an unfinished one's directory.
    let placement = load
        .loader
        .cache
        .awaited_in(load.model.digest, load.part())
        .map_or(Placement::Memory, Placement::Only);
    let fill = load.admit(manifest, placement, false).await?;
    let mut early = EarlyLoad::begin(load.clone(), fill).await?;
    // One who waits for all of it need not wake for each file.
    let Some((file, count)) = some else { return early.whole.await };
    early.until(|files| files.len() >= count && file.is_none_or(|file| files.contains(&file))).await
}

/// The version's manifest, and the file's number in it.
pub async fn describe(load: &Load, path: Option<&str>) -> Result<(Arc<Manifest>, Option<usize>), Refusal> {
    let manifest = load.manifest().await?;
    let file = path.map(|path| find(load, &manifest, path)).transpose()?;
    Ok((manifest, file))
}

/// Returns whether it has failed.
async fn finish(load: &Load, whole: impl Future<Output = Result<(), Refusal>>) -> bool {
    let has_failed = while_leased(load, "an early load", whole).await;
    if has_failed {
        load.loader.metrics.refused();
    }
    has_failed
}

/// Returns whether it has failed.
pub(super) async fn while_leased(
    load: &Load,
    what: &str,
    whole: impl Future<Output = Result<(), Refusal>>,
) -> bool {
    load.note_that_it_ends_with_leases();
    let (model, began) = (&load.model, Instant::now());
    let abandoned = async {
        while load.loader.cache.is_leased(model.digest, load.part()) {
            sleep((began.elapsed() / 20).clamp(LEAST_BETWEEN_LEASE_CHECKS, MOST_BETWEEN_LEASE_CHECKS)).await;
        }
    };
    tokio::select! {
        outcome = whole => match outcome {
            Ok(()) => info!(model = %model.short(), "{what} is whole"),
            Err(refusal) => {
                warn!(model = %model.short(), cause = %refusal, "{what} has failed");
                return true;
            }
        },
        () = abandoned => info!(model = %model.short(), "{what}'s readers have gone"),
    }
    false
}

fn find(load: &Load, manifest: &Manifest, path: &str) -> Result<usize, Refusal> {
    let missing =
        || load.loader.refusal(RefusalKind::NoSuchFile, &load.model, format_args!("it has no file {path:?}"));
    manifest.find(path).filter(|&file| load.part().place_of(file).is_some()).ok_or_else(missing)
}
