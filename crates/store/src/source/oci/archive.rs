//! Finds the files in an uncompressed tar by reading its headers, so that each can then be read in place.

use std::{
    fmt::Display,
    io::{self, Read},
};

use tar::EntryType;
use tokio::runtime::Handle;

use super::{
    entries::{Entries, Entry, number},
    tree::{Changes, Kind, clean},
};
use crate::{
    Selection, StoreError, blocking,
    retry::{Job, retrying},
    source::{
        Sources,
        listing::{BlobFile, Glimpse},
    },
};

/// Takes in a header's extensions and any small files that follow it, in one request.
const READ_AHEAD_BYTES: u64 = 16 << 10;
/// `tar` pads an archive to 10 KiB, or to more with `--blocking-factor`.
const MAX_PADDING_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Members {
    pub files: Vec<BlobFile>,
    pub changes: Changes,
}

/// Also returns all that it read, which has yet to be verified.
pub async fn list(
    sources: &Sources,
    path: &str,
    size: u64,
    selection: &Selection,
) -> Result<(Members, Vec<Glimpse>), StoreError> {
    let (sources, path, selection) = (sources.clone(), path.to_owned(), selection.clone());
    let runtime = Handle::current();
    blocking(move || {
        let (ahead, glimpses) = Default::default();
        let mut blob = RemoteFile {
            runtime,
            job: Job::of(size),
            sources,
            path: &path,
            size,
            position: 0,
            ahead,
            glimpses,
        };
        let members = members(&mut blob, &selection).map_err(|error| match error.downcast() {
            Ok(error) => error,
            Err(cause) => StoreError::Invalid(format!("cannot index the archive {path}: {cause}")),
        })?;
        Ok((members, blob.glimpses))
    })
    .await
}

fn members(blob: &mut RemoteFile, selection: &Selection) -> io::Result<Members> {
    let (blob_size, mut members) = (blob.size, Members::default());
    let mut entries = Entries::skipping_by(&mut *blob, |blob, len| {
        blob.skip(len);
        Ok(())
    });
    while let Some(entry) = entries.next_entry()? {
        let file = members.add(&entry, selection)?;
        if file.is_some_and(|file| file.start.saturating_add(file.size) > blob_size) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let end = format!("byte {}", blob.position);
    check_is_padding(blob, end).map(|()| members)
}

impl Members {
    /// Returns the entry if it is a file to take.
    pub fn add(&mut self, entry: &Entry, selection: &Selection) -> io::Result<Option<&BlobFile>> {
        let name = String::from_utf8(entry.path.clone()).map_err(io::Error::other)?;
        let (name, start, size) = (clean(&name), entry.start, entry.size);
        check_is_plain(entry).map_err(|cause| io::Error::other(format!("{name} {cause}")))?;
        // The oldest format marks a folder only by its slash.
        let is_folder = entry.kind.is_dir() || entry.kind.is_file() && entry.path.ends_with(b"/");
        let kind = match entry.kind {
            _ if is_folder && size > 0 => {
                return Err(io::Error::other(format!("{name} is a folder that has a size")));
            }
            _ if is_folder => Kind::Folder,
            EntryType::Link | EntryType::Symlink | EntryType::Char | EntryType::Block | EntryType::Fifo
                if size > 0 =>
            {
                return Err(io::Error::other(format!("{name} is a link or a special file that has a size")));
            }
            EntryType::XGlobalHeader => return Ok(None),
            EntryType::Symlink if !selection.takes(&name) => {
                Kind::Link(String::from_utf8_lossy(&entry.link).into())
            }
            _ if !selection.takes(&name) => Kind::Other,
            EntryType::Regular => Kind::Chosen,
            _ => {
                let advice = "--exclude it, or --include only the model's folder";
                return Err(io::Error::other(format!("{name} is not a regular file; {advice}")));
            }
        };
        self.changes.add(&name, kind.clone()).map_err(io::Error::other)?;
        Ok((kind == Kind::Chosen).then(|| &*self.files.push_mut(BlobFile { name, start, size })))
    }
}

/// A block of zeros ends an archive. It may be a damaged header, or another archive may follow.
pub fn check_is_padding(rest: impl Read, end: impl Display) -> io::Result<()> {
    for (at, byte) in io::BufReader::new(rest).bytes().enumerate() {
        if byte? != 0 || at as u64 == MAX_PADDING_BYTES {
            return Err(io::Error::other(format!(
                "it ends at {end}, but more follows; pack it again, as one tar"
            )));
        }
    }
    Ok(())
}

/// Refuses what `tar` or a container runtime would unpack as something else. It may bear on any file, chosen or not.
fn check_is_plain(entry: &Entry) -> Result<(), &'static str> {
    if entry.path.split(|&byte| byte == b'/').any(|part| part.starts_with(b".wh.")) {
        return Err("deletes files of an earlier layer; push the files as they should end up");
    }
    if entry.path.split(|&byte| byte == b'/').any(|part| part == b"..") {
        return Err("has `..` in its path");
    }
    let is_global = entry.kind == EntryType::XGlobalHeader;
    for (key, value) in &entry.records {
        match &key[..] {
            key if key.starts_with(b"GNU.sparse.") => {
                return Err("is a sparse file; pack it without --sparse");
            }
            b"path" | b"size" if is_global => return Err("sets a name or a size for all later files"),
            // Our reader takes the first, and others the last.
            b"path" if *value != entry.path => return Err("has two names"),
            b"size" if number(value) != Some(entry.size) => {
                return Err("has two sizes");
            }
            _ => {}
        }
    }
    Ok(())
}

/// For a blocking thread only.
struct RemoteFile<'a> {
    runtime: Handle,
    job: Job,
    sources: Sources,
    path: &'a str,
    size: u64,
    position: u64,
    /// The bytes from `position` on that have been fetched.
    ahead: io::Cursor<Vec<u8>>,
    glimpses: Vec<Glimpse>,
}

impl Read for RemoteFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.position() >= self.ahead.get_ref().len() as u64 {
            let len = self.size.saturating_sub(self.position).min(READ_AHEAD_BYTES) as u32;
            let read = self.job.run(retrying(|| self.sources.read_to_vec(self.path, self.position, len)));
            self.ahead = io::Cursor::new(self.runtime.block_on(read).map_err(io::Error::other)?);
            self.glimpses.push(Glimpse::of(self.position, self.ahead.get_ref()));
        }
        self.ahead.read(buffer).inspect(|&count| self.position += count as u64)
    }
}

impl RemoteFile<'_> {
    fn skip(&mut self, len: u64) {
        self.ahead.set_position(self.ahead.position().saturating_add(len));
        self.position = self.position.saturating_add(len);
    }
}
