//! Copies a local folder into the store, for what was not made there, such as an engine's compile cache.

use std::{os::fd::OwnedFd, path::Path, time::SystemTime};

use chainload_model::check_name;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, buffered::BufWriter};
use tokio::{
    fs::File,
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
};

use super::{changed, check_unchanged};
use crate::{
    Selection, Store, StoreError,
    backend::{
        ListedFile,
        folder::stamp,
        inside::{open_beneath, open_folder},
        parse_path,
    },
    retry::retrying,
};

const UPLOADS: &str = "chainload-uploads";
/// Each may buffer 10 MiB.
const FILES_IN_FLIGHT: usize = 16;
const PIECE_BYTES: usize = 256 << 10;

impl Store {
    /// Returns the copy's path in the store. It is a new one each time, so no published file ever changes.
    pub async fn upload(
        &self,
        folder: &Path,
        name: &str,
        selection: &Selection,
    ) -> Result<String, StoreError> {
        check_name(name).map_err(|cause| StoreError::Invalid(cause.to_string()))?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let copy = format!("{UPLOADS}/{name}/{}-{}", now.as_nanos(), std::process::id());
        let folder = &folder.canonicalize().map_err(|cause| unreadable(folder, cause))?;
        let top = open_folder(folder).map_err(|cause| unreadable(folder, cause))?;
        let files = files_under(folder, selection)?;
        let upload = async {
            let hashes =
                stream::iter(&files).map(|file| retrying(|| self.upload_file(&top, &copy, &file.path)));
            let hashes: Vec<_> = hashes.buffered(FILES_IN_FLIGHT).try_collect().await?;
            // Times alone would miss a write through a mapping.
            for (file, hash) in files.iter().zip(hashes) {
                if copy_file(&top, &file.path, tokio::io::sink()).await? != hash {
                    return Err(changed(&file.path));
                }
            }
            check_unchanged(&files, &files_under(folder, selection)?)
        };
        let outcome = upload.await;
        if outcome.as_ref().is_err_and(StoreError::is_permanent) {
            for path in files.iter().flat_map(|file| parse_path(&format!("{copy}/{}", file.path))) {
                _ = self.objects()?.delete(&path).await;
            }
        }
        outcome.map(|()| copy)
    }

    async fn upload_file(&self, top: &OwnedFd, copy: &str, file: &str) -> Result<blake3::Hash, StoreError> {
        copy_file(top, file, BufWriter::new(self.objects()?, parse_path(&format!("{copy}/{file}"))?)).await
    }
}

/// Returns the hash of what it copied.
async fn copy_file(
    top: &OwnedFd,
    file: &str,
    mut target: impl AsyncWrite + Unpin,
) -> Result<blake3::Hash, StoreError> {
    let unread = |cause| unreadable(file.as_ref(), cause);
    let unwritten = |cause| StoreError::from_io(format_args!("the copy of {file}"), cause);
    // It may have become a link since it was listed.
    let mut source = File::from_std(open_beneath(top, file.as_ref()).map_err(unread)?);
    let (mut hasher, mut piece) = (blake3::Hasher::new(), vec![0; PIECE_BYTES]);
    while let count @ 1.. = source.read(&mut piece).await.map_err(unread)? {
        hasher.update(&piece[..count]);
        target.write_all(&piece[..count]).await.map_err(unwritten)?;
    }
    target.shutdown().await.map_err(unwritten)?;
    Ok(hasher.finalize())
}

/// Links are refused: the folder may be an engine's to write, and must not lead us to other files.
fn files_under(folder: &Path, selection: &Selection) -> Result<Vec<ListedFile>, StoreError> {
    let below = |place: &Path| place.strip_prefix(folder).expect("the walk began there").to_owned();
    let walk = walkdir::WalkDir::new(folder).min_depth(1).into_iter();
    let mut files = Vec::new();
    for entry in walk.filter_entry(|entry| !selection.rules_out(&below(entry.path()).to_string_lossy())) {
        let entry = entry.map_err(|cause| unreadable(folder, cause))?;
        let (path, kind) = (below(entry.path()), entry.file_type());
        let may_hide_files = kind.is_symlink() && entry.path().is_dir();
        if kind.is_dir() || !(may_hide_files || selection.takes(&path.to_string_lossy())) {
            continue;
        }
        if !kind.is_file() {
            let kind = if kind.is_symlink() { "a link" } else { "not a regular file" };
            return Err(unreadable(
                entry.path(),
                format!("it is {kind}; put a file in its place, or --exclude it"),
            ));
        }
        let meta = entry.metadata().map_err(|cause| unreadable(folder, cause))?;
        let path = path.to_str().ok_or_else(|| unreadable(&path, "its name is not UTF-8"))?.to_owned();
        files.push(ListedFile { path, target: None, size: meta.len(), stamp: stamp(&meta) });
    }
    files.sort();
    selection.check(files.iter().map(|file| file.path.as_str()))?;
    if files.is_empty() {
        return Err(unreadable(folder, "there are no files under it"));
    }
    Ok(files)
}

fn unreadable(folder: &Path, cause: impl std::fmt::Display) -> StoreError {
    StoreError::Invalid(format!("cannot upload {}: {cause}", folder.display()))
}
