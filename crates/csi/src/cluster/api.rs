//! Calls to the API server, as this pod's service account.

use std::{
    env, fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use reqwest::{Certificate, Method, Url, header::CONTENT_TYPE};
use serde_json::Value;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Api {
    http: reqwest::Client,
    server: Url,
    /// Read for each call, since the kubelet renews it.
    token: PathBuf,
}

#[derive(Debug)]
pub struct Refusal(pub reqwest::StatusCode, pub String);

impl Refusal {
    /// Whether the same call would be refused again. A token is renewed, and a timeout or a throttle passes.
    pub fn is_final(&self) -> bool {
        self.0.is_client_error() && ![401, 408, 429].contains(&self.0.as_u16())
    }
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the API server says {}: {}", self.0, self.1)
    }
}

impl Api {
    pub fn new(server: Option<String>, account: &Path) -> anyhow::Result<Self> {
        let server = server.or_else(own_cluster).context("this is not a pod, so give --api-server")?;
        let ca = account.join("ca.crt");
        let ca =
            fs::read(&ca).with_context(|| format!("cannot read {} (--service-account)", ca.display()))?;
        let http = reqwest::Client::builder().tls_certs_only(Certificate::from_pem_bundle(&ca)?);
        Ok(Self {
            http: http.no_proxy().timeout(TIMEOUT).build()?,
            server: server.parse().with_context(|| format!("{server} is no URL (--api-server)"))?,
            token: account.join("token"),
        })
    }

    pub async fn call(&self, method: Method, path: &str, body: Option<&Value>) -> anyhow::Result<Value> {
        let kind = if method == Method::PATCH { "application/merge-patch+json" } else { "application/json" };
        let mut request = self.http.request(method, self.server.join(path)?);
        if let Some(body) = body {
            request = request.header(CONTENT_TYPE, kind).body(body.to_string());
        }
        let answer = request.bearer_auth(fs::read_to_string(&self.token)?.trim()).send().await?;
        let status = answer.status();
        let said: Value = serde_json::from_slice(&answer.bytes().await?).unwrap_or_default();
        ensure!(status.is_success(), Refusal(status, said["message"].to_string()));
        Ok(said)
    }
}

fn own_cluster() -> Option<String> {
    let (host, port) = (env::var("KUBERNETES_SERVICE_HOST").ok()?, env::var("KUBERNETES_SERVICE_PORT").ok()?);
    Some(if host.contains(':') {
        format!("https://[{host}]:{port}")
    } else {
        format!("https://{host}:{port}")
    })
}
