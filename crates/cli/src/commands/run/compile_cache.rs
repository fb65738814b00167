//! Gives the command its own writable copy of a published compile cache.
//!
//! The engine can always compile again, so nothing here can fail a run. The cache never queues for space, and
//! has any only while the model has its own. Otherwise the model could queue behind a load that waits for the cache's.

mod copy;

use std::{
    env,
    path::PathBuf,
    sync::mpsc::{self, Receiver},
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_client::{CancelOnDrop, Client, Error, Lease, LoadOptions, ModelRef, ShortRef, Stage};

use crate::{output, signals, units};

const VLLM_ROOT: &str = "VLLM_CACHE_ROOT";

#[derive(clap::Args)]
pub struct Flags {
    // Spares vLLM some compiling: the first token came after 150 s instead of 202, in single runs on a busy CPU and
    // none on a GPU. Off, since a cache must be built and published first. Turn it on if compiling is much of a
    // start. See journal/compile-caches.md.
    /// Give the command a writable copy of this published compile cache; it starts without one that cannot be had
    #[arg(long, env = "CHAINLOAD_COMPILE_CACHE", value_name = "NAME@DIGEST")]
    compile_cache: Option<ShortRef>,
    /// Where the copy goes [default: vLLM's place, $VLLM_CACHE_ROOT or ~/.cache/vllm]
    #[arg(long, env = "CHAINLOAD_COMPILE_CACHE_DIR", value_name = "DIR")]
    compile_cache_dir: Option<PathBuf>,
    /// How long a model that is ready waits for its compile cache
    #[arg(long, env = "CHAINLOAD_COMPILE_CACHE_WAIT", value_name = "TIME", default_value = "10s")]
    #[arg(value_parser = units::parse_duration)]
    compile_cache_wait: Duration,
}

pub struct CompileCache {
    flags: Flags,
    client: Client,
    load: Option<Pending>,
}

/// Dropping it cancels the load, or ends its lease.
struct Pending {
    outcome: Receiver<Result<(ModelRef, Lease), Error>>,
    _wanted: CancelOnDrop,
}

impl CompileCache {
    pub fn new(flags: Flags, client: Client) -> Self {
        Self { flags, client, load: None }
    }

    pub fn is_wanted(&self) -> bool {
        self.flags.compile_cache.is_some()
    }

    /// Loads it beside the model, and lets go if the model has to ask for space again, as after an agent's restart.
    pub fn follow_model(&mut self, stage: Stage) {
        match stage {
            Stage::Restoring | Stage::Fetching => self.begin(),
            _ => self.load = None,
        }
    }

    fn begin(&mut self) {
        let (Some(cache), None) = (self.flags.compile_cache.clone(), &self.load) else { return };
        let ((client, _wanted), (sender, outcome)) = (self.client.clone().cancellable(), mpsc::channel());
        let options = LoadOptions { no_wait: true, ..LoadOptions::default() };
        _ = signals::spawn_deaf(move || {
            let exact = client.resolve_retrying(&cache, None, |_| {});
            _ = sender.send(exact.and_then(|it| client.load(&it, &options, |_| {}).map(|lease| (it, lease))))
        });
        self.load = Some(Pending { outcome, _wanted });
    }

    /// Waits no longer than `time_left`. Returns a variable for the command, if it needs one to find the cache.
    pub fn install(mut self, time_left: Option<Duration>) -> Option<(&'static str, PathBuf)> {
        self.begin();
        if let (Some(cache), Some(load)) = (&self.flags.compile_cache, &self.load)
            && let Err(error) = self.copy(load, time_left.unwrap_or(Duration::MAX))
        {
            output::note(format_args!(
                "warning: starting without the compile cache {}: {error:#}",
                cache.short()
            ));
        }
        self.flags.compile_cache_dir.filter(|_| env::var_os(VLLM_ROOT).is_none()).map(|dir| (VLLM_ROOT, dir))
    }

    fn copy(&self, load: &Pending, time_left: Duration) -> anyhow::Result<()> {
        let (began, wait) = (Instant::now(), self.flags.compile_cache_wait.min(time_left));
        let lease = load.outcome.recv_timeout(wait).ok();
        let (cache, _first) = lease.context("it did not arrive in time (--compile-cache-wait)")??;
        // It may have arrived long before the model, so the agent looks at it again.
        let left = wait.saturating_sub(began.elapsed()).max(super::LEAST_FOR_A_LOOK);
        let options = LoadOptions { timeout: Some(left), has_lease: true, ..LoadOptions::default() };
        let lease = self.client.load(&cache, &options, |_| {})?;
        let place = self.flags.compile_cache_dir.clone().or_else(vllms_place);
        let place = place.context("there is no home directory; give --compile-cache-dir")?;
        let failure = format!("cannot copy it to {}", place.display());
        // A copy that is only slow is waited for: that costs less than compiling.
        let limit = time_left.saturating_sub(began.elapsed()).max(super::LEAST_FOR_A_LOOK);
        let patience = self.flags.compile_cache_wait.max(super::LEAST_FOR_A_LOOK);
        // A copy that is left behind must not keep the lease.
        let source = lease.path().to_owned();
        let copied = signals::deaf_within(limit, patience, move |step| copy::install(&source, &place, step));
        copied
            .with_context(|| format!("{failure} in time (--compile-cache-wait, --timeout)"))?
            .context(failure)
    }
}

fn vllms_place() -> Option<PathBuf> {
    let caches =
        || env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or(env::home_dir().map(|it| it.join(".cache")));
    env::var_os(VLLM_ROOT).map(PathBuf::from).or_else(|| Some(caches()?.join("vllm")))
}
