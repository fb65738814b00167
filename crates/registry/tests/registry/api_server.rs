//! A real kube-apiserver, with an etcd of its own.

use std::{
    fs,
    net::SocketAddr,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use chainload_registry::{Backend, KubernetesConfig};
use k8s_openapi::api::core::v1::Namespace;
use kube::{Api, Client, Config, config::Kubeconfig};
use serde_json::json;
use tempfile::TempDir;

use crate::{DEADLINE, server::Etcd};

pub struct ApiServer {
    pub etcd: Etcd,
    dir: TempDir,
    process: Option<Child>,
}

impl ApiServer {
    pub async fn start() -> Self {
        let mut server = Self { etcd: Etcd::start().await, dir: TempDir::new().unwrap(), process: None };
        let (ip, token) = (server.etcd.ip, fastrand::u128(..).to_string());
        let made = rcgen::generate_simple_self_signed([ip.to_string()]).unwrap();
        let cluster = json!({"server": format!("https://{ip}:16443"), "certificate-authority": "cert"});
        let kubeconfig = json!({
            "clusters": [{"name": "it", "cluster": cluster}],
            "users": [{"name": "it", "user": {"token": token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        });
        for (name, text) in [
            ("cert", made.cert.pem()),
            ("key", made.signing_key.serialize_pem()),
            // Not an admin, whom no limit on requests would hold.
            ("tokens", format!("{token},agent,1")),
            ("kubeconfig", kubeconfig.to_string()),
        ] {
            fs::write(server.dir.path().join(name), text).unwrap();
        }
        server.spawn().await;
        server
    }

    pub async fn spawn(&mut self) {
        let (ip, log) = (self.etcd.ip, self.dir.path().join("log"));
        let process = Command::new("kube-apiserver")
            .current_dir(&self.dir)
            .env_clear()
            .envs(std::env::var_os("PATH").map(|it| ("PATH", it)))
            .args([format!("--bind-address={ip}"), format!("--advertise-address={ip}")])
            .args(["--etcd-servers", &self.etcd.url("http"), "--secure-port=16443"])
            .args(["--tls-cert-file=cert", "--tls-private-key-file=key", "--token-auth-file=tokens"])
            .args(["--service-account-key-file=cert", "--service-account-signing-key-file=key"])
            .args(["--service-account-issuer=test", "--endpoint-reconciler-type=none"])
            .args(["--service-cluster-ip-range=10.96.0.0/24", "--anonymous-auth=false"])
            .stdout(Stdio::null())
            .stderr(fs::File::create(&log).unwrap())
            .spawn();
        self.process = Some(process.expect("these tests need kube-apiserver, which scripts/test fetches"));
        let (began, namespaces) = (Instant::now(), Api::<Namespace>::all(self.client().await));
        while self.get("/readyz").await.is_none() || namespaces.get("default").await.is_err() {
            assert!(began.elapsed() < DEADLINE * 2, "{}", fs::read_to_string(&log).unwrap());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_child(self.process.as_ref().unwrap());
        rustix::process::kill_process(pid, signal).unwrap();
    }

    pub fn fleet(&self, fleet: &str) -> Backend {
        let kubeconfig = Some(self.dir.path().join("kubeconfig"));
        Backend::Kubernetes(KubernetesConfig { fleet: fleet.into(), kubeconfig })
    }

    pub fn addr(&self) -> SocketAddr {
        (self.etcd.ip, 16443).into()
    }

    pub fn fleet_behind(&self, proxy: SocketAddr) -> Backend {
        let [direct, path] = ["kubeconfig", "proxied"].map(|it| self.dir.path().join(it));
        let text = fs::read_to_string(direct).unwrap();
        fs::write(&path, text.replace(&self.addr().to_string(), &proxy.to_string())).unwrap();
        Backend::Kubernetes(KubernetesConfig { fleet: "fleet".into(), kubeconfig: Some(path) })
    }

    pub async fn client(&self) -> Client {
        let file = Kubeconfig::read_from(self.dir.path().join("kubeconfig")).unwrap();
        let mut config = Config::from_custom_kubeconfig(file, &Default::default()).await.unwrap();
        (config.proxy_url, config.default_retry) = (None, false);
        config.try_into().unwrap()
    }

    pub async fn get(&self, path: &str) -> Option<String> {
        let mut request = kube::core::Request::new("/").list(&Default::default()).unwrap();
        *request.uri_mut() = path.parse().unwrap();
        self.client().await.request_text(request).await.ok()
    }
}

impl Drop for ApiServer {
    fn drop(&mut self) {
        self.kill();
    }
}
