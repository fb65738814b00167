//! The registry in a directory that one user's agents share and poll, on one machine or on many.
//!
//! ```text
//! members/DOMAIN/NUMBER    a peer; lower numbers are senior
//! seats/NUMBER             likewise
//! marks/HASH               a peer that was alive when the file was written
//! record/NUMBER            the fleet's record; the highest counts
//! uses/NAME                a time of use, as its date
//! ```
//!
//! A disk may hang, so one thread of its own does the reading, and each change that must be synced gets another.

mod members;
mod overlap;
mod record;

use std::{
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    pin::pin,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use chainload_watchdog::Errand;
use tokio::{
    sync::{Mutex, mpsc, oneshot},
    time::timeout,
};

use self::members::{Look, Places};
use crate::{
    Peer, RegistryError, Roster,
    driver::{Driver, Stored},
    publisher::Reporter,
    record::Record,
};

const POLL: Duration = Duration::from_millis(100);
/// A large fleet polls less often: reading an entry takes about a thousandth of this.
const POLL_PER_ENTRY: Duration = Duration::from_millis(10);
/// Where machines share it, each entry is a request to a file server.
const SHARED_POLL: Duration = Duration::from_secs(2);
/// A poll that takes this long is logged, and the view counts as stale. A request gives up.
const HANG: Duration = Duration::from_secs(5);
/// A busy disk may take seconds to sync.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Directory {
    root: PathBuf,
    reader: mpsc::UnboundedSender<Job>,
    /// Each is answered after the next poll.
    refreshes:
        (mpsc::UnboundedSender<oneshot::Sender<()>>, Mutex<mpsc::UnboundedReceiver<oneshot::Sender<()>>>),
}

/// It is given the folder, once that has been made and has proved safe.
type Job = Box<dyn FnOnce(io::Result<&Path>) + Send>;

/// What one poll hands to the next.
#[derive(Default)]
struct Poller {
    places: Places,
    /// Of the record that was last reported.
    stamp: Option<Option<[u64; 3]>>,
}

impl Directory {
    /// Fails only for a folder that is seen to be unsafe. One that hangs or gives errors is a registry that is down.
    pub fn open(root: PathBuf) -> Result<Self, RegistryError> {
        let (reader, mut jobs) = mpsc::unbounded_channel::<Job>();
        let (refresh, refreshes) = mpsc::unbounded_channel();
        let directory = Self { root: root.clone(), reader, refreshes: (refresh, refreshes.into()) };
        let (tell, told) = std::sync::mpsc::channel();
        let read = move || {
            // Any other error is the kernel's.
            _ = tell.send(make(&root).err().filter(|it| it.raw_os_error().is_none()));
            let mut is_made = false;
            while let Some(job) = jobs.blocking_recv() {
                let made = if is_made { Ok(()) } else { make(&root) };
                is_made = made.is_ok();
                job(made.map(|()| &*root));
            }
        };
        thread::Builder::new()
            .name("registry".into())
            .spawn(read)
            .and_then(|_| told.recv_timeout(HANG).ok().flatten().map_or(Ok(()), Err))
            .map_err(|cause| directory.error(cause))?;
        Ok(directory)
    }

    async fn on_reader<T: Send + 'static>(
        &self,
        job: impl FnOnce(io::Result<&Path>) -> T + Send + 'static,
    ) -> T {
        let (answer, answered) = oneshot::channel();
        _ = self.reader.send(Box::new(move |root| {
            if !answer.is_closed() {
                _ = answer.send(job(root));
            }
        }));
        answered.await.expect("the reader outlives its directory")
    }

    async fn look<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, RegistryError> {
        let outcome =
            timeout(HANG, self.on_reader(|root| job(root?))).await.unwrap_or_else(|late| Err(late.into()));
        outcome.map_err(|cause| self.error(cause))
    }

    fn error(&self, cause: io::Error) -> RegistryError {
        RegistryError::File { path: self.root.clone(), cause }
    }
}

fn make(root: &Path) -> io::Result<()> {
    let real = chainload_paths::make_dirs(root)?;
    if chainload_paths::is_shared(&real.metadata()?) {
        return Err(io::Error::other("other users can write there"));
    }
    fs::create_dir_all(root.join("members"))
}

#[async_trait]
impl Driver for Directory {
    fn addresses(&self) -> Vec<String> {
        vec![
            std::path::absolute(&self.root)
                .unwrap_or_default()
                .components()
                .collect::<PathBuf>()
                .display()
                .to_string(),
        ]
    }

