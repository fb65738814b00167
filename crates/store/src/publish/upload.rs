//! Copies a local folder into the store, for what was not made there, such as an engine's compile cache.

use std::{os::fd::OwnedFd, path::Path, time::SystemTime};

use chainload_model::check_name;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use tokio::{fs::File, io::AsyncWriteExt};

use crate::{
    Selection, Store, StoreError,
    backend::{
        inside::{open_beneath, open_folder},
        parse_path,
    },
};

const UPLOADS: &str = "chainload-uploads";
/// Each may buffer 10 MiB.
const FILES_IN_FLIGHT: usize = 16;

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
        let top = open_folder(folder).map_err(|cause| unreadable(folder, cause))?;
        let files = files_under(folder, selection)?;
        let uploads = stream::iter(&files).map(|file| self.upload_file(&top, &copy, file));
        uploads.buffer_unordered(FILES_IN_FLIGHT).try_collect::<()>().await?;
        Ok(copy)
    }

    async fn upload_file(&self, top: &OwnedFd, copy: &str, file: &str) -> Result<(), StoreError> {
        let path = parse_path(&format!("{copy}/{file}"))?;
        // It may have become a link since it was listed.
        let source = open_beneath(top, file.as_ref()).map_err(|cause| unreadable(file.as_ref(), cause))?;
        let mut source = File::from_std(source);
        let mut target = BufWriter::new(self.objects()?, path.clone());
        let copied = tokio::io::copy(&mut source, &mut target).await;
        copied.and(target.shutdown().await).map_err(|cause| StoreError::from_io(&path, cause))
    }
}

/// Links are left out: the folder may be an engine's to write, and must not lead us to other files.
fn files_under(folder: &Path, selection: &Selection) -> Result<Vec<String>, StoreError> {
    let mut files = Vec::new();
    for entry in walkdir::WalkDir::new(folder).min_depth(1) {
        let entry = entry.map_err(|cause| unreadable(folder, cause))?;
        if entry.file_type().is_file() {
            let path = entry.path().strip_prefix(folder).expect("the walk began there");
            files.push(path.to_str().ok_or_else(|| unreadable(path, "its name is not UTF-8"))?.to_owned());
        }
    }
    files.retain(|file| selection.takes(file));
    selection.check(files.iter().map(String::as_str))?;
    if files.is_empty() {
        return Err(unreadable(folder, "there are no files under it"));
    }
    Ok(files)
}

fn unreadable(folder: &Path, cause: impl std::fmt::Display) -> StoreError {
    StoreError::Invalid(format!("cannot upload {}: {cause}", folder.display()))
}
