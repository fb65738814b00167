//! Real gates, on real mounts. A model's weights stay in storage until the test lets them go.

mod deaths;
mod heirs;
mod old_kernels;
mod outsiders;
mod parts;
mod programs;
mod room;
mod rot;
mod rust_readers;
mod users;
mod volumes;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    path::Path,
    process::{Command, Stdio},
    sync::mpsc::{self, Receiver},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use chainload_lab::wait_until;
use rustix::process::{Pid, Signal, kill_process};

use super::{CHUNK, Host};
use crate::cli::Background;

const KINDS: [&str; 2] = ["--gate=auto", "--gate=binds"];
/// Neither tier can hold the model alone.
const SPREAD: [&str; 3] = ["--accel-dir=home/accel", "--accel-size=400KB", "--ram-size=400KB"];
const SAME: &str = "diff -r --no-dereference $M/ $TRUTH && echo same";

struct Rig {
    agent: Option<Background>,
    host: Host,
    model: String,
    flags: Vec<String>,
    _bystander: Bystander,
}

/// A process that sees every mount of the test, and must come to no harm.
struct Bystander(Shell);

/// A shell under `run`, with the model in `$M` and its source in `$TRUTH`.
struct Shell {
    run: Background,
    lines: Receiver<String>,
}

impl Rig {
    /// `None`, so that the test is skipped, if it may not mount.
    fn new(flags: &[&str]) -> Result<Option<Self>> {
        chainload_abilities::has_fuse().then(|| Self::on(Host::new()?, flags)).transpose()
    }

    fn on(host: Host, flags: &[&str]) -> Result<Self> {
        let long = format!("sub/{}", "x".repeat(150));
        host.folder(&format!("store/m/{long}"), 0o755)?;
        let weights = [("late.bin", 4 * CHUNK), (&*format!("{long}/late.bin"), 4 * CHUNK)];
        let model = host.publish_as("m", &[weights, [("config.json", 9), ("sub/empty", 0)]].concat())?;
        let (listener, dir) = (TcpListener::bind("127.0.0.1:0")?, host.path(""));
        let store = format!("--store=http://{}", listener.local_addr()?);
        thread::spawn(move || {
            for (client, dir) in listener.incoming().flatten().zip(std::iter::repeat(dir)) {
                thread::spawn(move || serve(client, &dir));
            }
        });
        let flags = flags.iter().map(ToString::to_string).chain([store]).collect();
        let mut rig = Self { agent: None, host, model, flags, _bystander: Bystander::after("true")? };
        rig.start_agent().map(|()| rig)
    }

    fn start_agent(&mut self) -> Result<()> {
        self.agent = Some(self.host.agent(&Vec::from_iter(self.flags.iter().map(String::as_str)))?);
        Ok(())
    }

    fn let_the_weights_go(&self) -> Result<()> {
        Ok(fs::write(self.host.path("let"), "")?)
    }

    fn early(&self) -> Result<Shell> {
        let mut shell = self.shell(&[], &["--early"])?;
        shell.ask("echo").with_context(|| self.notes()).map(|_| shell)
    }

    /// `around` is a command that `run` is started by.
    fn shell(&self, around: &[&str], flags: &[&str]) -> Result<Shell> {
        let mut run = self.host.program(None, "env");
        // The build's directory may be closed to other users.
        run.args(["sh", "-c", r#"exec "$@" 9<"$0""#, crate::BINARY]).args(around);
        run.args(["/proc/self/fd/9", "run", &self.model]).args(flags).args(["--", "env", "M={}", "sh"]);
        // An earlier shell keeps its own file, or it would write over this one's words.
        _ = fs::remove_file(self.host.path("notes"));
        run.env("TRUTH", self.host.path("store/m")).stderr(fs::File::create(self.host.path("notes"))?);
        Shell::start(run)
    }

    /// The last shell's standard error.
    fn notes(&self) -> String {
        fs::read_to_string(self.host.path("notes")).unwrap_or_default()
    }

    /// The keeper and the server of the agent's latest gate.
    fn gate(&self) -> Result<[u32; 2]> {
        let mut found = None;
        let agent = self.agent.as_ref().context("no agent")?.0.id();
        wait_until("the gate has a server", || {
            found = gate_under(agent).and_then(|keeper| Some([keeper, gate_under(keeper)?]));
            found.is_some()
        })?;
        found.context("no gate")
    }

    /// Does `work` while the gate is stopped.
    fn while_frozen<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let gate = self.gate()?;
        gate.into_iter().try_for_each(|pid| signal(pid, Signal::STOP))?;
        // The thread that answers the kernel. Under binds another may be waiting for it, and so never stop.
        let has_stopped =
            |it: fs::DirEntry| fs::read_to_string(it.path().join("stat")).unwrap().contains("(fuser-0) T ");
        let threads = || fs::read_dir(format!("/proc/{}/task", gate[1])).unwrap().flatten();
        let outcome = wait_until("the gate stops", || threads().any(has_stopped)).and_then(|()| work());
        gate.into_iter().for_each(|pid| _ = signal(pid, Signal::CONT));
        outcome
    }

    fn leaves_no_mount(&self) -> Result<()> {
        wait_until("nothing is mounted", || mounts(&self.host).is_empty())
    }
}

impl Bystander {
    fn after(script: &str) -> Result<Self> {
        let mut shell = Shell::start(Command::new("sh"))?;
        assert_eq!(shell.ask(&format!("{script} && echo up"))?, "up");
        Ok(Self(shell))
    }
}

impl Drop for Bystander {
    fn drop(&mut self) {
        assert!(thread::panicking() || self.0.ask("echo").is_ok(), "a bystander was stopped or killed");
    }
}

impl Shell {
    /// Makes the test, and all that it starts, readers of this shell's gate, for as long as the result is kept.
    fn join(&mut self) -> Result<fs::File> {
        let fifo = Path::new(&self.ask("realpath $M")?.replace("/gates/", "/")).with_file_name("gate-alive");
        Ok(fs::File::open(fifo)?)
    }

