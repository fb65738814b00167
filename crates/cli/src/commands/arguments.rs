//! The arguments that several subcommands take, and what they all say of them.

use std::path::PathBuf;

use chainload_client::{
    AnyRef, Client, DEFAULT_SOCKET, ModelRef, ShortRef, labels::Condition, status::Targets,
};
use chainload_store::{Store, StoreError, retrying};
use tracing::Level;
use tracing_subscriber::{filter, layer::SubscriberExt, util::SubscriberInitExt};

#[derive(clap::Args)]
pub struct Socket {
    /// The local agent's socket
    #[arg(long, env = "CHAINLOAD_SOCKET", value_name = "PATH", default_value = DEFAULT_SOCKET)]
    pub socket: PathBuf,
}

impl Socket {
    pub fn client(&self) -> Client {
        Client::new(&self.socket)
    }
}

#[derive(clap::Args)]
pub struct AnyVersionOnNode {
    /// The version, of whose digest 12 digits will do; or NAME:TAG, or a published hf:// or oci:// URL, which is looked up once
    #[arg(value_name = "NAME@DIGEST")]
    pub model: AnyRef,
    #[command(flatten)]
    pub socket: Socket,
}

/// Leaves a record of what a movable name stood for.
pub fn note_choice(name: &AnyRef, model: &ModelRef) {
    if let AnyRef::Movable(name) = name {
        crate::output::note(format_args!("{name} is {model}"));
    }
}

pub fn warn_of_retirement(model: &ModelRef) {
    let model = model.short();
    crate::output::note(format_args!(
        "warning: {model} is retired, and `chainload gc` will delete it; tag it to keep it"
    ));
}

#[derive(clap::Args)]
pub struct TargetFlags {
    /// Only these domains or sites, joined by commas [default: the whole fleet]
    #[arg(long, env = "CHAINLOAD_DOMAINS", value_name = "NAMES", value_delimiter = ',')]
    pub domains: Vec<String>,
    /// Only these nodes, besides any --domains
    #[arg(long, env = "CHAINLOAD_NODES", value_name = "NAMES", value_delimiter = ',')]
    pub nodes: Vec<String>,
    /// Of those, only the nodes with all these labels, as in pool=h100,canary!=yes
    #[arg(long, env = "CHAINLOAD_SELECT", value_name = "LABELS", value_delimiter = ',')]
    pub select: Vec<Condition>,
}

impl From<TargetFlags> for Targets {
    fn from(TargetFlags { mut domains, mut nodes, mut select }: TargetFlags) -> Self {
        domains.sort();
        nodes.sort();
        select.sort();
        Self { domains, nodes, select }
    }
}

#[derive(clap::Args)]
pub struct StoreLocation {
    /// Shared storage: a directory, or an http, https, s3, gs or az URL
    #[arg(long, env = "CHAINLOAD_STORE", hide_env_values = true)]
    pub store: String,
}

impl StoreLocation {
    pub fn with<T>(&self, work: impl AsyncFnOnce(Store) -> Result<T, StoreError>) -> anyhow::Result<T> {
        // The store says what it takes, what it passes over, and why it waits.
        let shown =
            filter::Targets::new().with_default(Level::WARN).with_target("chainload_store", Level::INFO);
        let notes = tracing_subscriber::fmt().with_writer(|| crate::output::Log).with_ansi(false);
        _ = notes.without_time().with_target(false).finish().with(shown).try_init();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(work(Store::open(&self.store)?))?)
    }

    pub fn find(&self, name: &AnyRef) -> anyhow::Result<ModelRef> {
        let model = match name {
            AnyRef::Version(short) => self.lengthen(short)?,
            AnyRef::Movable(name) => self.with(async |store| store.resolve_movable(name).await)?,
        };
        note_choice(name, &model);
        Ok(model)
    }

    pub fn lengthen(&self, short: &ShortRef) -> anyhow::Result<ModelRef> {
        if let Some(model) = short.exact() {
            return Ok(model);
        }
        let published = self.with(async |store| retrying(|| store.candidates(short)).await)?;
        Ok(short.choose(published)?.ok_or_else(|| StoreError::UnknownDigits(short.clone()))?)
    }
}
