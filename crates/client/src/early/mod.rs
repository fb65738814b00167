//! Reading a version while its weights arrive.
//!
//! The directory alone says what has arrived: a file that opens is whole and verified. The agent is asked
//! only to wake us, or to say why the load has failed, so any wait simply carries on with the next agent.

mod announcement;
pub mod device;
mod files;
pub(crate) mod gate;
mod sealed;

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

pub use announcement::ARRIVING_VARIABLE;
pub use files::Files;
use serde::{Deserialize, Serialize};

use crate::{
    Client, Error, Lease, LoadOptions, ModelRef, Progress, Selection, Tensor,
    client::unexpected,
    protocol::{Reply, Request, Until},
    tensors::is_shard,
};

/// A leased version whose weights may still be on their way. They keep coming whether or not anyone waits.
#[derive(Debug, Serialize, Deserialize)]
pub struct Arriving {
    socket: PathBuf,
    model: ModelRef,
    path: PathBuf,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    part: Option<Selection>,
    /// Under `run --early`, the command has it instead.
    #[serde(skip)]
    lease: Option<Lease>,
    /// False if that is not known.
    #[serde(skip)]
    is_in_one_tier: bool,
}

impl Client {
    /// Like [`Self::load`], but returns as soon as every file but the weights is there.
    ///
    /// Behind a gate whose device this process cannot hold, it tells `on_progress` so, and waits for the whole version.
    pub fn load_early(
        &self,
        model: &ModelRef,
        options: &LoadOptions,
        on_progress: impl FnMut(&Progress),
    ) -> Result<Arriving, Error> {
        let lease = self.load(model, &LoadOptions { early: true, ..options.clone() }, on_progress)?;
        let arriving = self.arriving(model, &lease);
        Ok(Arriving { lease: Some(lease), ..arriving })
    }

    /// For waiting on a version while `lease`, or a copy of it, is held elsewhere.
    pub fn arriving(&self, model: &ModelRef, lease: &Lease) -> Arriving {
        let socket = std::path::absolute(self.socket()).unwrap_or_else(|_| self.socket().into());
        Arriving {
            socket,
            model: model.clone(),
            path: lease.path().into(),
            part: lease.last_look.part.clone(),
            lease: None,
            is_in_one_tier: !lease.is_spread,
        }
    }
}

impl Arriving {
    pub fn model(&self) -> &ModelRef {
        &self.model
    }

    /// A directory that lists every file. Opening one that has not arrived waits, or with no gate fails.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Waits for one file, named by its path in the version, and returns where it is.
    pub fn wait_for(&self, file: &str, timeout: Option<Duration>) -> Result<PathBuf, Error> {
        let path = self.path.join(file);
        self.wait_until(
            Until::File(file.into()),
            timeout,
            |_| {},
            move || gate::has_arrived(&path).then_some(path),
        )
    }

    /// Waits for the whole version.
    pub fn wait(&self, timeout: Option<Duration>, on_progress: impl FnMut(&Progress)) -> Result<(), Error> {
        self.wait_looking(Until::Whole, timeout, on_progress, || Ok(self.is_whole().then_some(())))
    }

    /// As [`Lease::check`]. Under `run`, which sees to that itself, it always passes.
    pub fn check(&self) -> Result<(), Error> {
        self.lease.as_ref().map_or(Ok(()), Lease::check)
    }

    pub fn is_whole(&self) -> bool {
        gate::look_at(&self.path, self.is_in_one_tier, files::have_all_arrived)
    }

    /// Each file's path in the version, as it lands. `timeout` bounds the wait for each.
    pub fn files(&self, timeout: Option<Duration>) -> Result<Files<'_>, Error> {
        Files::new(self, timeout)
    }

    /// Each tensor of each safetensors file, as the file lands. Nothing is copied.
    pub fn tensors(
        &self,
        timeout: Option<Duration>,
    ) -> Result<impl Iterator<Item = Result<Tensor, Error>>, Error> {
        let read = |file: String| match is_shard(&file) {
            true => Tensor::all_in(&self.path.join(file)),
            false => Ok(Vec::new()),
        };
        Ok(self.files(timeout)?.flat_map(move |file| match file.and_then(read) {
            Ok(tensors) => tensors.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }))
    }

    /// The JSON header of a safetensors file. It waits for the file only if the manifest lacks the header.
    pub fn header(&self, file: &str, timeout: Option<Duration>) -> Result<String, Error> {
        let path = self.path.join(file);
        if !gate::in_time(timeout, move || gate::has_arrived(&path))? {
            let request = Request::Describe { model: self.model.clone(), file: file.into() };
            match Client::new(&self.socket).ask_retrying(&request, timeout, |_| {})? {
                Reply::File { header: Some(header), .. } => return Ok(header),
                Reply::File { header: None, .. } => {}
                other => return Err(unexpected(&other)),
            }
        }
        let path = self.wait_for(file, timeout)?;
        read_header(&path).map_err(|source| Error::File { path, source })
    }

    /// `look` asks the gate, which may have been stopped.
    fn wait_until<T: Send + 'static>(
        &self,
        until: Until,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
        look: impl FnOnce() -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let left = || timeout.map(|it| it.saturating_sub(began.elapsed()));
        self.wait_looking(until, timeout, on_progress, || gate::in_time(left(), look.clone()))
    }

    /// The directory has the last word: a process that was paused may wake to a timeout, and to its files.
    fn wait_looking<T>(
        &self,
        until: Until,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
        mut look: impl FnMut() -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        if let Some(found) = look()? {
            return Ok(found);
        }
        let request = Request::Wait { model: self.model.clone(), until, part: self.part.clone() };
        let answer = Client::new(&self.socket).ask_retrying(&request, timeout, on_progress);
        look()?.ok_or_else(|| answer.err().unwrap_or_else(|| self.lost()))
    }

    /// The agent has the files, but they are not here.
    fn lost(&self) -> Error {
        let cause = "the agent has restarted with other tiers, or the lease has ended; load it again";
        Error::File { path: self.path.clone(), source: io::Error::new(io::ErrorKind::NotFound, cause) }
    }
}

fn read_header(path: &Path) -> io::Result<String> {
    let (mut file, mut length) = (File::open(path)?, [0; 8]);
    file.read_exact(&mut length)?;
    io::read_to_string(file.take(u64::from_le_bytes(length)))
}
