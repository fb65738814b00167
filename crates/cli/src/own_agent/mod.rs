//! An agent that `run` starts for one user, or for one node of a job. It leaves nothing in memory when it ends.
//!
//! All of it is in one [`Home`]. This file is `run`'s side, and [`process`] is the agent's.

#![expect(unsafe_code, reason = "the standard library cannot start a process in a session of its own")]

mod address;
mod home;
pub mod process;

use std::{
    env,
    fs::{self, DirBuilder, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    os::unix::{fs::DirBuilderExt, process::CommandExt},
    path::{Path, PathBuf, absolute},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, bail};
use chainload_model::Digest;

use self::home::Home;
use crate::secret::{SHARED_MEMORY, secret_in};

/// Of the agent's variables, these are left for the user to set. The rest may be meant for a fleet.
const SETTINGS: [&str; 6] = ["RAM_SIZE", "NODE", "DOMAIN", "LISTEN", "ADVERTISE", "LOG_LEVEL"];
/// A job's last `run` ends its agent. This is for when that was killed.
const AFTER_A_JOB: Duration = Duration::from_secs(2);

pub struct OwnAgent {
    pub store: String,
    home: Home,
    /// Keeps the agent while we have no lease.
    presence: Option<File>,
    /// The folder in which a job's agents find each other.
    registry: Option<PathBuf>,
    keep_warm: Duration,
    started: Option<Child>,
}

impl OwnAgent {
    /// With no `store`, it has the user's own.
    pub fn join(store: Option<&str>, job: Option<&str>, keep_warm: Duration) -> anyhow::Result<Self> {
        let store = match store {
            Some(url) if url.contains("://") => url.to_owned(),
            Some(folder) => absolute(folder)?.to_string_lossy().into(),
            None => own_store()?,
        };
        let registry = job.map(|job| users_folder().map(|it| it.join("jobs").join(job))).transpose()?;
        let key = format!("{store} {registry:?} {:?}", env::var_os("CHAINLOAD_NODE"));
        let (home, presence) = Home::enter(&Digest::of(key.as_bytes()).short())
            .with_context(|| format!("cannot make a folder in {SHARED_MEMORY} for an agent"))?;
        let keep_warm = if job.is_some() { AFTER_A_JOB } else { keep_warm };
        let mut agent = Self { store, home, presence: Some(presence), registry, keep_warm, started: None };
        if let Some(mark) = agent.mark() {
            make_private(&mark)?;
        }
        agent.ensure_running().map(|()| agent)
    }

    pub fn socket(&self) -> PathBuf {
        self.home.socket()
    }

    /// Also due whenever no agent answers. It fails if the one that we started has given up.
    pub fn ensure_running(&mut self) -> anyhow::Result<()> {
        if let Some(agent) = &mut self.started {
            match agent.try_wait() {
                Ok(None) => return Ok(()),
                Ok(Some(status)) if status.code().is_some_and(|it| it != 0) => {
                    let log = fs::read_to_string(self.home.log()).unwrap_or_default();
                    bail!("its agent cannot start: {}", log.trim());
                }
                _ => self.started = None,
            }
        }
        if let Some(seat) = self.home.take_seat()? {
            self.started = Some(self.start(seat).context("cannot start an agent")?);
        }
        Ok(())
    }

    /// From now on, only leases keep the agent.
    pub fn rely_on_leases(&mut self) {
        self.presence = None;
    }

    /// Tells a job's other nodes that this one needs the registry.
    fn mark(&self) -> Option<PathBuf> {
        let node =
            Digest::of(format!("{:?} {:?}", rustix::system::uname().nodename(), self.home.0).as_bytes());
        Some(self.registry.as_ref()?.join("nodes").join(node.short()))
    }

    fn start(&self, seat: File) -> anyhow::Result<Child> {
        let mut command = Command::new(env::current_exe()?);
        for (name, _) in env::vars_os() {
            let setting = name.to_str().and_then(|it| it.strip_prefix("CHAINLOAD_"));
            if setting.is_some_and(|it| !SETTINGS.contains(&it)) {
                command.env_remove(name);
            }
        }
        let room = rustix::fs::statvfs(SHARED_MEMORY).map(|it| it.f_blocks * it.f_frsize)?;
        let half_of_memory = chainload_agent::default_ram_bytes() * 2;
        let ram_bytes = if room == 0 { half_of_memory } else { half_of_memory.min(room) };
        let listen =
            self.registry.as_ref().and_then(|_| address::for_peers()).unwrap_or(Ipv4Addr::LOCALHOST.into());
        let defaults = [
            ("CHAINLOAD_RAM_SIZE", ram_bytes.to_string()),
            ("CHAINLOAD_LISTEN", SocketAddr::new(listen, 0).to_string()),
        ];
        command.envs(defaults.into_iter().filter(|(name, _)| env::var_os(name).is_none()));
        command.args(["agent", "--gate=off", "--socket-mode=600", "--sources=hf://,oci://,oci+http://"]);
        command.arg("--socket").arg(self.socket()).arg("--ram-dir").arg(self.home.ram());
        if let Some(registry) = &self.registry {
            command
                .arg("--registry-dir")
                .arg(registry)
                .arg("--secret-file")
                .arg(secret_in(&users_folder()?)?);
        }
        command.env("CHAINLOAD_STORE", &self.store);
        command.env(process::KEEP_WARM, self.keep_warm.as_secs_f64().to_string());
        command.current_dir("/").stdin(seat).stdout(Stdio::null()).stderr(File::create(self.home.log())?);
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(|| rustix::process::setsid().map(drop).map_err(io::Error::from)) };
        Ok(command.spawn()?)
    }
}

/// A scheduler kills whatever a job leaves, so its agent cannot be left to end by itself.
impl Drop for OwnAgent {
    fn drop(&mut self) {
        self.presence = None;
        let (Some(registry), Some(mark)) = (&self.registry, self.mark()) else { return };
        self.home.end_if_unused();
        // Only the last node's removal succeeds. One that comes later makes the registry again.
        if !self.home.0.exists()
            && fs::remove_dir(&mark).and_then(|()| fs::remove_dir(registry.join("nodes"))).is_ok()
        {
            _ = fs::remove_dir_all(registry);
        }
    }
}

pub fn users_folder() -> anyhow::Result<PathBuf> {
    let chosen = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let cache = chosen.or_else(|| Some(env::home_dir()?.join(".cache")));
    let folder = cache.context("there is no home folder for models; set XDG_CACHE_HOME")?.join("chainload");
    make_private(&folder).map(|()| folder)
}

fn own_store() -> anyhow::Result<String> {
    let store = users_folder()?.join("store");
    // An agent takes an empty store for a mount that is missing.
    make_private(&store.join(".chainload"))?;
    store.into_os_string().into_string().ok().context("the path of the cache folder must be UTF-8")
}

fn make_private(folder: &Path) -> anyhow::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}; set XDG_CACHE_HOME to a folder of yours", folder.display()))
}
