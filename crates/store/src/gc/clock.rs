//! The grace goes by the store's clock, which is read from the date that the store gives to a write.

use std::{io::ErrorKind, time::UNIX_EPOCH};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};

use crate::{
    Store, StoreError,
    backend::{Backend, replace},
    blocking,
    layout::OWN_FOLDER,
    retry::retrying,
    sweep::unix_seconds,
};

/// Dates are cut to whole seconds, and on some file systems to even ones.
const GRAIN_SECONDS: u64 = 2;

/// The default is this machine's.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Clock {
    ahead_seconds: i64,
}

impl Clock {
    pub async fn of(store: &Store) -> Result<Self, StoreError> {
        let (before, written) = (unix_seconds(), retrying(|| store.date_a_write()).await?);
        // That may have taken long, or our clock may have been set meanwhile.
        let written = if unix_seconds().abs_diff(before) > GRAIN_SECONDS {
            retrying(|| store.date_a_write()).await?
        } else {
            written
        };
        // A bucket that keeps no dates gives the epoch.
        if written == 0 {
            return Ok(Self::default());
        }
        let ahead_seconds = written as i64 - unix_seconds() as i64;
        Ok(Self {
            ahead_seconds: if ahead_seconds.unsigned_abs() > GRAIN_SECONDS { ahead_seconds } else { 0 },
        })
    }

    /// In Unix seconds.
    pub fn now(self) -> u64 {
        unix_seconds().saturating_add_signed(self.ahead_seconds)
    }

    /// Of its time and this machine's, for dates that other machines write or read.
    pub fn earliest(self) -> u64 {
        self.now().min(unix_seconds())
    }

    pub fn latest(self) -> u64 {
        self.now().max(unix_seconds())
    }
}

impl Store {
    async fn date_a_write(&self) -> Result<u64, StoreError> {
        let path = format!("{OWN_FOLDER}/sweeps/.clock");
        let Backend::Directory(directory) = &*self.backend else {
            self.write_once(&path, "\n".into(), &path).await?;
            let found = self.head(&path).await?.ok_or_else(|| StoreError::Missing(path.clone()))?;
            return Ok(found.last_modified.timestamp().max(0) as u64);
        };
        let (own, place) = (directory.root().join(OWN_FOLDER), directory.root().join(&path));
        let written = blocking(move || match replace::announce(&place, &Vec::new().into()) {
            // To touch a folder takes no room.
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
                utimensat(
                    CWD,
                    &own,
                    &Timestamps { last_access: now, last_modification: now },
                    AtFlags::empty(),
                )?;
                own.metadata()?.modified()
            }
            outcome => outcome.and_then(|()| place.metadata()?.modified()),
        });
        let written = written.await.map_err(|error| StoreError::from_io(&path, error))?;
        Ok(written.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
    }
}

#[tokio::test]
async fn a_retirement_is_dated_by_a_store_that_is_ahead_and_by_this_machine_too() {
    let root = tempfile::tempdir().unwrap();
    std::fs::write(root.path().join("w"), "w").unwrap();
    let store = Store::open(root.path().to_str().unwrap()).unwrap();
    let model = store.publish("w", "m", &Default::default(), 1024, |_, _| {}).await.unwrap();
    let (record, before) = (store.record(&model).await.unwrap(), unix_seconds());
    store.retire(&model, &record, &record, Clock { ahead_seconds: 9000 }).await.unwrap();
    let record = store.record(&model).await.unwrap();
    assert!(record.retired_unix_seconds >= Some(before + 9000));
    assert!((before..=unix_seconds()).contains(&record.retired_locally().unwrap()));
}