    /// Polls by the clock, and whenever it is asked to.
    async fn take_part(&self, me: &Peer, reporter: &Reporter) {
        let (mut poller, mut warned, mut waiting) = (Poller::default(), false, Vec::new());
        let mut refreshes = self.refreshes.1.lock().await;
        loop {
            let mut fail = |error: io::Error| {
                if !std::mem::replace(&mut warned, true) {
                    let error = self.error(error);
                    tracing::warn!(%error, "the registry directory failed; keeping the last view");
                }
                reporter.failed();
                POLL
            };
            let (me, teller) = (me.clone(), reporter.clone());
            let mut polling =
                pin!(self.on_reader(move |root| (root.and_then(|it| poller.poll(it, &me, &teller)), poller)));
            let outcome;
            (outcome, poller) = loop {
                match timeout(HANG, &mut polling).await {
                    Ok(polled) => break polled,
                    Err(_) => _ = fail(io::ErrorKind::TimedOut.into()),
                }
            };
            let gap = outcome.unwrap_or_else(fail);
            warned &= !reporter.is_current();
            waiting.drain(..).for_each(|done| reporter.flush(done));
            _ = timeout(gap, refreshes.recv_many(&mut waiting, usize::MAX)).await;
        }
    }

    /// Our places have gone with the task, or go with the poll that it had begun.
    async fn leave(&self) {
        self.on_reader(|_| ()).await
    }

    async fn refresh(&self) {
        let (done, refreshed) = oneshot::channel();
        _ = self.refreshes.0.send(done);
        _ = refreshed.await;
    }

    async fn roster(&self, _: &Reporter) -> Result<Roster, RegistryError> {
        self.look(|root| Look::at(root).roster()).await
    }

    async fn read(&self) -> Result<Stored, RegistryError> {
        self.look(record::read).await
    }

    async fn swap(&self, revision: &str, text: String) -> Result<bool, RegistryError> {
        let (root, revision, errand) = (self.root.clone(), revision.to_owned(), Errand::default());
        let swap =
            errand.run(move || record::swap(&root, &revision, &text).map_err(|error| error.to_string()));
        let outcome = timeout(WRITE_TIMEOUT, swap).await.ok().flatten().unwrap_or(Err("it hangs".into()));
        outcome.map_err(|cause| self.error(io::Error::other(cause)))
    }

    async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError> {
        let paths = Vec::from_iter(names.iter().map(|it| self.root.join("uses").join(it)));
        self.look(move |_| paths.iter().map(|it| time_of(it)).collect()).await
    }

    async fn raise_time_of_use(&self, name: &str, time: f64, enough: f64) -> Result<(), RegistryError> {
        let name = name.to_owned();
        self.look(move |root| {
            let folder = root.join("uses");
            if time_of(&folder.join(&name))?.is_some_and(|it| it >= enough) {
                return Ok(());
            }
            fs::create_dir_all(&folder)?;
            File::create(folder.join(name))?.set_modified(UNIX_EPOCH + Duration::from_secs_f64(time))
        })
        .await
    }

    async fn names_of_uses(&self, start: &str) -> Result<Vec<String>, RegistryError> {
        let list = |root: &Path| {
            let entries = if_there(fs::read_dir(root.join("uses")))?.into_iter().flatten();
            entries.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect()
        };
        let names: Vec<String> = self.look(list).await?;
        Ok(names.into_iter().filter(|it| it.starts_with(start)).collect())
    }

    async fn forget_time_of_use(&self, name: &str) -> Result<(), RegistryError> {
        let path = self.root.join("uses").join(name);
        self.look(move |_| if_there(fs::remove_file(path)).map(drop)).await
    }

    async fn earlier_rollouts(&self) -> Result<Record, RegistryError> {
        self.look(record::earlier_rollouts).await
    }
}

impl Poller {
    /// Returns how long to rest.
    fn poll(&mut self, root: &Path, me: &Peer, reporter: &Reporter) -> io::Result<Duration> {
        let look = Look::at(root);
        let view = self.places.renew(&look, me, reporter)?;
        let gap = POLL + POLL_PER_ENTRY * (view.members.len() + view.seats.len()) as u32;
        reporter.listed(view, self.places.term);
        let stamp = Some(record::stamp(root)?);
        if stamp != self.stamp {
            reporter.stored(&record::read(root)?.text);
            self.stamp = stamp;
        }
        Ok(if look.has_met_other_machines() { SHARED_POLL } else { gap })
    }
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn time_of(path: &Path) -> io::Result<Option<f64>> {
    let Some(found) = if_there(path.metadata())? else { return Ok(None) };
    Ok(Some(found.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()))
}

fn number_of(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.parse().ok()
}

/// It is private, since whoever can open an entry can lock it, and so keep a dead peer alive.
fn new_draft(folder: &Path) -> io::Result<(PathBuf, File)> {
    fs::create_dir_all(folder)?;
    let path = folder.join(format!(".{}-{:x}", std::process::id(), fastrand::u64(..)));
    File::options().write(true).create_new(true).mode(0o600).open(&path).map(|file| (path, file))
}

/// Without drafts.
fn entries_in(folder: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries =
        if_there(fs::read_dir(folder))?.into_iter().flatten().collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    Ok(entries)
}

/// The same, sorted.
fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::from_iter(entries_in(folder)?.iter().map(fs::DirEntry::path));
    paths.sort();
    Ok(paths)
}
