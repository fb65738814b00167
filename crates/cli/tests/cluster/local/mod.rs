//! One machine with hostile or clumsy users, bad memory, or too little of something.

mod accidents;
mod crowds;
mod daemons;
mod dates;
mod disguises;
mod disks;
mod exhaustion;
mod gate_service;
mod gates;
mod hand_over;
mod last_look;
mod leases;
mod manifests;
mod meetings;
mod memory;
mod oddities;
mod ownership;
mod parts;
mod proofs;
mod rot;
mod setup;
mod signals;
mod spoilt;
mod threads;
mod users;

use std::{
    fs::{self, File, Permissions},
    io::{BufRead, BufReader, Write},
    os::{
        fd::AsRawFd,
        unix::{
            fs::{PermissionsExt, chown},
            net::UnixStream,
            process::CommandExt,
        },
    },
    path::{Path, PathBuf},
    process::{Command, Output},
};

use anyhow::{Result, ensure};
use chainload_lab::wait_until;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{BINARY, cli::Background};

const AGENT_USER: u32 = 61_003;
const STRANGER: u32 = 61_004;
const CHUNK: usize = 64 << 10;

/// A folder in memory with a store, a socket and tiers, and nothing else in between.
struct Host {
    dir: TempDir,
    /// The build's directory may be closed to other users.
    binary: File,
    /// Of its agents and its readers.
    user: Option<u32>,
}

impl Host {
    fn new() -> Result<Self> {
        let host = Self { dir: TempDir::new_in("/dev/shm")?, binary: File::open(BINARY)?, user: None };
        host.folder("", 0o755)?;
        host.folder("store", 0o755)?;
        host.folder("home", 0o755)?;
        Ok(host)
    }

    /// `None`, so that the test is skipped, unless this is root.
    fn for_root() -> Result<Option<Self>> {
        chainload_abilities::has_root().then(Self::new).transpose()
    }

    fn unprivileged(mut self) -> Result<Self> {
        if rustix::process::geteuid().is_root() {
            chown(self.path("home"), Some(AGENT_USER), Some(AGENT_USER))?;
            self.user = Some(AGENT_USER);
        }
        Ok(self)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn folder(&self, name: &str, mode: u32) -> Result<PathBuf> {
        fs::create_dir_all(self.path(name))?;
        fs::set_permissions(self.path(name), Permissions::from_mode(mode))?;
        Ok(self.path(name))
    }

    /// For a test that goes on to change the tier, which stays immutable for up to a second after its last reader.
    fn load_until_idle(&self, model: &str) -> Result<PathBuf> {
        let dir = self.load(model)?;
        wait_until("the flag has gone", || !spoilt::is_immutable(&dir)).map(|()| dir)
    }

    /// Random files `0`, `1` and so on.
    fn publish(&self, name: &str, sizes: &[usize]) -> Result<String> {
        let files = sizes.iter().enumerate().map(|(at, &size)| (at.to_string(), size));
        self.publish_as(name, &Vec::from_iter(files))
    }

    fn publish_as(&self, name: &str, files: &[(impl AsRef<Path>, usize)]) -> Result<String> {
        let folder = self.folder(&format!("store/{name}"), 0o755)?;
        for (file, size) in files {
            let bytes: Vec<_> = std::iter::repeat_with(|| fastrand::u8(..)).take(*size).collect();
            fs::write(folder.join(file), bytes)?;
        }
        succeeds(
            self.command_as(None, &["publish", name, "--name", name, "--chunk-size", &CHUNK.to_string()]),
        )
    }

    fn command(&self, args: &[&str]) -> Command {
        self.command_as(self.user, args)
    }

    fn command_as(&self, user: Option<u32>, args: &[&str]) -> Command {
        let mut command = self.program(user, &format!("/proc/self/fd/{}", self.binary.as_raw_fd()));
        command.args(args);
        command
    }

    fn program(&self, user: Option<u32>, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.path("")).env("CHAINLOAD_LISTEN", "127.0.0.1:0").env("NO_COLOR", "1");
        for (variable, name) in [("STORE", "store"), ("SOCKET", "home/socket"), ("RAM_DIR", "home/ram")] {
            command.env(format!("CHAINLOAD_{variable}"), self.path(name));
        }
        command.env("CHAINLOAD_ALLOW_VOLATILE_PINS", "true");
        command.env("CHAINLOAD_RAM_SIZE", "3MB").env("CHAINLOAD_TIMEOUT", "30").env_remove("HOME");
        user.inspect(|&user| _ = command.uid(user).gid(user));
        command
    }

    fn agent(&self, flags: &[&str]) -> Result<Background> {
        self.start(self.command(&[&["agent"], flags].concat()), "home/socket")
    }

