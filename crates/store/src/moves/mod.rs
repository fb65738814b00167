//! An entry that changes, such as a tag. Each move has a number, and the highest wins, so a request that lands late
//! overwrites nothing newer.
//!
//! ```text
//! HEAD           has a recent move's number, and a copy of it. Readers start there, and go up.
//! HEAD@N.taken   number N is used up. These have no gaps.
//! HEAD@N.to-HEX  a tag's move N will name the version whose digest begins so
//! HEAD@N         move N. Only its number's winner writes it, and may have died first.
//! HEAD@N.fenced  when a later writer did not find move N, and so may pass over it
//! HEAD@turn      the word of whoever last tried for a number
//! ```
//!
//! Only `GET` and `PUT` are used, with no listing, lock or condition, since some stores lack or ignore each of those.
//! But a store must say what it lacks: by 404, or else in a listing.

pub mod announced;
pub mod change;
pub mod format;
pub mod series;

use std::{
    fmt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use self::format::{encode_numbers, unix_nanos};
use crate::{Store, StoreError, backend::Backend, layout::parse_path, retry::retrying};

const MAX_MARK_BYTES: usize = 4096;
/// A server's pages for what it lacks may go on to give the path or the time.
const PAGE_START_BYTES: usize = 4;
/// A try for a number is lost only to a rival.
const MAX_TRIES: u32 = 100;
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// Above the head. It stops a server that claims to have every file.
const MAX_MOVES_AHEAD: u64 = 100_000;

pub struct Moves<'a> {
    pub store: &'a Store,
    /// The head's path.
    pub head: String,
    /// In a directory, new files keep this one's readers.
    pub forerunner: String,
}

impl<'a> Moves<'a> {
    pub fn new(store: &'a Store, head: String) -> Self {
        Self { store, forerunner: head.clone(), head }
    }

    pub fn path(&self, part: impl fmt::Display) -> String {
        format!("{}@{part}", self.head)
    }

    /// Repeats an attempt that gives `None` when a rival is in the way.
    pub async fn contend<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<Option<T>, StoreError>>,
    {
        for tries in 1..=MAX_TRIES {
            let began = tokio::time::Instant::now();
            if let Some(won) = attempt().await? {
                return Ok(won);
            }
            let pause = (began.elapsed() * tries * tries).min(LONGEST_PAUSE);
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
        }
        Err(StoreError::Contended(format!("{} keeps changing while we set it; try again", self.head)))
    }

    /// The next number above `known`, or `None` if a rival was in the way.
    ///
    /// At most one writer wins a number, as in Lamport's fast mutual exclusion. Of two that both saw it free, each wrote
    /// its word before either marked it taken, so the one whose word landed first reads another's.
    pub async fn take_number(&self, known: u64) -> Result<Option<u64>, StoreError> {
        let Some((number, word)) = retrying(|| self.try_for_free_number(known)).await? else {
            return Ok(None);
        };
        self.write(taken(number), word.clone()).await?;
        let turn = self.path("turn");
        match retrying(|| self.store.read_whole(&turn, MAX_MARK_BYTES)).await {
            Ok(last) if *last != *word.as_bytes() => Ok(None),
            Ok(_) | Err(StoreError::Missing(_)) => Ok(Some(number)),
            Err(error) => Err(error),
        }
    }

    /// Writes a new word, and gives a number that was free after that. A word that landed twice could win twice.
    async fn try_for_free_number(&self, known: u64) -> Result<Option<(u64, String)>, StoreError> {
        let mut number = self.last_taken(known).await? + 1;
        // Someone may have deleted the oldest files. To close such a gap would lead readers on to the old moves above it.
        while self.is_taken(number + 1).await? {
            number = self.last_taken(number + 1).await? + 1;
        }
        // All white space, which is how a mark is told from a web server's page for what it lacks.
        let word = encode_numbers([(); 2].map(|()| u64::from_le_bytes(crate::random())));
        self.write_once("turn", word.clone()).await?;
        Ok((!self.is_taken(number).await?).then_some((number, word)))
    }

    /// For a file that this text may reach twice, or late.
    pub async fn write(&self, part: impl fmt::Display, text: String) -> Result<(), StoreError> {
        retrying(|| self.write_once(&part, text.clone())).await
    }

