//! The calls that were given up on, and what they say about the next one.
//!
//! A stuck call counts against its file until that file answers, and against the device until anything does. One server of
//! a striped file system may be down, so a file that has not hung is tried even while the device is in doubt.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::mpsc::{Receiver, TryRecvError},
    time::{Duration, Instant},
};

use crate::pace::Sample;

/// Once this many files of a folder have hung, with no sign of life since, its other files are taken to hang too.
const MAX_FILES_OF_FOLDER: usize = 8;
/// The same for the device, which bounds the threads that are lost to untried files when all of it hangs.
const MAX_FILES: usize = 256;
/// Beyond this many stuck calls, no file gets trials of its own.
const MAX_CALLS: usize = 1024;

#[derive(Default)]
pub struct StuckCalls(Vec<Stuck>);

#[derive(Debug, PartialEq)]
pub enum Standing {
    Sound,
    /// Only other files have hung, but nothing has answered since.
    Untried,
    /// With the time at which a call was last given up on.
    Suspect(Instant),
}

struct Stuck {
    file: PathBuf,
    /// Yields how long the call took, once it is back.
    back: Receiver<Sample>,
    since: Instant,
    blames_file: bool,
    blames_device: bool,
}

impl StuckCalls {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_hanging(&self) -> bool {
        self.0.iter().any(|it| it.blames_device)
    }

    pub fn standing_of(&self, file: &Path) -> Standing {
        let blaming = self.0.iter().filter(|it| it.blames_file || it.blames_device);
        let Some(since) = blaming.map(|it| it.since).max() else { return Standing::Sound };
        let hung = BTreeSet::from_iter(self.0.iter().filter(|it| it.blames_device).map(|it| &it.file));
        if self.0.iter().any(|it| it.blames_file && it.file == file)
            || hung.iter().filter(|it| it.parent() == file.parent()).count() >= MAX_FILES_OF_FOLDER
            || hung.len() >= MAX_FILES
        {
            Standing::Suspect(since)
        } else if hung.is_empty() {
            Standing::Sound
        } else {
            Standing::Untried
        }
    }

    /// Whether a file that has hung is due a trial of its own. It rests for half as long as it has hung, and at `least` this.
    pub fn is_due(&self, file: &Path, least: Duration) -> bool {
        let own = self.0.iter().filter(|it| it.blames_file && it.file == file).map(|it| it.since);
        let has_rested = |(first, last): (Instant, Instant)| last.elapsed() >= least.max((last - first) / 2);
        self.len() < MAX_CALLS && own.clone().min().zip(own.max()).is_some_and(has_rested)
    }

    pub fn add(&mut self, file: &Path, back: Receiver<Sample>) {
        let (file, since) = (file.to_owned(), Instant::now());
        self.0.push(Stuck { file, back, since, blames_file: true, blames_device: true });
    }

    pub fn clear_file(&mut self, file: &Path) {
        self.0.iter_mut().for_each(|it| it.blames_file &= it.file != file);
    }

    pub fn clear_device(&mut self) {
        self.0.iter_mut().for_each(|it| it.blames_device = false);
    }

    /// Forgets the calls that are back, and gives how long they took.
    pub fn reap(&mut self) -> Vec<Sample> {
        let mut answered = Vec::new();
        self.0.retain(|stuck| {
            let heard = stuck.back.try_recv();
            let is_out = matches!(heard, Err(TryRecvError::Empty));
            answered.extend(heard.ok().map(|took| (took, stuck.file.clone())));
            is_out
        });
        answered.iter().for_each(|(_, file)| self.clear_file(file));
        answered.into_iter().map(|(took, _)| took).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn only_a_files_own_answer_clears_it() {
        let (mut stuck, [hung, other]) = (StuckCalls::default(), ["m/a", "m/b"].map(Path::new));
        stuck.add(hung, channel().1);
        assert_eq!(stuck.standing_of(other), Standing::Untried);
        stuck.clear_device();
        assert_eq!(stuck.standing_of(other), Standing::Sound);
        assert!(matches!(stuck.standing_of(hung), Standing::Suspect(_)));
        stuck.clear_file(hung);
        assert_eq!(stuck.standing_of(hung), Standing::Sound);
    }

    #[test]
    fn untried_files_cost_a_bounded_number_of_threads_and_no_folder_takes_them_all() {
        let mut stuck = StuckCalls::default();
        for folder in 1..40 {
            for file in (0..20).map(|file| PathBuf::from(format!("{folder}/{file}"))) {
                if !matches!(stuck.standing_of(&file), Standing::Suspect(_)) {
                    stuck.add(&file, channel().1);
                }
            }
            assert_eq!(stuck.len(), MAX_FILES.min(folder * MAX_FILES_OF_FOLDER));
        }
    }
}
