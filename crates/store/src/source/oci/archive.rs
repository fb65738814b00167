//! Finds the files in an uncompressed tar by reading its headers, so that each can then be read in place.

use std::io::{self, Read, Seek, SeekFrom};

use tar::EntryType;
use tokio::runtime::Handle;

use crate::{
    Selection, StoreError, blocking,
    retry::retrying,
    source::{Sources, listing::BlobFile},
};

/// Takes in a header's extensions and any small files that follow it, in one request.
const READ_AHEAD_BYTES: u64 = 16 << 10;

pub async fn list(
    sources: &Sources,
    path: &str,
    size: u64,
    selection: &Selection,
) -> Result<Vec<BlobFile>, StoreError> {
    let (sources, path, selection) = (sources.clone(), path.to_owned(), selection.clone());
    blocking(move || {
        let blob = RemoteFile { sources, path: &path, size, position: 0, ahead: io::Cursor::default() };
        members(blob, &selection).map_err(|error| match error.downcast() {
            Ok(error) => error,
            Err(cause) => StoreError::Invalid(format!("cannot index the archive {path}: {cause}")),
        })
    })
    .await
}

fn members(blob: RemoteFile, selection: &Selection) -> io::Result<Vec<BlobFile>> {
    let (blob_size, mut members) = (blob.size, Vec::new());
    for entry in tar::Archive::new(blob).entries_with_seek()? {
        let entry = entry?;
        let name = String::from_utf8(entry.path_bytes().into_owned()).map_err(io::Error::other)?;
        let (name, start, size) = (name.trim_start_matches("./"), entry.raw_file_position(), entry.size());
        match entry.header().entry_type() {
            EntryType::Directory | EntryType::XGlobalHeader => {}
            _ if !selection.takes(name) => {}
            _ if start.saturating_add(size) > blob_size => return Err(io::ErrorKind::UnexpectedEof.into()),
            EntryType::Regular => members.push(BlobFile { name: name.to_owned(), start, size }),
            _ => return Err(io::Error::other(format!("{name} is not a regular file; --exclude it"))),
        }
    }
    Ok(members)
}

/// For a blocking thread only.
struct RemoteFile<'a> {
    sources: Sources,
    path: &'a str,
    size: u64,
    position: u64,
    /// The bytes from `position` on that have been fetched.
    ahead: io::Cursor<Vec<u8>>,
}

impl Read for RemoteFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ahead.position() >= self.ahead.get_ref().len() as u64 {
            let len = self.size.saturating_sub(self.position).min(READ_AHEAD_BYTES) as u32;
            let read = retrying(|| self.sources.read_to_vec(self.path, self.position, len));
            self.ahead = io::Cursor::new(Handle::current().block_on(read).map_err(io::Error::other)?);
        }
        self.ahead.read(buffer).inspect(|&count| self.position += count as u64)
    }
}

impl Seek for RemoteFile<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Current(step @ 0..) = to else { return Err(io::ErrorKind::Unsupported.into()) };
        self.ahead.seek(to)?;
        self.position = self.position.saturating_add(step as u64);
        Ok(self.position)
    }
}
