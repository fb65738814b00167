//! A real, one-member etcd.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Context;
use parking_lot::Mutex;

use crate::{
    janitor::{Janitor, Process},
    wait_until,
};

pub struct Etcd {
    pub client_addr: SocketAddr,
    member_addr: SocketAddr,
    data_dir: PathBuf,
    log: PathBuf,
    process: Mutex<Option<Process>>,
}

impl Etcd {
    pub fn new([client_addr, member_addr]: [SocketAddr; 2], home: &Path, log_dir: &Path) -> Self {
        let (data_dir, log) = (home.join("etcd"), log_dir.join("etcd.log"));
        Self { client_addr, member_addr, data_dir, log, process: Mutex::default() }
    }

    /// Returns once it serves clients.
    pub fn start(&self, janitor: &Janitor) -> anyhow::Result<()> {
        let [client, member] = [self.client_addr, self.member_addr].map(|addr| format!("http://{addr}"));
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new("etcd");
        command.arg("--data-dir").arg(&self.data_dir).stdout(log.try_clone()?).stderr(log);
        command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
        command.args(["--listen-peer-urls", &member, "--initial-cluster-token", &member]);
        let process = janitor.spawn(&mut command).context("install etcd (Debian: etcd-server)")?;
        *self.process.lock() = Some(process);
        wait_until("etcd is healthy", || self.is_healthy().unwrap_or(false))
    }

    pub fn kill(&self) {
        self.process.lock().take();
    }

    pub fn erase(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.data_dir)
    }

    fn is_healthy(&self) -> io::Result<bool> {
        let (mut stream, mut answer) = (TcpStream::connect(self.client_addr)?, String::new());
        stream.set_read_timeout(Some(std::time::Duration::from_secs(5)))?;
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut answer)?;
        Ok(answer.contains(r#""health":"true""#))
    }
}
