//! The registry in one namespace of the Kubernetes API.
//!
//! ```text
//! ConfigMap FLEET-agent-HASH    a member; it changes only once, to take its domain's seat
//! Lease     FLEET-agent-HASH    its heartbeat and labels; nobody watches it, and it outlasts the member
//! ConfigMap FLEET-pulse         written by whoever sweeps out the dead, and so shows that a watch works
//! ConfigMap FLEET-record        the fleet's record
//! ConfigMap FLEET-uses-DIGIT    a sixteenth of the times of use
//! ```

mod connection;
mod driver;
mod entry;
mod heartbeat;
mod session;
mod sweep;

use std::{path::PathBuf, sync::Arc, time::Duration};

use chainload_model::Digest;
use k8s_openapi::api::{coordination::v1::Lease, core::v1::ConfigMap};
use kube::{
    Api,
    api::{ListParams, ObjectMeta, PostParams},
};
use tokio::time::timeout;

use self::connection::Connection;
use crate::{Peer, RegistryError, driver::Stored, error::root_cause};

/// For one request, with its answer's body, however often it is told to try again.
const LONGEST: Duration = Duration::from_secs(45);
const FLEET: &str = "chainload/fleet";
/// Who watches an object: `EVERYONE`, or one domain.
const AUDIENCE: &str = "chainload/audience";
const EVERYONE: &str = "everyone";
const RECORD: &str = "record";

type Result<T> = std::result::Result<T, RegistryError>;

#[derive(Clone, Debug)]
pub struct KubernetesConfig {
    /// Begins the names of its objects.
    pub fleet: String,
    /// Its current context names the server and the namespace. Without it, they are the pod's.
    pub kubeconfig: Option<PathBuf>,
}

pub struct Kubernetes {
    fleet: String,
    address: String,
    /// The name of our entry and of our heartbeat.
    own: String,
    maps: Api<ConfigMap>,
    leases: Api<Lease>,
    connection: Arc<Connection>,
}

impl Kubernetes {
    pub fn new(KubernetesConfig { fleet, kubeconfig }: KubernetesConfig, me: &Peer) -> Result<Self> {
        let is_word = |it: &str| {
            let is_plain = it.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-'));
            is_plain && !it.is_empty() && it.trim_matches('-') == it
        };
        if fleet.len() > 63 || !fleet.split('.').all(is_word) {
            let rule = "1 to 63 small letters and digits, with dashes or dots between them";
            return Err(RegistryError::Invalid(format!("a fleet's name must be {rule}, not {fleet:?}")));
        }
        let (client, connection, place) = connection::connect(kubeconfig)
            .map_err(|it| RegistryError::Invalid(format!("cannot use the Kubernetes API: {it}")))?;
        let address = format!("{place}/{fleet}");
        let (maps, leases) = (Api::default_namespaced(client.clone()), Api::default_namespaced(client));
        let own = format!("{fleet}-agent-{}", hash(&format!("{}\n{}\n{}", me.domain, me.node, me.addr)));
        Ok(Self { fleet, address, own, maps, leases, connection })
    }

    fn name(&self, part: &str) -> String {
        format!("{}-{part}", self.fleet)
    }

    fn metadata(&self, name: &str, audience: Option<&str>) -> ObjectMeta {
        let labels = [(FLEET, &*self.fleet)].into_iter().chain(audience.map(|it| (AUDIENCE, it)));
        let labels = Some(labels.map(|(key, value)| (key.into(), value.into())).collect());
        ObjectMeta { name: Some(name.into()), labels, ..Default::default() }
    }

    /// A ConfigMap with one key, which replaces that revision.
    fn map(&self, name: &str, audience: &str, revision: &str, text: String) -> ConfigMap {
        let resource_version = Some(revision.to_owned()).filter(|it| !it.is_empty());
        let metadata = ObjectMeta { resource_version, ..self.metadata(name, Some(audience)) };
        ConfigMap { metadata, data: Some([("text".into(), text)].into()), ..Default::default() }
    }

    /// Creates it if it names no revision. `None` means that it was refused, and is worth planning again.
    async fn put(&self, map: &ConfigMap) -> Result<Option<ConfigMap>> {
        let (params, ObjectMeta { name, resource_version, .. }) = (PostParams::default(), &map.metadata);
        ask(async {
            let outcome = match resource_version.as_ref().and(name.as_ref()) {
                Some(name) => self.maps.replace(name, &params, map).await,
                None => self.maps.create(&params, map).await,
            };
            match outcome {
                Err(kube::Error::Api(it)) if it.code == 409 => Ok(None),
                Err(kube::Error::Api(it)) if it.code == 404 && resource_version.is_some() => Ok(None),
                outcome => outcome.map(Some),
            }
        })
        .await
    }

    async fn list_members(&self) -> Result<Vec<ConfigMap>> {
        let but_record = format!("metadata.name!={}", self.name(RECORD));
        let watched = ListParams::default().labels(&format!("{FLEET}={},{AUDIENCE}", self.fleet));
        Ok(ask(self.maps.list(&watched.fields(&but_record))).await?.items)
    }

    async fn list_heartbeats(&self) -> Result<Vec<Lease>> {
        let ours = ListParams::default().labels(&format!("{FLEET}={}", self.fleet));
        Ok(ask(self.leases.list(&ours)).await?.items)
    }
}

async fn ask<T>(request: impl Future<Output = kube::Result<T>>) -> Result<T> {
    timeout(LONGEST, request).await.map_err(|_| unavailable("it is too busy to answer"))?.map_err(describe)
}

fn describe(error: kube::Error) -> RegistryError {
    match &error {
        kube::Error::Api(status) => unavailable(&status.message),
        _ => unavailable(&root_cause(&error)),
    }
}

fn unavailable(cause: &str) -> RegistryError {
    RegistryError::Kubernetes(cause.into())
}

fn stored_in(map: &ConfigMap) -> Stored {
    let text = map.data.as_ref().and_then(|it| it.get("text")).cloned().unwrap_or_default();
    Stored { text, revision: map.metadata.resource_version.clone().unwrap_or_default() }
}

/// Makes any text fit for a name or a label.
fn hash(text: &str) -> String {
    Digest::of(text.as_bytes()).to_string()[..24].into()
}
