//! The times and modes of a version's files, which a compile cache needs. They lie beside the version, as JSON, so that
//! they never change its digest.

use std::{fs::File, io::Read, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use chainload_model::{Attributes, Digest, FileEntry, Manifest};

use crate::{Store, StoreError, layout::attributes_path};

const MAX_BYTES: usize = 3 * Manifest::MAX_PATH_BYTES;

impl Store {
    /// One attempt. A version from a bucket, a source or an earlier release has none.
    pub async fn attributes(&self, version: Digest) -> Result<Attributes, StoreError> {
        let path = attributes_path(version);
        let decode =
            |bytes: &[u8]| serde_json::from_slice(bytes).map_err(|cause| StoreError::damaged(&path, cause));
        match self.read_decoded(&path, MAX_BYTES, decode).await {
            Err(error) if error.is_not_found() => Ok(Attributes::default()),
            found => found,
        }
    }

    pub(crate) async fn keep_attributes(
        &self,
        version: Digest,
        attributes: &Attributes,
    ) -> Result<(), StoreError> {
        if *attributes == Attributes::default() {
            return Ok(());
        }
        let bytes = serde_json::to_vec(attributes).expect("its keys are text");
        match self.write(&attributes_path(version), bytes).await {
            // Another publisher may have made the folder, and a model has no use for them.
            Err(error @ StoreError::Denied { .. }) => {
                tracing::warn!("the files' times, which only a compile cache needs, are not kept: {error}");
                Ok(())
            }
            outcome => outcome,
        }
    }
}

/// Blocks. A file that has gone is for the hashing to report.
pub fn of(folder: &Path, files: &[FileEntry]) -> Attributes {
    let mut found = Attributes::default();
    for FileEntry { path, .. } in files {
        let Ok(meta) = folder.join(path).metadata() else { continue };
        let age = meta.modified().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        let nanos = age.and_then(|it| u64::try_from(it.as_nanos()).ok());
        found.modified_unix_nanos.extend(nanos.map(|nanos| (path.clone(), nanos)));
        found.executable.extend((meta.mode() & 0o100 != 0).then(|| path.clone()));
    }
    let mut programs = found.executable.iter().filter(|path| is_program(&folder.join(path)));
    if let Some(first) = programs.next() {
        let more = Some(programs.count()).filter(|&it| it > 0).map(|it| format!(" and {it} more"));
        tracing::warn!(
            "readers see {first}{} as not executable, except in a compile cache; to run a program, copy it out first",
            more.unwrap_or_default()
        );
    }
    found
}

/// Some mounts mark every file as executable, and a library loads without the mark.
fn is_program(path: &Path) -> bool {
    let mut start = [0; 4];
    path.extension().is_none_or(|it| it != "so")
        && File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && matches!(&start, b"\x7fELF" | [b'#', b'!', ..])
}
