//! Gives the command its own writable copies of published compile caches. They are made while the model loads.
//!
//! The engine can always compile again, so nothing here can fail a run. A cache never queues for space, and
//! has any only while the model has its own. Otherwise the model could queue behind a load that waits for the cache's.

pub mod copier;
mod copy;
mod job;

use std::{
    env,
    path::PathBuf,
    str::FromStr,
    time::{Duration, Instant},
};

use chainload_client::{AnyRef, Client, Stage};

use self::job::Job;
use crate::units;

const VLLM_ROOT: &str = "VLLM_CACHE_ROOT";

#[derive(clap::Args)]
pub struct Flags {
    // Spares vLLM some compiling: the first token came after 150 s instead of 202, in single runs on a busy CPU and
    // none on a GPU. Off, since a cache must be built and published first. Turn it on if compiling is much of a
    // start. See journal/compile-caches.md.
    /// Give the command a writable copy of this published compile cache; may be repeated. It starts without one that
    /// cannot be had
    #[arg(long, env = "CHAINLOAD_COMPILE_CACHE", value_name = "NAME@DIGEST[=DIR]", value_delimiter = ',')]
    compile_cache: Vec<Wanted>,
    /// Where a cache with no DIR goes [default: vLLM's place, $VLLM_CACHE_ROOT or ~/.cache/vllm]
    #[arg(long, env = "CHAINLOAD_COMPILE_CACHE_DIR", value_name = "DIR")]
    compile_cache_dir: Option<PathBuf>,
    /// How long a model that is ready waits for its compile caches
    #[arg(long, env = "CHAINLOAD_COMPILE_CACHE_WAIT", value_name = "TIME", default_value = "10s")]
    #[arg(value_parser = units::parse_duration)]
    compile_cache_wait: Duration,
}

#[derive(Clone)]
struct Wanted {
    cache: AnyRef,
    place: Option<PathBuf>,
}

/// Dropping it ends the copies that are still under way.
pub struct CompileCaches {
    flags: Flags,
    client: Client,
    /// One for each cache, or none.
    jobs: Vec<Job>,
}

impl CompileCaches {
    pub fn new(flags: Flags, client: Client) -> Self {
        Self { flags, client, jobs: Vec::new() }
    }

    /// Loads them beside the model, and lets go if the model has to ask for space again, as after an agent's restart.
    pub fn follow_model(&mut self, stage: Stage) {
        match stage {
            Stage::Restoring | Stage::Fetching => self.begin(),
            _ => self.jobs.clear(),
        }
    }

    fn begin(&mut self) {
        let Flags { compile_cache, compile_cache_dir, compile_cache_wait } = &self.flags;
        for Wanted { cache, place } in &compile_cache[self.jobs.len()..] {
            let place = place.clone().or_else(|| compile_cache_dir.clone()).or_else(vllms_place);
            self.jobs.push(Job::begin(&self.client, cache.clone(), place, *compile_cache_wait));
        }
    }

    /// Due once the model is ready, and just before the command starts. Returns whether there was anything to wait for.
    pub fn wait(&mut self, time_left: Option<Duration>) -> bool {
        self.begin();
        let (began, limit) =
            (Instant::now(), self.flags.compile_cache_wait.min(time_left.unwrap_or(Duration::MAX)));
        let must_wait = !self.jobs.iter().all(Job::has_ended);
        self.jobs.iter().for_each(|job| job.do_without_times_after(limit / 2));
        self.jobs.iter().for_each(|job| job.wait(limit.saturating_sub(began.elapsed())));
        self.jobs.retain(Job::leave_behind);
        must_wait
    }

    /// For the command, if it needs one to find its cache.
    pub fn variable(&self) -> Option<(&'static str, &PathBuf)> {
        let place = self.flags.compile_cache_dir.as_ref();
        place.filter(|_| env::var_os(VLLM_ROOT).is_none()).map(|dir| (VLLM_ROOT, dir))
    }
}

impl FromStr for Wanted {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let Some((cache, place)) = text.split_once('=') else {
            return Ok(Self { cache: text.parse()?, place: None });
        };
        anyhow::ensure!(!place.is_empty(), "a directory must follow `=`");
        // A shell leaves a `~` alone in the middle of a word.
        let at_home = place.strip_prefix("~/").and_then(|below| Some(env::home_dir()?.join(below)));
        Ok(Self { cache: cache.parse()?, place: Some(at_home.unwrap_or(place.into())) })
    }
}

fn vllms_place() -> Option<PathBuf> {
    let caches =
        || env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or(env::home_dir().map(|it| it.join(".cache")));
    env::var_os(VLLM_ROOT).map(PathBuf::from).or_else(|| Some(caches()?.join("vllm")))
}