    fn start(mut run: Command) -> Result<Self> {
        let mut run = Background(run.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let (mut printed, (print, lines)) = (run.lines(), mpsc::channel());
        thread::spawn(move || printed.try_for_each(|line| print.send(line)));
        Ok(Self { run, lines })
    }

    fn say(&mut self, script: &str) -> Result<()> {
        Ok(writeln!(self.run.0.stdin.as_ref().context("it was piped")?, "{script}")?)
    }

    fn hear(&mut self) -> Result<String> {
        Ok(self.lines.recv_timeout(Duration::from_secs(60))?)
    }

    fn ask(&mut self, script: &str) -> Result<String> {
        self.say(&format!("{{ {script}; }} 2>&1 || echo failed")).and_then(|()| self.hear())
    }

    /// Starts a program in the background, and returns its pid once it waits in the gate.
    fn begin(&mut self, program: &str) -> Result<u32> {
        let pid = self.ask(&format!("{program} & echo $!"))?.parse()?;
        let mut times_in_a_row = 0;
        wait_until("it waits in the gate", || {
            let place = fs::read_to_string(format!("/proc/{pid}/wchan")).unwrap_or_default();
            let waits = place.contains("fuse") || place.contains("request_wait_answer");
            times_in_a_row = if waits { times_in_a_row + 1 } else { 0 };
            times_in_a_row > 5
        })?;
        Ok(pid)
    }

    fn end(mut self) -> Result<i32> {
        drop(self.run.0.stdin.take());
        self.run.exit_code()
    }
}

fn serve(mut client: TcpStream, dir: &Path) -> Result<()> {
    let head =
        Vec::from_iter(BufReader::new(&client).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let path = head.first().and_then(|line| line.split(' ').nth(1)).context("no request")?;
    wait_until("the weights are let go", || !path.contains("late") || dir.join("let").exists())?;
    if dir.join("denied").exists() {
        return Ok(client.write_all(b"HTTP/1.1 403 \r\ncontent-length: 0\r\nconnection: close\r\n\r\n")?);
    }
    let Ok(bytes) = fs::read(dir.join(format!("store{path}"))) else {
        return Ok(client.write_all(b"HTTP/1.1 404 \r\ncontent-length: 0\r\nconnection: close\r\n\r\n")?);
    };
    let range = head.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let (status, first, end) = match range {
        Some((first, last)) => (206, first.parse()?, bytes.len().min(last.parse::<usize>()? + 1)),
        None => (200, 0, bytes.len()),
    };
    write!(client, "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n", end - first)?;
    write!(client, "content-range: bytes {first}-{}/{}\r\n\r\n", end - 1, bytes.len())?;
    Ok(client.write_all(&bytes[first..end])?)
}

pub(super) fn mounts(host: &Host) -> Vec<String> {
    let all = fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    let points =
        all.lines().filter(|line| line.contains(" fuse.chainload ")).filter_map(|it| it.split(' ').nth(1));
    points.filter(|point| Path::new(point).starts_with(host.path(""))).map(str::to_owned).collect()
}

fn gate_under(parent: u32) -> Option<u32> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).ok()?.flatten();
    let children =
        String::from_iter(threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()));
    children.split_whitespace().filter_map(|pid| pid.parse().ok()).filter(|&pid| is_a_gate(pid)).max()
}

fn is_a_gate(pid: u32) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.contains("(model-gate) ") && !stat.contains(") Z ")
}

fn signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("no pid")?, signal)?)
}

fn kill(pids: &[u32]) -> Result<()> {
    pids.iter().try_for_each(|&pid| signal(pid, Signal::KILL)).and_then(|()| end(pids))
}

fn end(pids: &[u32]) -> Result<()> {
    // A process shows as a zombie once its first thread has ended, but its last one closes its files.
    let has_threads = |pid| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.starts_with("Name:\tmodel-gate\n") && !status.contains("\nThreads:\t1\n")
    };
    wait_until("the gate's processes end", || !pids.iter().any(|&pid| is_a_gate(pid) || has_threads(pid)))
}
