//! An agent that `run` starts for one user, or for one node of a job. It leaves nothing in memory when it ends.
//!
//! All of it is in one [`Home`]. This file is `run`'s side, and [`process`] is the agent's.

#![expect(unsafe_code, reason = "the standard library cannot start a process in a session of its own")]

mod address;
pub mod home;
pub mod job;
pub mod minder;
mod orders;
pub mod process;

use std::{
    env,
    fs::{self, DirBuilder, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    os::unix::{fs::DirBuilderExt, process::CommandExt},
    path::{Path, PathBuf, absolute},
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, anyhow, bail};
use chainload_model::Digest;
use nix::sys::signal::SigSet;

use self::{
    home::{BETWEEN_LOOKS, Home, is_deleted},
    job::Job,
    orders::{Order, Terms, Verdict, identify},
};
use crate::{
    secret::{SHARED_MEMORY, secret_in},
    units,
};

/// Of the agent's variables, these and its size are left for the user to set. The rest may be meant for a fleet.
const SETTINGS: [&str; 5] = ["NODE", "DOMAIN", "LISTEN", "ADVERTISE", "LOG_LEVEL"];
const RAM_SIZE: &str = "CHAINLOAD_RAM_SIZE";
/// A job's last `run` ends its agent. This is for when that was killed.
const AFTER_A_JOB: Duration = Duration::from_secs(2);
/// An agent's first files take a page each.
const TO_START_BYTES: u64 = 1 << 20;

pub struct OwnAgent {
    pub store: String,
    sources: &'static str,
    key: String,
    home: Home,
    /// Keeps the agent while we have no lease.
    presence: Option<File>,
    job: Option<Job>,
    terms: Terms,
    keep_warm: Duration,
    started: Option<Child>,
    /// The files of the leases that we have had.
    leases: Vec<PathBuf>,
}

impl OwnAgent {
    /// With no `store`, it has the user's own. This starts nothing yet.
    pub fn find(store: Option<&str>, job: Option<&str>, keep_warm: Duration) -> anyhow::Result<Self> {
        // The user's own store has copies, where another may name files at the hub.
        let is_offline = store.is_some() && chainload_store::is_hub_offline();
        let sources = if is_offline { "oci://,oci+http://" } else { "hf://,oci://,oci+http://" };
        let store = match store {
            Some(url) if url.contains("://") => url.to_owned(),
            Some(folder) => absolute(folder)?.to_string_lossy().into(),
            None => make_own_store()?,
        };
        let terms =
            Terms { store: identify(&store), ram_bytes: ram_bytes()?, settings: settings(), is_stale: false };
        let job = job.map(|job| make_users_folder().map(|folder| (job, folder))).transpose()?;
        let meeting = job.as_ref().map(|(job, folder)| (job, folder, identify(&folder.to_string_lossy())));
        // Only agents that read the same store may be shared.
        let key = (&store, &terms.store, sources, meeting, env::var_os("CHAINLOAD_NODE"));
        let key = Digest::of(format!("{key:?}").as_bytes()).short();
        let (home, presence) = enter(&key)?;
        let job =
            job.map(|(job, folder)| Job { home: home.clone(), registry: folder.join("jobs").join(job) });
        if let Some(job) = &job {
            job.end_on_a_signal()?;
            make_private(&job.mark())?;
        }
        let (presence, keep_warm) = (Some(presence), if job.is_some() { AFTER_A_JOB } else { keep_warm });
        Ok(Self {
            store,
            sources,
            key,
            home,
            presence,
            job,
            terms,
            keep_warm,
            started: None,
            leases: Vec::new(),
        })
    }

    pub fn socket(&self) -> PathBuf {
        self.home.socket()
    }

    /// Returns once an agent runs that suits us. `on_wait` may give up.
    pub fn join(&mut self, mut on_wait: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let (order, mut may_end_it) = (Order::Join { keep_warm: self.keep_warm }, true);
        while !self.ensure_running()? {
            let agents = order.send(&self.home.orders(), &mut on_wait)?;
            match agents.map(|it| self.terms.judge(&it, env::var_os(RAM_SIZE).is_some())) {
                Some(Verdict::Replace) => {
                    // Another `run` may start the next one, which is then judged in turn.
                    Order::Stop.send(&self.home.orders(), &mut on_wait)?;
                    on_wait().map(|()| thread::sleep(BETWEEN_LOOKS))?;
                }
                Some(Verdict::ReplaceIfUnused) if std::mem::take(&mut may_end_it) => {
                    self.presence = None;
                    self.home.end_if_unused();
                }
                Some(_) => break,
                None => on_wait().map(|()| thread::sleep(BETWEEN_LOOKS))?,
            }
        }
        Ok(())
    }

    /// Due whenever no agent answers. Returns whether it has started one, and fails if our last has given up.
    pub fn ensure_running(&mut self) -> anyhow::Result<bool> {
        if self.presence.as_ref().is_none_or(is_deleted) {
            self.presence = Some(enter(&self.key)?.1);
        }
        if let Some(agent) = &mut self.started {
            let status = agent.try_wait();
            if matches!(status, Ok(None)) {
                return Ok(false);
            }
            self.started = None;
            if status.ok().flatten().and_then(|it| it.code()).is_some_and(|it| it != 0) {
                match fs::read_to_string(self.home.log()).unwrap_or_default().trim() {
                    "" => bail!(
                        "its agent cannot start, and has written no log, as when {SHARED_MEMORY} is full"
                    ),
                    said => bail!("its agent cannot start: {said}"),
                }
            }
        }
        self.home.take_seat()?.map_or(Ok(false), |seat| self.start(seat).map(|()| true))
    }

    fn start(&mut self, seat: File) -> anyhow::Result<()> {
        Home::delete_abandoned();
        if Home::lacks_room(TO_START_BYTES) {
            Home::end_all_unused();
        }
        let mut command = our_program();
        for (name, _) in env::vars_os().filter(|it| it.0.as_encoded_bytes().starts_with(b"CHAINLOAD_")) {
            command.env_remove(name);
        }
        let listen =
            self.job.as_ref().and_then(|_| address::for_peers()).unwrap_or(Ipv4Addr::LOCALHOST.into());
        command.env("CHAINLOAD_LISTEN", SocketAddr::new(listen, 0).to_string());
        command.envs(self.terms.settings.clone()).env(RAM_SIZE, self.terms.ram_bytes.to_string());
        command.args(["agent", "--gate=off", "--socket-mode=600", "--sources", self.sources]);
        command.arg("--socket").arg(self.socket()).arg("--ram-dir").arg(self.home.ram());
        if let Some(job) = &self.job {
            let secret = secret_in(&make_users_folder()?)?;
            command.arg("--registry-dir").arg(&job.registry).arg("--secret-file").arg(secret);
        }
        command.env("CHAINLOAD_STORE", &self.store);
        command.env(process::TERMS, serde_json::to_string(&(&self.terms, self.keep_warm))?);
        command.current_dir("/").stdin(seat).stdout(Stdio::null()).stderr(File::create(self.home.log())?);
        let detach = || {
            rustix::process::setsid()?;
            SigSet::empty().thread_set_mask().map_err(io::Error::from)
        };
        // SAFETY: the closure makes only system calls.
        unsafe { command.pre_exec(detach) };
        self.started = Some(command.spawn().context("cannot start an agent")?);
        Ok(())
    }
}

impl Drop for OwnAgent {
    fn drop(&mut self) {
        self.presence = None;
        self.job.take().into_iter().for_each(|it| it.end(&self.leases));
    }
}

/// By its own name, unless an upgrade has replaced that file.
pub fn our_program() -> Command {
    Command::new(env::current_exe().ok().filter(|it| it.exists()).unwrap_or("/proc/self/exe".into()))
}

fn enter(key: &str) -> anyhow::Result<(Home, File)> {
    Home::enter(key).with_context(|| format!("cannot make a folder in {SHARED_MEMORY} for an agent"))
}

fn ram_bytes() -> anyhow::Result<u64> {
    if let Some(size) = env::var_os(RAM_SIZE) {
        return units::parse_size(&size.to_string_lossy()).map_err(|cause| anyhow!("{RAM_SIZE}: {cause}"));
    }
    let room = rustix::fs::statvfs(SHARED_MEMORY).map(|it| it.f_blocks * it.f_frsize)?;
    let half_of_memory = chainload_agent::default_ram_bytes() * 2;
    Ok(if room == 0 { half_of_memory } else { half_of_memory.min(room) })
}

fn settings() -> Vec<(String, String)> {
    let release = ("_CHAINLOAD_RELEASE".into(), env!("CARGO_PKG_VERSION").into());
    let names = SETTINGS.iter().map(|it| format!("CHAINLOAD_{it}"));
    names.filter_map(|name| Some((name.clone(), env::var(name).ok()?))).chain([release]).collect()
}

pub fn users_folder() -> anyhow::Result<PathBuf> {
    let chosen = chainload_store::path_in_variable("XDG_CACHE_HOME").filter(|it| it.is_absolute());
    let cache = chosen.or_else(|| Some(env::home_dir()?.join(".cache")));
    Ok(cache.context("there is no home folder for models; set XDG_CACHE_HOME")?.join("chainload"))
}

fn make_users_folder() -> anyhow::Result<PathBuf> {
    users_folder().and_then(|folder| make_private(&folder).map(|()| folder))
}

/// It may not exist yet.
pub fn own_store() -> anyhow::Result<PathBuf> {
    Ok(users_folder()?.join("store"))
}

fn make_own_store() -> anyhow::Result<String> {
    let store = own_store()?;
    // An agent takes an empty store for a mount that is missing.
    make_private(&store.join(".chainload"))?;
    store.into_os_string().into_string().ok().context("the path of the cache folder must be UTF-8")
}

fn make_private(folder: &Path) -> anyhow::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}; set XDG_CACHE_HOME to a folder of yours", folder.display()))
}
