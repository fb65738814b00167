//! One `chainload run`, from asking for a model to letting go of it.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    os::unix::fs::FileExt,
    path::PathBuf,
    process::{ChildStdout, Command, Stdio},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow};
use parking_lot::Mutex;

use crate::{
    Model, Node,
    janitor::{Janitor, Process},
    wait_until,
};

/// Stands in for an inference server: says where the model is, and holds its lease until told to go.
const SERVER: [&str; 3] = ["sh", "-c", r#"echo "$CHAINLOAD_MODEL_DIR"; read _"#];

/// Dropping it cancels the load, or ends its lease.
pub struct Load<'c> {
    pub node: &'c Node,
    pub model: Model,
    pub asked: Instant,
    reader: Arc<Reader>,
    stderr: File,
}

#[derive(Clone, Debug)]
pub enum Outcome {
    /// The server started, `wait` after asking.
    Served { dir: PathBuf, wait: Duration },
    /// `run` ended without starting it. There is no code if it was killed.
    Refused { code: Option<i32> },
}

pub(crate) struct Reader {
    process: Mutex<Option<Process>>,
    /// The server's line and when it came; `None` inside if the output ended without one.
    answer: OnceLock<Option<(PathBuf, Instant)>>,
}

impl<'c> Load<'c> {
    pub(crate) fn start(
        node: &'c Node,
        model: &Model,
        janitor: &Janitor,
        mut run: Command,
    ) -> anyhow::Result<Self> {
        let stderr = tempfile::tempfile_in(&janitor.memory_dir)?;
        run.arg("--").args(SERVER).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr.try_clone()?);
        let asked = Instant::now();
        let mut process = janitor.spawn(&mut run)?;
        let stdout = process.0.stdout.take().expect("it was piped");
        let reader = Arc::new(Reader { process: Mutex::new(Some(process)), answer: OnceLock::new() });
        node.adopt(&reader);
        let listener = reader.clone();
        std::thread::spawn(move || listener.listen(stdout));
        Ok(Self { node, model: model.clone(), asked, reader, stderr })
    }

    /// `None` while it is still waiting.
    pub fn outcome(&self) -> Option<Outcome> {
        Some(match self.reader.answer.get()? {
            Some((dir, at)) => Outcome::Served { dir: dir.clone(), wait: *at - self.asked },
            None => match self.reader.process.lock().as_mut() {
                Some(process) => Outcome::Refused { code: process.0.try_wait().ok()??.code() },
                None => Outcome::Refused { code: None },
            },
        })
    }

    /// Waits for the outcome, whichever it is.
    pub fn settled(&self) -> anyhow::Result<Outcome> {
        wait_until("the load ends", || self.outcome().is_some()).with_context(|| self.story())?;
        Ok(self.outcome().expect("an outcome is final"))
    }

    /// Waits for the model, compares every byte with the source, and returns how long the server waited.
    /// Calling it again compares again.
    pub fn served(&self) -> anyhow::Result<Duration> {
        match self.settled()? {
            Outcome::Served { dir, wait } => self.model.check(&dir).map(|()| wait),
            Outcome::Refused { code } => Err(anyhow!("run ended with code {code:?}")),
        }
        .with_context(|| self.story())
    }

    /// Whether a reboot of its node has ended it.
    pub fn was_killed(&self) -> bool {
        self.reader.process.lock().is_none()
    }

    /// What `run` has written to standard error.
    pub fn stderr(&self) -> String {
        let mut bytes = vec![0; self.stderr.metadata().map_or(0, |file| file.len() as usize)];
        let _ = self.stderr.read_exact_at(&mut bytes, 0);
        String::from_utf8_lossy(&bytes).into_owned()
    }

    fn story(&self) -> String {
        let (model, node) = (&self.model.folder, &self.node.name);
        format!(
            "loading {model} on {node}\nrun said:\n{}\nthe agent said:\n{}",
            self.stderr(),
            self.node.log_tail()
        )
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        self.reader.kill();
    }
}

impl Reader {
    /// Kills `run`. The server, if it is a process of its own, ends as its input closes.
    pub(crate) fn kill(&self) {
        self.process.lock().take();
    }

    fn listen(&self, stdout: ChildStdout) {
        let line = BufReader::new(stdout).lines().next().and_then(Result::ok);
        let _ = self.answer.set(line.map(|dir| (dir.into(), Instant::now())));
    }
}
