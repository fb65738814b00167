//! The registry in etcd: configuration and reconnection.

mod client;
mod dial;
mod driver;
mod keys;
mod liveness;
mod login;
mod messages;
mod mirror;
mod requests;
mod session;

use std::{
    convert::Infallible,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_watchdog::Errand;
use parking_lot::Mutex;
use tonic::{
    Code, Status,
    transport::{Certificate, ClientTlsConfig, Endpoint, Identity},
};

pub use self::login::EtcdLogin;
use self::{
    client::{Client, describe},
    liveness::{Leases, Rivals},
    login::Login,
    session::Session,
};
use crate::{Peer, RegistryError, error::root_cause, patience::Patience, publisher::Reporter};

/// With a renewal every 3 s, this leaves 3 s of a 10 s lease in which to find another member.
const PATIENCE: Duration = Duration::from_secs(4);
/// Patience doubles while answers are late, so that an overloaded etcd is not asked again and again.
const MAX_PATIENCE: Duration = Duration::from_secs(16);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A file on a sound disk is read well within this.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(1);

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

/// How to reach them.
struct Members {
    config: EtcdConfig,
    /// As they were at the start.
    endpoints: Vec<Endpoint>,
    rereading: Errand<Result<Vec<Endpoint>, String>>,
}

pub struct Etcd {
    members: Arc<Members>,
    login: Option<Login>,
    /// The endpoint to try first: the one in use, or the one after the last that failed.
    favourite: AtomicUsize,
    /// They outlive connections, and with them our seniority.
    leases: Mutex<Option<Leases>>,
    /// The revision at which our entry among the members was created, or 0.
    created: AtomicI64,
    /// The last that etcd told us, or 0.
    revision: AtomicI64,
    /// For people's requests, by how long the session's reads take.
    patience: Patience,
}

impl Etcd {
    pub fn new(config: EtcdConfig) -> Result<Self, RegistryError> {
        let endpoints = config.endpoints()?;
        if endpoints.is_empty() {
            return Err(RegistryError::Invalid("etcd needs at least one URL".to_owned()));
        }
        let favourite = fastrand::usize(..endpoints.len()).into();
        let login = config.login.clone().map(Login::new);
        Ok(Self {
            members: Arc::new(Members { config, endpoints, rereading: Errand::default() }),
            login,
            favourite,
            leases: Mutex::default(),
            created: AtomicI64::default(),
            revision: AtomicI64::default(),
            patience: Patience::new(PATIENCE, PATIENCE, MAX_PATIENCE),
        })
    }

    async fn connect(&self, patience: Duration) -> Result<(Client, usize), Status> {
        Client::connect(&self.members.endpoints().await, self.favourite.load(Relaxed), patience).await
    }

    async fn admit(&self, client: &mut Client) -> Result<(), Status> {
        match &self.login {
            Some(login) => login.admit(client).await,
            None => Ok(()),
        }
    }

    async fn stay_registered(&self, me: &Peer, reporter: &Reporter) {
        let (mut backoff, mut patience, mut last_cause) = (FIRST_BACKOFF, PATIENCE, None);
        loop {
            let Err(status) = self.run_session(me, reporter, patience).await;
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
        let (mut client, at) = self.connect(patience).await?;
        self.favourite.store(at, Relaxed);
        let mut admitted = self.admit(&mut client).await;
        client.rivals = Some(Arc::new(Rivals {
            members: self.members.clone(),
            reporter: reporter.clone(),
            has_warned: false.into(),
        }));
        if admitted.is_ok() && self.revision.load(Relaxed) > 0 {
            admitted = self.take_pulse(&client, reporter).await;
        }
        let (failure, next) = match admitted {
            Err(refusal) => (refusal, at + 1),
            Ok(()) => tokio::select! {
                Err(failure) = Session::run(self, &client, me, reporter) => (failure, at + 1),
                better = self.await_better_member(&client, at, reporter) => {
                    (Status::deadline_exceeded("our member answers no reads, and another does"), better)
                }
            },
        };
        self.favourite.store(next, Relaxed);
        Err(failure)
    }
}

impl Members {
    /// Certificates are read for each connection, so that new ones need no restart.
    async fn endpoints(&self) -> Vec<Endpoint> {
        if self.endpoints.iter().all(|endpoint| endpoint.uri().scheme_str() == Some("http")) {
            return self.endpoints.clone();
        }
        let config = self.config.clone();
        let reread = self.rereading.run(move || config.endpoints().map_err(|error| error.to_string()));
        let reread = tokio::time::timeout(CERTIFICATE_TIMEOUT, reread).await.ok().flatten();
        reread.unwrap_or_else(|| Err("they cannot be read in time".into())).unwrap_or_else(|error| {
            tracing::warn!(%error, "using the certificates that were read at the start");
            self.endpoints.clone()
        })
    }
}

impl EtcdConfig {
    fn endpoints(&self) -> Result<Vec<Endpoint>, RegistryError> {
        self.endpoints.iter().map(|url| self.endpoint(url)).collect()
    }

    fn endpoint(&self, url: &str) -> Result<Endpoint, RegistryError> {
        // It is not repeated, since it may hold a password.
        if url.contains('@') {
            return Err(RegistryError::Invalid(
                "an etcd URL cannot hold credentials; use --etcd-user and --etcd-password-file".into(),
            ));
        }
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
