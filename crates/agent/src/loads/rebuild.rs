//! Taking a version's difference from one that the node holds, in place of its chunks.
//!
//! The difference is loaded as a hidden version, by the ordinary chains, among just the nodes that have a base. Whatever
//! goes wrong here, the load then fetches what it still lacks.

use std::{io, pin::pin, sync::Arc, time::Duration};

use chainload_cache::{Cache, Fill, Priority, SparedBases};
use chainload_client::{ModelRef, Refusal};
use chainload_delta::Step;
use chainload_model::Digest;
use chainload_store::{Difference, StoreError, retrying};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use super::loader::Loader;

/// For the store to say whether there is a difference: longer than a slow bucket's first byte. After that, whole
/// chunks are fetched until it does.
const INDEX_PATIENCE: Duration = Duration::from_millis(300);
/// For a difference's manifest, or its next chunk. The chains go around a silent peer in 5 s.
const STALL: Duration = Duration::from_secs(10);
/// For peers that come a little later.
const LINGER: Duration = Duration::from_secs(60);
/// A load that lacks less than one part in this many of the version gains little from a whole difference.
const LEAST_SHARE: u64 = 32;
/// Small versions under other names, such as adapters, are often of one size and still unrelated.
const LEAST_BYTES_UNDER_OTHER_NAME: u64 = 1 << 30;

impl Loader {
    /// Rebuilds what it can, and leaves the rest to `fetch`. A node with nothing like the version asks the store nothing.
    pub(super) async fn rebuild_or<F: Future<Output = Result<(), Refusal>>>(
        &self,
        model: &ModelRef,
        fill: &Fill,
        bases: SparedBases<'_>,
        fetch: impl Fn() -> F,
    ) -> Result<(), Refusal> {
        let Some(patience) = self.patience_for(model, fill) else {
            drop(bases);
            return fetch().await;
        };
        let mut search = pin!(async move { Some((self.find_way(model, fill).await?, bases)) });
        let (way, bases) = match timeout(patience, &mut search).await {
            Ok(None) => return fetch().await,
            Ok(Some(found)) => found,
            Err(_) => tokio::select! {
                Some(found) = search => found,
                outcome = fetch() => return outcome,
            },
        };
        self.rebuild(model, fill, &way).await.map_err(|error| self.tier_failed(model, &error))?;
        drop(bases);
        if fill.is_complete() { Ok(()) } else { fetch().await }
    }

    /// How long to wait for the store's word, or `None` if the node holds no likely base.
    fn patience_for(&self, model: &ModelRef, fill: &Fill) -> Option<Duration> {
        let (total, wanted) = (fill.manifest().total_bytes(), fill.manifest().bytes_of(fill.part()));
        if fill.manifest().bytes_of(&fill.missing().without(&fill.on_disk())) * LEAST_SHARE < wanted {
            return None;
        }
        let patience = |other: ModelRef| {
            let size = self.cache.manifest(other.digest)?.total_bytes();
            let is_alike = total >= LEAST_BYTES_UNDER_OTHER_NAME && size.abs_diff(total) <= total / 100;
            let patience = if other.name == model.name {
                Some(INDEX_PATIENCE)
            } else {
                is_alike.then_some(Duration::ZERO)
            };
            patience.filter(|_| self.held_bytes(other.digest) > 0)
        };
        self.cache.models().into_iter().filter(|it| it.digest != model.digest).filter_map(patience).max()
    }

    async fn find_way(&self, model: &ModelRef, fill: &Fill) -> Option<Vec<Difference>> {
        let mut steps = match retrying(|| self.store.differences(model.digest)).await {
            Err(error @ StoreError::Damaged { .. }) => return give_up(model, error),
            steps => steps.ok()?,
        };
        let shorten = |steps: &mut Vec<Difference>| {
            let costs = steps.iter().map(|it| (it.bytes, it.rebuilt_bytes, self.held_bytes(it.base)));
            steps_to_take(costs, fill.manifest().bytes_of(&fill.missing())).map(|count| steps.truncate(count))
        };
        shorten(&mut steps)?;
        let earlier =
            futures::future::join_all(steps[1..].iter().map(|it| self.store.has_difference(it))).await;
        if let Some(gone) = earlier.iter().position(|is_there| !is_there) {
            steps.truncate(gone + 1);
            shorten(&mut steps)?;
        }
        // The version may have been published under another name too.
        steps[0].version = model.clone();
        Some(steps)
    }

    fn held_bytes(&self, version: Digest) -> u64 {
        self.cache.manifest(version).map_or(0, |manifest| manifest.bytes_of(&self.cache.held(version)))
    }

