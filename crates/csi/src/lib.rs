//! `chainload csi`: a node plug-in for the kubelet, whose volume is a version's folder, read-only.
//!
//! It is a client of the agent, and nothing that a pod relies on lives in its process: a volume is a mount, a named
//! lease, a guard in the pod and a record on disk. So it can be killed at any moment, and its successor carries on.
//!
//! `grpc/` speaks to the kubelet, `volume/` looks after one volume, and `cluster/` tells the API server.

mod cluster;
pub mod grpc;
mod request;
mod volume;
mod volumes;

use std::{path::PathBuf, sync::Arc};

use anyhow::Context;
use chainload_client::Client;
pub use volume::serve_if_started_as_a_guard;

use crate::{
    cluster::{Api, Events, Labeller},
    grpc::Plugin,
    volumes::Volumes,
};

/// The flags of `chainload csi` explain these.
pub struct Config {
    pub node: String,
    pub driver: String,
    pub namespaces: Vec<String>,
    pub kubelet_dir: PathBuf,
    pub cgroup_dir: PathBuf,
    pub api_server: Option<String>,
    pub service_account: PathBuf,
    pub agent: Client,
}

/// Serves the kubelet for ever.
pub fn serve(config: Config) -> anyhow::Result<()> {
    let Config { node, driver, namespaces, kubelet_dir, cgroup_dir, api_server, service_account, agent } =
        config;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let api = Api::new(api_server, &service_account)?;
        let records = kubelet_dir.join("plugins").join(&driver);
        let volumes = Volumes::resume(
            &records,
            cgroup_dir,
            agent.clone().checking_itself().for_others(),
            Events::start(api.clone()),
        );
        let volumes = Arc::new(volumes.with_context(|| format!("cannot use {}", records.display()))?);
        tokio::spawn(volumes.clone().sweep());
        tokio::spawn(Labeller { api, agent, node: node.clone(), driver: driver.clone() }.run());
        let socket = kubelet_dir.join(format!("plugins_registry/{driver}.sock"));
        let served = Plugin { node, driver, namespaces, volumes }.serve(&socket).await;
        served.with_context(|| format!("cannot listen at {}", socket.display()))
    })
}
