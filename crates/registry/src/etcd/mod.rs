//! The registry in etcd: configuration, reconnection, and the requests that people make.

mod client;
mod keys;
mod messages;
mod session;

use std::{
    convert::Infallible,
    fmt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tonic::{
    Code, Status,
    transport::{Certificate, ClientTlsConfig, Endpoint, Identity},
};

use self::{
    client::{Client, describe, root_cause},
    messages::{Delete, Deleted, LeaseId, Put, Range, Ranged},
    session::Session,
};
use crate::{Peer, RegistryError, Rollouts, publisher::Reporter};

/// With a renewal every 3 s, this leaves 3 s of a 10 s lease in which to find another member.
const PATIENCE: Duration = Duration::from_secs(4);
/// Patience doubles while answers are late, so that an overloaded etcd is not asked again and again.
const MAX_PATIENCE: Duration = Duration::from_secs(16);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// About as long as etcd takes to replace its leader.
const ELECTION: Duration = Duration::from_secs(1);
/// A member with an old log can spoil election after election.
const MOST_ELECTIONS: u32 = 30;
const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct EtcdConfig {
    /// `http://` or `https://` URLs of the members.
    pub endpoints: Vec<String>,
    /// PEM. Without it, `https://` trusts the system's roots.
    pub ca_file: Option<PathBuf>,
    /// PEM. This and `key_file` identify us to an etcd that asks.
    pub cert_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
    pub login: Option<EtcdLogin>,
}

#[derive(Clone)]
pub struct EtcdLogin {
    pub user: String,
    pub password: String,
}

impl fmt::Debug for EtcdLogin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("EtcdLogin").field("user", &self.user).finish_non_exhaustive()
    }
}

pub struct Etcd {
    config: EtcdConfig,
    /// As they were at the start.
    endpoints: Vec<Endpoint>,
    /// The endpoint to try first: the one in use, or the one after the last that failed.
    favourite: AtomicUsize,
    /// Zero until one is granted. It outlives connections, and with it our seniority.
    lease: AtomicI64,
}

impl Etcd {
    pub fn new(config: EtcdConfig) -> Result<Self, RegistryError> {
        let endpoints = config.endpoints()?;
        if endpoints.is_empty() {
            return Err(RegistryError::Invalid("etcd needs at least one URL".to_owned()));
        }
        let favourite = fastrand::usize(..endpoints.len()).into();
        Ok(Self { config, endpoints, favourite, lease: 0.into() })
    }

    /// Certificates are read for each connection, so that new ones need no restart.
    fn endpoints(&self) -> Vec<Endpoint> {
        self.config.endpoints().unwrap_or_else(|error| {
            tracing::warn!(%error, "using the certificates that were read at the start");
            self.endpoints.clone()
        })
    }

    pub async fn stay_registered(self: Arc<Self>, me: Peer, reporter: Reporter) {
        let (mut backoff, mut patience, mut last_cause) = (FIRST_BACKOFF, PATIENCE, None);
        loop {
            let Err(status) = self.run_session(&me, &reporter, patience).await;
            if reporter.is_current() {
                (backoff, patience, last_cause) = (FIRST_BACKOFF, PATIENCE, None);
            } else if status.code() == Code::DeadlineExceeded {
                patience = (patience * 2).min(MAX_PATIENCE);
            }
            if last_cause.replace(status.code()) != Some(status.code()) {
                tracing::warn!(
                    cause = describe(&status),
                    "etcd is unavailable; keeping the peers last known"
                );
            }
            reporter.failed();
            self.favourite.fetch_add(1, Relaxed);
            tokio::time::sleep(backoff.mul_f64(0.25 + 0.75 * fastrand::f64())).await;
            backoff = (backoff * 2).min(MAX_BACKOFF);
        }
    }

    async fn run_session(
        &self,
        me: &Peer,
        reporter: &Reporter,
        patience: Duration,
    ) -> Result<Infallible, Status> {
        let (mut client, at) =
            Client::connect(&self.endpoints(), self.favourite.load(Relaxed), patience).await?;
        self.favourite.store(at, Relaxed);
        reporter.connected();
        client.log_in(self.config.login.as_ref()).await?;
        Session::run(&client, me, &self.lease, reporter).await
    }