    async fn rebuild(&self, model: &ModelRef, fill: &Fill, way: &[Difference]) -> io::Result<()> {
        let linger = Linger(self.cache.clone(), way.iter().map(|it| it.patches.digest).collect());
        // A prefetch that yields comes back for them.
        let (mut loads, digest) = (self.table.watch(), model.digest);
        tokio::spawn(async move {
            _ = loads.wait_for(|all| all.values().all(|it| it.model.digest != digest)).await;
            drop(linger);
        });
        let (began, base) = (Instant::now(), way[way.len() - 1].base);
        let priority = if fill.is_for_a_reader() { Priority::Reader } else { Priority::Prefetch };
        let fills = try_join_all(way.iter().map(|step| self.load_difference(step, priority))).await;
        let Some(fills) = fills.map_or_else(|it| give_up(model, it), Some) else { return Ok(()) };
        let steps = way
            .iter()
            .zip(&fills)
            .map(|(step, it)| Step { manifest: it.manifest().clone(), cipher: step.cipher() });
        let fetch_seconds = began.elapsed().as_secs_f32();
        let rebuilt_bytes = fill.rebuild(base, steps.collect()).await?;
        tracing::info!(
            model = %model.short(), ?base, steps = way.len(), rebuilt_bytes, missing_chunks = fill.missing().len(),
            fetch_seconds, seconds = began.elapsed().as_secs_f32(), "rebuilt from a delta"
        );
        Ok(())
    }

    async fn load_difference(&self, step: &Difference, priority: Priority) -> Result<Arc<Fill>, String> {
        let (model, stalled) = (&step.patches, "it has stopped coming");
        let _awaited = (priority == Priority::Reader).then(|| self.relay.awaited(model.digest));
        let manifest = match self.cache.manifest(model.digest) {
            Some(manifest) => manifest,
            None => timeout(STALL, self.relay.manifest(model))
                .await
                .or(Err(stalled))?
                .map_err(|it| it.to_string())?,
        };
        let fill = self.cache.admit_difference(model.name.clone(), manifest, priority).await;
        let fill = fill.ok_or_else(|| format!("no tier has {} bytes free for it", step.bytes))?;
        if !fill.is_complete() {
            tokio::select! {
                outcome = self.relay.fill(model, fill.clone()) => outcome.map_err(|it| it.to_string())?,
                () = stall_of(&fill) => return Err(stalled.into()),
            }
        }
        Ok(fill)
    }
}

/// Once this is dropped, its differences stay for a while, and then go.
pub struct Linger(pub Cache, pub Vec<Digest>);

impl Drop for Linger {
    fn drop(&mut self) {
        let (cache, digests) = (self.0.clone(), std::mem::take(&mut self.1));
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && !digests.is_empty()
        {
            runtime.spawn(async move {
                sleep(LINGER).await;
                digests.into_iter().for_each(|digest| cache.drop_difference(digest));
            });
        }
    }
}

async fn stall_of(fill: &Fill) {
    let (mut held, mut since) = (fill.held_bytes(), Instant::now());
    while since.elapsed() < STALL {
        sleep(STALL / 10).await;
        if std::mem::replace(&mut held, fill.held_bytes()) != held {
            since = Instant::now();
        }
    }
}

fn give_up<T>(model: &ModelRef, cause: impl std::fmt::Display) -> Option<T> {
    tracing::warn!(model = %model.short(), "its delta cannot be used, so it is fetched whole: {cause}");
    None
}

/// How many steps back save most, if any at least halve what they stand for. Each step has its own bytes, those
/// that it rebuilds, and those that the node holds of its base.
fn steps_to_take(steps: impl Iterator<Item = (u64, u64, u64)>, missing: u64) -> Option<usize> {
    let (mut cost, mut reach, mut best) = (0u64, missing, (0, None));
    for (count, (bytes, rebuilt, held)) in (1..).zip(steps) {
        (cost, reach) = (cost.saturating_add(bytes), reach.min(rebuilt));
        let gain = reach.min(held);
        if cost <= gain / 2 && gain - cost > best.0 {
            best = (gain - cost, Some(count));
        }
    }
    best.1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_goes_back_to_the_base_that_saves_most_if_any_saves_half() {
        let take = |bytes, held: [u64; 3], missing| {
            steps_to_take(held.map(|it| (bytes, 100, it)).into_iter(), missing)
        };
        assert_eq!(take(2, [100, 100, 100], 100), Some(1));
        assert_eq!(take(2, [0, 0, 100], 100), Some(3));
        assert_eq!(take(2, [30, 100, 0], 100), Some(2));
        assert_eq!(take(2, [0, 0, 0], 100), None);
        assert_eq!(take(20, [0, 0, 100], 100), None);
        assert_eq!(take(2, [100, 0, 0], 3), None);
    }
}
