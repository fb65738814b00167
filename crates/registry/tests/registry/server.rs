//! Real etcd processes.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    process::{Child, Command, Stdio},
};

use chainload_registry::{Backend, EtcdConfig};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::until;

pub struct Etcd {
    /// A loopback address of its own, so that nothing takes its port while it is down.
    pub ip: Ipv4Addr,
    cluster: String,
    data: TempDir,
    process: Option<Child>,
}

const CLIENT_PORT: u16 = 12379;

impl Etcd {
    pub async fn start() -> Self {
        Self::cluster(1).await.remove(0)
    }

    pub async fn cluster(size: usize) -> Vec<Self> {
        let draw = |_| Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let ips: Vec<_> = (0..size).map(draw).collect();
        let cluster = ips.iter().map(|ip| format!("{ip}=http://{ip}:12380")).collect::<Vec<_>>().join(",");
        let member = |ip| Self { ip, cluster: cluster.clone(), data: TempDir::new().unwrap(), process: None };
        let mut members: Vec<_> = ips.into_iter().map(member).collect();
        members.iter_mut().for_each(|member| member.spawn("http", &[]));
        for member in &members {
            until("etcd's start", || member.post("kv/range", r#"{"key":"AA=="}"#)).await;
        }
        members
    }

    pub fn spawn(&mut self, scheme: &str, flags: &[String]) {
        let (url, peer_url) = (self.url(scheme), format!("http://{}:12380", self.ip));
        let process = Command::new("etcd")
            .args(["--name", &self.ip.to_string(), "--initial-cluster", &self.cluster])
            .args(["--listen-client-urls", &url, "--advertise-client-urls", &url])
            .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
            .arg("--data-dir")
            .arg(self.data.path())
            .args(flags)
            .stderr(Stdio::null())
            .spawn();
        self.process = Some(process.expect("these tests need etcd, which scripts/test fetches"));
    }

    pub fn url(&self, scheme: &str) -> String {
        format!("{scheme}://{}:{CLIENT_PORT}", self.ip)
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    pub fn empty(&mut self) {
        self.restore(TempDir::new().unwrap());
    }

    /// It restarts for this.
    pub fn back_up(&mut self) -> TempDir {
        self.kill();
        let backup = TempDir::new().unwrap();
        let copy = Command::new("cp").arg("-aT").args([self.data.path(), backup.path()]).status();
        assert!(copy.unwrap().success());
        self.spawn("http", &[]);
        backup
    }

    pub fn restore(&mut self, backup: TempDir) {
        self.kill();
        self.data = backup;
        self.spawn("http", &[]);
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    /// Calls etcd's JSON gateway, and says whether that worked.
    pub fn post(&self, method: &str, json: &str) -> bool {
        let Ok(mut stream) = TcpStream::connect(SocketAddr::from((self.ip, CLIENT_PORT))) else {
            return false;
        };
        stream.set_read_timeout(Some(crate::DEADLINE)).unwrap();
        let request = format!("POST /v3/{method} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{json}", json.len());
        let mut answer = String::new();
        _ = stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut answer));
        answer.starts_with("HTTP/1.0 200")
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn backend<'a>(members: impl IntoIterator<Item = &'a Etcd>) -> Backend {
    let endpoints = members.into_iter().map(|member| member.url("http")).collect();
    Backend::Etcd(EtcdConfig { endpoints, ..EtcdConfig::default() })
}