    /// The same, and whether the file has landed or may yet.
    async fn send(&self, number: u64, text: String) -> (Result<(), StoreError>, bool) {
        let (path, may_land) = (self.path(number), AtomicBool::new(false));
        let attempt = || async {
            let outcome = self.store.write_once(&path, text.clone().into(), &self.forerunner).await;
            may_land.fetch_or(!outcome.as_ref().is_err_and(StoreError::is_permanent), Relaxed);
            outcome?;
            self.store.sync(&path).await
        };
        (retrying(attempt).await, may_land.into_inner())
    }

    async fn fence(&self, number: u64) -> Result<(), StoreError> {
        self.write(fenced(number), encode_numbers([unix_nanos()])).await
    }

    async fn is_fenced(&self, number: u64) -> Result<bool, StoreError> {
        retrying(|| self.has_mark(fenced(number))).await
    }

    async fn write_once(&self, part: impl fmt::Display, text: String) -> Result<(), StoreError> {
        self.write_at(&self.path(part), text).await
    }

    async fn write_at(&self, path: &str, text: String) -> Result<(), StoreError> {
        self.store.write_once(path, text.into(), &self.forerunner).await?;
        self.store.sync(path).await
    }

    pub async fn last_taken(&self, known: u64) -> Result<u64, StoreError> {
        for number in known..known + MAX_MOVES_AHEAD {
            if !self.is_taken(number + 1).await? {
                return Ok(number);
            }
        }
        Err(StoreError::Invalid(format!(
            "the moves of {} have no end; the store must answer 404 for what it lacks",
            self.head
        )))
    }

    pub async fn is_taken(&self, number: u64) -> Result<bool, StoreError> {
        self.has_mark(taken(number)).await
    }

    async fn has_mark(&self, part: String) -> Result<bool, StoreError> {
        let path = self.path(part);
        match self.store.read_whole(&path, MAX_MARK_BYTES).await {
            Ok(bytes) if bytes.trim_ascii().is_empty() => Ok(true),
            Err(StoreError::Missing(_)) => Ok(false),
            // It may be damaged, or hidden by another publisher's umask.
            Ok(_) | Err(StoreError::Damaged { .. } | StoreError::Denied { .. }) => self.exists(&path).await,
            Err(error) => Err(error),
        }
    }

    /// For a file that cannot be read or decoded. A web server has no listings, and some answer with a page for what they
    /// lack. So there a file exists if its answer is unlike that for a name that nobody writes.
    pub async fn exists(&self, path: &str) -> Result<bool, StoreError> {
        let cannot_tell = |cause| StoreError::Denied {
            path: path.into(),
            cause: format!(
                "it may only be absent, but the store must then answer 404, or allow a listing: {cause}"
            ),
        };
        let (Backend::Remote(web), Err(_)) = (&*self.store.backend, self.store.objects()) else {
            return self.store.lists(path).await.map_err(|error| match error {
                StoreError::Denied { cause, .. } | StoreError::Invalid(cause) => cannot_tell(cause),
                other => other,
            });
        };
        let answer = async |path: &str| match web.read_start(&parse_path(path)?, PAGE_START_BYTES).await {
            Ok(bytes) => Ok(Answer::Begins(bytes.iter().copied().take(PAGE_START_BYTES).collect())),
            Err(StoreError::Missing(_)) => Ok(Answer::Missing),
            Err(StoreError::Denied { cause, .. }) => Err(cannot_tell(cause)),
            Err(error) => Err(error),
        };
        let never = self.path(taken(0));
        let found = match answer(path).await {
            Ok(Answer::Missing) => return Ok(false),
            Err(StoreError::Denied { .. }) => None,
            found => Some(found?),
        };
        let lacking = answer(&never).await?;
        if found.as_ref() == Some(&lacking) {
            return Ok(false);
        }
        if answer(&never).await? != lacking {
            let cause = "the store must answer 404 for what it lacks";
            return Err(StoreError::Invalid(format!("cannot tell whether {path} exists; {cause}")));
        }
        Ok(true)
    }
}

#[derive(PartialEq)]
enum Answer {
    Missing,
    Begins(Vec<u8>),
}

fn taken(number: u64) -> String {
    format!("{number}.taken")
}

fn fenced(number: u64) -> String {
    format!("{number}.fenced")
}
