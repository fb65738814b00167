//! Copies a local folder or file into the store, for what was not made there, such as an engine's compile cache.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::Path,
    time::SystemTime,
};

use chainload_model::{Attributes, Digest, FileEntry, Manifest, ModelRef, check_name};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    fs::File,
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt},
};

use super::{changed, check, check_unchanged, job_for};
use crate::{
    Location, Selection, Store, StoreError, attributes,
    backend::{
        Backend,
        directory::Directory,
        folder::{is_empty_folder, stamp},
        inside::{open_beneath, open_folder},
        listed::ListedFile,
        modes::{Access, folders_above},
    },
    blocking,
    gc::Mark,
    layout::{UPLOADER, UPLOADS, is_upload, parse_path},
    origins::Naming,
    receipt::Source,
    retry::retrying,
    sweep::doomed_upload,
};

const FILES_IN_FLIGHT: usize = 16;
const PIECE_BYTES: usize = 256 << 10;

/// A folder's copy in the store.
#[derive(Debug)]
pub struct Upload {
    /// It is a new one each time, so no published file ever changes.
    pub path: String,
    /// What the folder held. The copy is published only if it reads back the same.
    pub(super) manifest: Manifest,
    pub(super) attributes: Attributes,
    /// The URL that it came from, if any, that of its commit or digest, and all that commit's names.
    pub(super) origin: Option<(Naming, String, Vec<String>)>,
    pub(super) source: Source,
    /// The files and folders of a local source that not everyone may read.
    pub(super) private: Vec<(String, Access)>,
}

impl Store {
    pub async fn upload(
        &self,
        source: &Path,
        name: &str,
        selection: &Selection,
        chunk_bytes: u32,
    ) -> Result<Upload, StoreError> {
        let copy = new_folder_for(name)?;
        let source = &std::path::absolute(source).map_err(|cause| unreadable(source, cause))?;
        let only = source.file_name().filter(|_| source.is_file());
        let folder = source.parent().filter(|_| only.is_some()).unwrap_or(source);
        let folder = &folder.canonicalize().map_err(|cause| unreadable(folder, cause))?;
        let top = open_folder(folder).map_err(|cause| unreadable(folder, cause))?;
        let files = files_under(folder, only, selection)?;
        let entries =
            Vec::from_iter(files.iter().map(|it| FileEntry { path: it.path.clone(), size: it.size }));
        check(&entries, selection, chunk_bytes)?;
        self.objects()?;
        let local =
            Self { backend: Backend::Directory(Directory::new(folder.clone())).into(), ..self.clone() };
        local.vouch_for_files(&entries, &Location::default(), selection).await?;
        let root = if let Backend::Directory(it) = &*self.backend { Some(it.root()) } else { None };
        let above =
            if root.is_some() && self.guarded.uploads { Vec::new() } else { folders_above(folder, root) };
        let access = |path: &str| Access::of(folder, path, &above).map_err(|_| changed(path));
        let accesses = files.iter().map(|it| access(&it.path)).collect::<Result<Vec<_>, _>>()?;
        if let Some((file, _)) = files.iter().zip(&accesses).find(|(_, access)| !access.is_public()) {
            let shown = folder.join(&file.path).display().to_string();
            self.check_can_upload_private(&shown).await?;
            if root.is_some() {
                tracing::warn!(
                    "not everyone may reach or read some files, such as {shown}; their copies are as private, so check \
                     that agents can read them. With --uploads-guarded, the folders above {} do not count",
                    folder.display()
                );
            }
        }
        let folders = files.iter().flat_map(|it| Path::new(&it.path).ancestors().skip(1));
        let folders = BTreeSet::from_iter(folders.map(|it| it.to_string_lossy().into_owned()));
        let folders = folders
            .into_iter()
            .map(|it| access(&it).map(|access| (it, access)))
            .collect::<Result<Vec<_>, _>>()?;
        let all = folders.iter().cloned().chain(files.iter().map(|it| it.path.clone()).zip(accesses.clone()));
        let private = Vec::from_iter(all.filter(|it| !it.1.is_public()));
        let readers = String::from_iter(private.iter().map(|(path, access)| format!("{path} {access}\n")));
        let (path, readers) =
            (Digest::of(folder.as_os_str().as_encoded_bytes()), Digest::of(readers.as_bytes()));
        let source =
            if root.is_none() || self.guarded.uploads { Source::FIXED } else { Source { path, readers } };
        let (job, attributes) = (job_for(&entries), attributes::of(folder, &entries));
        self.try_a_write(&job).await?;
        let (top, copy) = (&top, copy.as_str());
        let upload = async {
            for (root, (inner, access)) in root.into_iter().cycle().zip(folders) {
                let access = self.access_to_upload(access);
                let place = root.join(copy).join(inner);
                blocking(move || access.create_folder(&place))
                    .await
                    .map_err(|it| StoreError::from_io(copy, it))?;
            }
            let hashes = stream::iter(files.iter().zip(accesses)).map(|(file, access)| {
                self.upload_file(top, copy, file, self.access_to_upload(access), chunk_bytes)
            });
            let hashes: Vec<_> = job.run(hashes.buffered(FILES_IN_FLIGHT).try_collect()).await?;
            // Times alone would miss a write through a mapping.
            for (file, hash) in files.iter().zip(&hashes) {
                if copy_file(top, &file.path, chunk_bytes, tokio::io::sink()).await? != *hash {
                    return Err(changed(&file.path));
                }
            }
            check_unchanged(&files, &files_under(folder, only, selection)?)?;
            Manifest::new(chunk_bytes, entries, hashes.concat()).map_err(|cause| unreadable(folder, cause))
        };
        let outcome = upload.await;
        if outcome.as_ref().is_err_and(StoreError::is_permanent) {
            self.discard(copy).await;
        }
        Ok(Upload { path: copy.to_owned(), manifest: outcome?, attributes, origin: None, source, private })
    }