    /// An agent with this shell script run first, in a mount namespace of its own.
    fn agent_after(&self, script: &str, flags: &[&str]) -> Result<Option<Background>> {
        if !chainload_abilities::can_mount() {
            return Ok(None);
        }
        let mut agent = self.program(None, "unshare");
        agent
            .args(["--mount", "sh", "-c", &format!(r#"{script} && exec "$0" agent "$@""#), BINARY])
            .args(flags);
        self.start(agent, "home/socket").map(Some)
    }

    fn start(&self, mut agent: Command, socket: &str) -> Result<Background> {
        let log = File::options().create(true).append(true).open(self.path("log"))?;
        let mut agent = Background(agent.stderr(log).spawn()?);
        let answers = || UnixStream::connect(self.path(socket)).is_ok();
        wait_until("it answers or ends", || answers() || agent.0.try_wait().unwrap().is_some())?;
        ensure!(answers(), "the agent ended: {}", self.log());
        Ok(agent)
    }

    fn log(&self) -> String {
        fs::read_to_string(self.path("log")).unwrap_or_default()
    }

    fn run(&self, model: &str, script: &str) -> Command {
        self.command(&["run", model, "--", "sh", "-c", script, "{}"])
    }

    fn early(&self, model: &str, flags: &[&str], script: &str) -> Command {
        self.command(&[&["run", model, "--early"], flags, &["--", "sh", "-c", script, "{}"]].concat())
    }

    /// Loads a version, compares it with the store's, and returns its directory.
    fn load(&self, model: &str) -> Result<PathBuf> {
        let name = model.split('@').next().unwrap_or_default();
        Ok(succeeds(self.run(model, &format!("diff -r $0 store/{name} >&2 && echo $0")))?.into())
    }

    /// A command that has closed its copy of the lock.
    fn reader(&self, model: &str) -> Result<(Background, PathBuf)> {
        let script = "exec 100<&-; echo $0; exec sleep 600";
        let mut reader =
            Background::start(&mut self.command(&["run", model, "--", "bash", "-c", script, "{}"]))?;
        let dir = reader.lines().next();
        Ok((reader, dir.ok_or_else(|| anyhow::anyhow!("no reader started: {}", self.log()))?.into()))
    }

    /// One whose `run` is paused, and so keeps its lease whatever happens to the files.
    fn heedless_reader(&self, model: &str) -> Result<(Background, PathBuf)> {
        let (run, dir) = self.reader(model)?;
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&run.0),
            rustix::process::Signal::STOP,
        )?;
        Ok((run, dir))
    }

    fn connect(&self) -> Result<Line> {
        Ok(Line(BufReader::new(UnixStream::connect(self.path("home/socket"))?)))
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        gates::mounts(self)
            .iter()
            .for_each(|it| _ = rustix::mount::unmount(it, rustix::mount::UnmountFlags::DETACH));
        make_mutable(self.dir.path());
        let _ = Command::new("chmod").args(["-Rf", "u+w"]).arg(self.dir.path()).status();
    }
}

/// A bare connection to the socket.
struct Line(BufReader<UnixStream>);

impl Line {
    fn say(&mut self, op: &str, model: &str) -> Result<()> {
        self.send(json!({"protocol": 1, "op": op, "model": model}))
    }

    fn send(&mut self, request: Value) -> Result<()> {
        Ok(self.0.get_mut().write_all(format!("{request}\n").as_bytes())?)
    }

    fn ask(&mut self, op: &str, model: &str) -> Result<Value> {
        self.say(op, model)?;
        self.answer()
    }

    fn answer(&mut self) -> Result<Value> {
        loop {
            let mut line = String::new();
            self.0.read_line(&mut line)?;
            let reply: Value = serde_json::from_str(&line)?;
            if reply["event"] != "progress" {
                return Ok(reply);
            }
        }
    }
}

/// What it prints.
fn succeeds(mut command: Command) -> Result<String> {
    let Output { status, stdout, stderr } = command.output()?;
    ensure!(status.success(), "{:?} failed: {}", command.get_args(), String::from_utf8_lossy(&stderr));
    Ok(String::from_utf8(stdout)?.trim().to_owned())
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(dir).same_file_system(true).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

/// Neither rot nor a reboot heeds the immutable flag.
pub fn make_mutable(path: &Path) {
    _ = path.canonicalize().and_then(|path| Command::new("chattr").args(["-Rf", "-i"]).arg(path).status());
}

/// So that the agent neither sets the flag nor begins to mend in the middle of root's accident.
fn while_paused<T>(agent: &Background, dir: &Path, accident: impl FnOnce() -> Result<T>) -> Result<T> {
    use rustix::process::{Pid, Signal, kill_process};
    kill_process(Pid::from_child(&agent.0), Signal::STOP)?;
    make_mutable(dir);
    let outcome = accident();
    kill_process(Pid::from_child(&agent.0), Signal::CONT)?;
    outcome
}
