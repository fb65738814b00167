//! The flags that only vLLM can act on. A server that lacks our Python package fails to start, and does not ignore
//! them: it either misses the middleware that they add to its command, or finds no weights.

use std::{env, ffi::OsString, path::Path, process::Command, time::Duration};

use chainload_client::{AnyRef, Arriving, Client, Error, LoadOptions, ModelRef, Selection};
use clap::builder::BoolishValueParser;

use super::held::Release;
use crate::units;

/// `python/src/chainload/vllm/launch.py` reads it.
const VARIABLE: &str = "_CHAINLOAD_VLLM";
/// And `split.py` this.
const SPLIT_VARIABLE: &str = "_CHAINLOAD_SPLIT";
const FOLLOWER: &str = "--middleware=chainload.vllm.following.Follower";
const ADAPTERS: &str = "--middleware=chainload.vllm.adapters.Adapters";
pub const LEAST_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    // A new version costs a pause, where a restart cost a small model 55 s. Off, since whoever may move the tag then
    // changes a live server. Turn it on if versions differ only in their weights' values. See journal/following.md.
    /// Have `vllm serve` swap to each version that NAME:TAG moves to, without a restart
    #[arg(long, env = "CHAINLOAD_FOLLOW", value_parser = BoolishValueParser::new())]
    pub follow: bool,
    /// With --follow or --on-change, how often to read the tag
    #[arg(long, env = "CHAINLOAD_POLL_INTERVAL", value_name = "TIME", default_value = "5s")]
    #[arg(value_parser = units::parse_duration)]
    pub poll_interval: Duration,
    /// With --follow, how long new requests may wait for running ones; after that, the swap is put off
    #[arg(long, env = "CHAINLOAD_DRAIN_TIMEOUT", value_name = "TIME", default_value = "30s")]
    #[arg(value_parser = units::parse_duration)]
    drain_timeout: Duration,
    // A new adapter needs no restart, and a node holds only those in use. Off, since clients can then make the node
    // load and evict. Turn it on for names that only adapters are published under. See journal/following.md.
    /// Let requests to `vllm serve` load LoRA adapters as NAME@DIGEST, if NAME matches, as in 'lora/*'
    #[arg(long, env = "CHAINLOAD_ADAPTERS", value_name = "GLOB", value_delimiter = ',')]
    adapters: Vec<String>,
    // Each of two nodes took in 0.5 to 0.6 of the version. Off, since the transfer then begins only once vLLM has
    // booted. Turn it on if a replica spans nodes by pipeline stages or experts. See journal/split.md.
    /// Have each of vLLM's ranks load only the weights that it reads. It needs a digest, not a tag
    #[arg(long, env = "CHAINLOAD_SPLIT", value_parser = BoolishValueParser::new())]
    split: bool,
}

impl Flags {
    /// Why they cannot be honoured, if they cannot.
    pub fn objection(&self, model: &AnyRef, command: &[OsString], has_only: bool) -> Option<&'static str> {
        let is_vllm =
            command.windows(2).any(|pair| Path::new(&pair[0]).ends_with("vllm") && pair[1] == "serve");
        if self.middleware().is_some() && !is_vllm {
            Some(
                "--follow and --adapters need a command with the words `vllm serve`, to which they add a flag",
            )
        } else if self.middleware().is_some() && is_plug_in_left_out() {
            Some("--follow and --adapters need the plug-in; is `chainload` in VLLM_PLUGINS?")
        } else if self.split && matches!(model, AnyRef::Movable(_)) {
            Some(
                "--split needs NAME@DIGEST, so that all ranks have one version; `chainload resolve` prints it",
            )
        } else if self.split && has_only {
            Some("--split finds its part by itself, and cannot go with --only")
        } else if !self.follow {
            None
        } else if tag(model).is_none() {
            Some("--follow needs the model as NAME:TAG")
        } else if !self.adapters.is_empty() {
            Some("--follow cannot go with --adapters, since an adapter fits only one version's weights")
        } else {
            (self.poll_interval < LEAST_POLL_INTERVAL).then_some("--poll-interval must be at least 100ms")
        }
    }

    /// Under `--split`, `run` loads every file but the weights.
    pub fn part(
        &self,
        client: &Client,
        model: &ModelRef,
        timeout: Option<Duration>,
    ) -> Result<Option<Selection>, Error> {
        if !self.split {
            return Ok(None);
        }
        let settings = client.files(model, timeout)?.into_iter().filter(|file| !file.is_weights());
        Ok(Some(Selection { only: settings.map(|file| file.path).collect(), ..Selection::default() }))
    }

    pub fn apply(&self, command: &mut Command, launch: Launch) {
        let settings = serde_json::json!({
            "first": launch.first,
            "others": launch.others,
            "tier": launch.options.tier,
            "wait_for_room": !launch.options.no_wait,
            "timeout": launch.options.timeout.map(|it| it.as_secs_f64()),
            "tag": tag(launch.asked),
            "release": launch.release,
            "poll_seconds": self.poll_interval.as_secs_f64(),
            "drain_seconds": self.drain_timeout.as_secs_f64(),
            "adapters": self.adapters,
        });
        if let Some(middleware) = self.middleware() {
            command.arg(middleware).env(VARIABLE, settings.to_string());
        }
        if self.split {
            command.env(SPLIT_VARIABLE, settings.to_string());
        }
    }

    pub fn asks_its_agent_later(&self) -> bool {
        self.middleware().is_some() || self.split
    }

    fn middleware(&self) -> Option<&'static str> {
        self.follow.then_some(FOLLOWER).or(self.adapters.first().map(|_| ADAPTERS))
    }
}

/// Only the plug-in keeps a front end from going around the middleware.
fn is_plug_in_left_out() -> bool {
    env::var("VLLM_PLUGINS").is_ok_and(|names| names.split(',').all(|name| name != "chainload"))
}

pub fn tag(model: &AnyRef) -> Option<&str> {
    match model {
        AnyRef::Movable(text) if !text.contains("://") => Some(text),
        _ => None,
    }
}

/// What the server is told of its start.
pub struct Launch<'a> {
    pub asked: &'a AnyRef,
    pub first: Arriving,
    /// Those of `--with`.
    pub others: &'a [ModelRef],
    pub options: &'a LoadOptions,
    pub release: Option<&'a Release>,
}
