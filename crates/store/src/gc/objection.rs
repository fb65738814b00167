//! How an agent of any fleet keeps a retired version from being freed, though it only reads the store: it holds a read lock
//! on the version's record. Each retirement is a new file, so a lock says nothing of a later one.
//!
//! Only a directory has locks. Nothing that a reader does leaves a trace in a bucket or on a web server.

use std::fs::File;

use chainload_model::ModelRef;
use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
};

use crate::{
    Store, StoreError,
    backend::Backend,
    blocking,
    layout::{parse_path, record_path},
};

impl Store {
    pub fn takes_objections(&self) -> bool {
        matches!(&*self.backend, Backend::Directory(_))
    }

    /// It lasts until the file is closed. `None` if the store has no locks.
    pub async fn object_to_freeing(&self, model: &ModelRef) -> Result<Option<File>, StoreError> {
        let Some(file) = self.open_record(model).await? else { return Ok(None) };
        Ok(blocking(move || {
            fcntl(&file, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK))).is_ok().then_some(file)
        })
        .await)
    }

    pub(super) async fn has_objection(&self, model: &ModelRef) -> Result<bool, StoreError> {
        let Some(file) = self.open_record(model).await? else { return Ok(false) };
        let mut found = lock(libc::F_WRLCK);
        let is_locked = move || {
            fcntl(&file, FcntlArg::F_OFD_GETLK(&mut found)).is_ok() && found.l_type != libc::F_UNLCK as i16
        };
        Ok(blocking(is_locked).await)
    }

    async fn open_record(&self, model: &ModelRef) -> Result<Option<File>, StoreError> {
        let Backend::Directory(directory) = &*self.backend else { return Ok(None) };
        directory.open(&parse_path(&record_path(model))?, 0).await.map(Some)
    }
}

fn lock(kind: i32) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start: 0, l_len: 1, l_pid: 0 }
}