    /// For a copy that we have just made, and not published. A publisher need not be allowed to delete.
    pub(super) async fn discard(&self, copy: &str) {
        if let Err(error) = self.delete_folder(copy).await {
            tracing::warn!("{copy} is not needed, but stays: {error}");
        }
    }

    async fn upload_file(
        &self,
        top: &OwnedFd,
        copy: &str,
        ListedFile { path: file, size, .. }: &ListedFile,
        access: Access,
        chunk_bytes: u32,
    ) -> Result<Vec<Digest>, StoreError> {
        let path = parse_path(&format!("{copy}/{file}"))?;
        match &*self.backend {
            Backend::Remote(remote) => {
                let (pipe, writing) = remote.pipe_to(path, *size);
                let (is_whole, hashes) = tokio::join!(writing, copy_file(top, file, chunk_bytes, pipe));
                match (is_whole?, hashes) {
                    (false, Ok(_) | Err(StoreError::Unavailable { .. })) => Err(changed(file)),
                    (_, hashes) => hashes,
                }
            }
            // Publishing the copy syncs it, and reads it back.
            Backend::Directory(directory) => {
                let attempt = || async {
                    let place = directory.root().join(path.as_ref());
                    let target = blocking(move || access.create(&place)).await;
                    let target = target.map_err(|it| StoreError::from_io(&path, it))?;
                    copy_file(top, file, chunk_bytes, File::from_std(target)).await
                };
                retrying(attempt).await
            }
        }
    }
}

impl Store {
    /// A later run finishes freeing a version, and would take a publisher's note of that same folder for the old one.
    pub(super) async fn refuse_freed_upload(
        &self,
        model: &ModelRef,
        place: &Location,
    ) -> Result<(), StoreError> {
        let is_freed = || async {
            match self.record_unless(&[], model).await {
                Ok(old) if old.places().any(|it| it.folder == place.folder) => {
                    self.has_mark(Mark::Freed, model, &old).await
                }
                Ok(_) | Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. }) => Ok(false),
                Err(error) => Err(error),
            }
        };
        if is_upload(&place.folder) && retrying(is_freed).await? {
            Err(doomed_upload(&place.folder))
        } else {
            Ok(())
        }
    }
}

/// The `gc` of a store inside ours deletes its uploads, and cannot know of our versions.
pub(super) fn refuse_foreign_uploads(files: &[ListedFile]) -> Result<(), StoreError> {
    let is_foreign = |path: &&str| path.match_indices('/').any(|(at, _)| is_upload(&path[at + 1..]));
    files.iter().map(ListedFile::real_path).filter(|it| !is_upload(it)).find(is_foreign).map_or(
        Ok(()),
        |path| {
            Err(StoreError::Invalid(format!(
                "{path} is another store's upload, which that store's gc may delete; publish a copy of it"
            )))
        },
    )
}

pub(super) fn new_folder_for(name: &str) -> Result<String, StoreError> {
    check_name(name).map_err(|cause| StoreError::Invalid(cause.to_string()))?;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(format!("{UPLOADS}/{name}/{}-{}", now.as_nanos(), *UPLOADER))
}

/// Returns the hash of each chunk that it copied.
async fn copy_file(
    top: &OwnedFd,
    file: &str,
    chunk_bytes: u32,
    mut target: impl AsyncWrite + Unpin,
) -> Result<Vec<Digest>, StoreError> {
    let unread = |cause| unreadable(file.as_ref(), cause);
    let unwritten = |cause| StoreError::from_io(format_args!("the copy of {file}"), cause);
    // It may have become a link since it was listed.
    let mut source = File::from_std(open_beneath(top, file.as_ref()).map_err(unread)?);
    let (mut hashes, mut piece) = (Vec::new(), vec![0; PIECE_BYTES]);
    loop {
        let (mut hasher, mut chunk) = (blake3::Hasher::new(), (&mut source).take(chunk_bytes.into()));
        while let count @ 1.. = chunk.read(&mut piece).await.map_err(unread)? {
            hasher.update(&piece[..count]);
            target.write_all(&piece[..count]).await.map_err(unwritten)?;
        }
        if hasher.count() == 0 {
            return target.shutdown().await.map(|()| hashes).map_err(unwritten);
        }
        hashes.push(hasher.finalize().into());
    }
}

/// Links are refused: the folder may be an engine's to write, and must not lead us to other files.
fn files_under(
    folder: &Path,
    only: Option<&OsStr>,
    selection: &Selection,
) -> Result<Vec<ListedFile>, StoreError> {
    let below = |place: &Path| place.strip_prefix(folder).expect("the walk began there").to_owned();
    let walk = walkdir::WalkDir::new(only.map_or(folder.into(), |it| folder.join(it)));
    let walk = walk.follow_root_links(false).min_depth(only.is_none().into()).into_iter();
    let mut files = Vec::new();
    for entry in walk.filter_entry(|entry| !selection.rules_out(&below(entry.path()).to_string_lossy())) {
        let entry = entry.map_err(|cause| unreadable(folder, cause))?;
        let (path, kind) = (below(entry.path()), entry.file_type());
        if is_empty_folder(&entry) {
            selection.note_empty_folder(&path.to_string_lossy());
        }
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
        files.push(ListedFile {
            path,
            target: None,
            size: meta.len(),
            stamp: stamp(&meta),
            inode: meta.ino(),
        });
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
