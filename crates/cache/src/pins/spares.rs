//! Whole copies of the list, in other places that last. A place may be a disk that hangs, so none is waited for long.
//!
//! A spare is named for its owner, so agents that share a place leave each other's alone. A place has an owner too, and
//! once the operator has deleted that, whatever list lies there is handed on.

use std::{
    fs,
    io::ErrorKind,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use chainload_model::Digest;
use parking_lot::Mutex;

use super::{
    file, is_lost_in_a_reboot,
    list::{List, OBEYED},
    owner,
};
use crate::PinFiles;

const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A write that takes longer goes on, and the next look makes sure of it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// Each is locked during its I/O.
pub(super) struct Spares(Vec<Arc<Mutex<Spare>>>);

struct Spare {
    path: PathBuf,
    /// Names this agent, unless the place is the state folder.
    me: Option<String>,
    is_anothers: bool,
    folder: file::FolderId,
    /// As it was last read or written. `None` if it could not be read, and so may be newer than ours.
    bytes: Option<Vec<u8>>,
}

impl Spares {
    /// The first lies beside the list.
    pub fn new(PinFiles { list, owner, other_places, .. }: &PinFiles) -> Self {
        let name = format!("spare-{}.json", Digest::of(owner.as_bytes()).short());
        let spare = |path, me| {
            Arc::new(Mutex::new(Spare { path, me, is_anothers: false, folder: None, bytes: None }))
        };
        let others = other_places.iter().map(|place| spare(place.join(&name), Some(owner.clone())));
        Self([spare(list.with_file_name(&name), None)].into_iter().chain(others).collect())
    }

    /// The file that gives a place to another agent.
    pub fn anothers(&self) -> Option<PathBuf> {
        self.0
            .iter()
            .find_map(|it| Some(it.try_lock().filter(|it| it.is_anothers)?.path.with_file_name(owner::OWNER)))
    }

    /// Those that may differ from the list that was last stored, which was these `bytes`.
    pub fn read(&self, bytes: Arc<Vec<u8>>) -> Vec<List> {
        self.on_each(READ_TIMEOUT, move |spare| spare.read(&bytes)).into_iter().flatten().collect()
    }

    /// Returns whether one that outlasts a reboot has it.
    pub fn write(&self, bytes: Arc<Vec<u8>>) -> bool {
        self.on_each(WRITE_TIMEOUT, move |spare| spare.write(&bytes)).contains(&true)
    }

    pub fn all_have(&self, bytes: &[u8]) -> bool {
        self.0.iter().all(|it| it.try_lock().is_none_or(|it| it.bytes.as_ref().is_none_or(|it| it == bytes)))
    }

    fn on_each<T: Send + 'static>(
        &self,
        timeout: Duration,
        work: impl Fn(&mut Spare) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let ((sender, results), end) = (mpsc::channel(), Instant::now() + timeout);
        for (place, spare) in self.0.iter().cloned().enumerate().filter(|it| !it.1.is_locked()) {
            let (sender, work) = (sender.clone(), work.clone());
            _ = thread::Builder::new().name("cache-spare".into()).spawn(move || {
                let result = spare.try_lock().map(|mut it| work(&mut it));
                result.map(|it| sender.send((place, it)).is_ok())
            });
        }
        drop(sender);
        let next = || results.recv_timeout(end.saturating_duration_since(Instant::now())).ok();
        let mut results = Vec::from_iter(std::iter::from_fn(next));
        results.sort_by_key(|it| it.0);
        results.into_iter().map(|it| it.1).collect()
    }
}

impl Spare {
    fn read(&mut self, known: &[u8]) -> Vec<List> {
        self.folder = file::folder_id(&self.path);
        self.bytes = file::read_bytes(&self.path).ok().map(Option::unwrap_or_default);
        let Some(bytes) = self.bytes.as_ref().filter(|it| it.is_empty() || *it != known) else {
            return Vec::new();
        };
        let (place, mut lists) =
            (file::folder_of(&self.path), Vec::from_iter(file::decode(&self.path, bytes)));
        let Some(me) = &self.me else { return lists };
        let owner = owner::of(place);
        self.is_anothers = owner.as_ref().is_ok_and(|it| it != me);
        let is_free = owner.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        // It may once have been the state folder.
        let is_ours = |name: &str| match name.strip_prefix("spare-").and_then(|it| it.strip_suffix(".json")) {
            Some(hash) => is_free && !hash.contains('-'),
            None => name == "pins.json" && (is_free || owner.as_ref().is_ok_and(|it| it == me)),
        };
        for entry in fs::read_dir(place).into_iter().flatten().flatten() {
            let Some(Ok(mut list)) =
                is_ours(&entry.file_name().to_string_lossy()).then(|| file::read(&entry.path()))
            else {
                continue;
            };
            list.notes.extend(list.old_obeyed.take().map(|it| (OBEYED.into(), it)));
            lists.push(list);
        }
        lists
    }

    fn write(&mut self, bytes: &[u8]) -> bool {
        let is_claimed =
            || self.me.as_ref().is_none_or(|me| owner::claim(file::folder_of(&self.path), me).is_ok());
        let has_it = self.bytes.as_ref().is_some_and(|it| {
            it == bytes || is_claimed() && file::write(&self.path, self.folder, bytes, false).is_ok()
        });
        if has_it {
            self.bytes = Some(bytes.into());
        }
        has_it && !is_lost_in_a_reboot(&self.path)
    }
}