    pub async fn all_members(&self) -> Result<Vec<Peer>, RegistryError> {
        let found: Ranged = self.ask(client::RANGE, Range::under(keys::MEMBERS)).await?;
        Ok(found.kvs.iter().filter_map(keys::member).collect())
    }

    pub async fn rollouts(&self) -> Result<Rollouts, RegistryError> {
        let found: Ranged = self.ask(client::RANGE, Range::under(keys::ROLLOUTS)).await?;
        Ok(found.kvs.iter().filter_map(keys::rollout).collect())
    }

    pub async fn put_rollout(&self, id: &str, value: &serde_json::Value) -> Result<(), RegistryError> {
        let put = Put { key: format!("{}{id}", keys::ROLLOUTS), value: value.to_string(), lease: 0 };
        self.ask(client::PUT, put).await
    }

    pub async fn delete_rollout(&self, id: &str) -> Result<bool, RegistryError> {
        let deleted: Deleted =
            self.ask(client::DELETE, Delete { key: format!("{}{id}", keys::ROLLOUTS) }).await?;
        Ok(deleted.count > 0)
    }

    /// If this fails, the lease runs out by itself.
    pub async fn leave(&self) {
        let id = self.lease.swap(0, Relaxed);
        if id != 0 {
            _ = tokio::time::timeout(LEAVE_TIMEOUT, self.ask::<_, ()>(client::REVOKE, LeaseId { id })).await;
        }
    }

    /// These requests are rare. A connection of their own has a fresh token, and cannot hold up renewals.
    /// All are safe to repeat, so a member that takes the call and fails is passed over for the next.
    async fn ask<Q, A>(&self, method: &'static str, question: Q) -> Result<A, RegistryError>
    where
        Q: prost::Message + Clone + 'static,
        A: prost::Message + Default + 'static,
    {
        let failed = |status: Status| RegistryError::Etcd(describe(&status));
        let (mut first, mut tries_left) = (self.favourite.load(Relaxed), self.endpoints.len());
        let mut elections_left = MOST_ELECTIONS;
        loop {
            let (mut client, at) =
                Client::connect(&self.endpoints(), first, PATIENCE).await.map_err(failed)?;
            let ask = async {
                client.log_in(self.config.login.as_ref()).await?;
                client.call(method, question.clone()).await
            };
            match ask.await {
                Err(status) if elections_left > 0 && status.message().ends_with("no leader") => {
                    elections_left -= 1
                }
                Err(status)
                    if tries_left > 1
                        && matches!(status.code(), Code::DeadlineExceeded | Code::Unavailable) =>
                {
                    tries_left -= 1
                }
                answer => return answer.map_err(failed),
            }
            first = at + 1;
            tokio::time::sleep(ELECTION).await;
        }
    }
}

impl EtcdConfig {
    fn endpoints(&self) -> Result<Vec<Endpoint>, RegistryError> {
        self.endpoints.iter().map(|url| self.endpoint(url)).collect()
    }

    fn endpoint(&self, url: &str) -> Result<Endpoint, RegistryError> {
        let invalid = |cause: &str| RegistryError::Invalid(format!("cannot use etcd at `{url}`: {cause}"));
        let endpoint = Endpoint::from_shared(url.to_owned()).map_err(|error| invalid(&root_cause(&error)))?;
        match endpoint.uri().scheme_str() {
            Some("https") => endpoint.tls_config(self.tls()?).map_err(|error| invalid(&root_cause(&error))),
            Some("http") if self.ca_file.is_none() && self.cert_file.is_none() => Ok(endpoint),
            Some("http") => Err(invalid("certificates were given, so the URL must begin with https://")),
            _ => Err(invalid("the URL must begin with http:// or https://")),
        }
    }

    fn tls(&self) -> Result<ClientTlsConfig, RegistryError> {
        let read = |path: &PathBuf| {
            std::fs::read(path).map_err(|cause| RegistryError::File { path: path.clone(), cause })
        };
        let tls = match &self.ca_file {
            Some(ca) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read(ca)?)),
            None => ClientTlsConfig::new().with_native_roots(),
        };
        match (&self.cert_file, &self.key_file) {
            (Some(cert), Some(key)) => Ok(tls.identity(Identity::from_pem(read(cert)?, read(key)?))),
            (None, None) => Ok(tls),
            _ => Err(RegistryError::Invalid(
                "give both a certificate and a key for etcd, or neither".to_owned(),
            )),
        }
    }
}
