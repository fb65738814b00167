//! Reading, writing and listing a store's own files.

use chainload_model::{DifferenceName, Digest, Manifest, ManifestError, ModelRef, ShortRef};
use object_store::{ObjectStoreExt, PutPayload};

use crate::{
    Store, StoreError, UNMOUNTED,
    backend::{Backend, fresh::is_in_user_space},
    layout::{OWN_FOLDER, manifest_path, parse_path},
    retry::retrying,
};

impl Store {
    /// One attempt, like [`Self::read`].
    pub async fn manifest(&self, model: &ModelRef) -> Result<Manifest, StoreError> {
        let path = DifferenceName::parse(&model.name)
            .map_or_else(|| manifest_path(model.digest), crate::difference::manifest_path);
        let decode = |bytes: &[u8]| {
            Manifest::decode(bytes, model.digest).map_err(|cause| match cause {
                // An earlier build may have published it, and the same files would be refused again.
                ManifestError::Folders => {
                    StoreError::Invalid(format!("the version cannot be loaded: {cause}"))
                }
                _ => StoreError::damaged(&path, cause),
            })
        };
        self.read_decoded(&path, Manifest::MAX_ENCODED_BYTES, decode).await.map_err(unknown(model))
    }

    /// Whether it is published here under any name. In doubt, it is not.
    pub async fn has_version(&self, version: Digest) -> bool {
        self.read(&manifest_path(version), 0, 1).await.is_ok()
    }

    /// For a process that may read nothing for days. If a directory is a store now and is later empty, that is an outage.
    pub fn take_first_look(&self) {
        if let Backend::Directory(directory) = &*self.backend {
            directory.take_first_look();
        }
    }

    /// Due before saying that something is not published: a mount point with nothing on it lacks everything.
    pub async fn check_is_mounted(&self) -> Result<(), StoreError> {
        match &*self.backend {
            Backend::Directory(directory) if directory.is_empty().await => {
                Err(StoreError::Unavailable { path: self.to_string(), cause: UNMOUNTED.into() })
            }
            _ => Ok(()),
        }
    }

    /// The published versions that `short` could mean. One attempt, and it takes a store that can be listed.
    pub async fn candidates(&self, short: &ShortRef) -> Result<Vec<ModelRef>, StoreError> {
        let parent = short.name().rfind('/').map_or("", |at| &short.name()[..=at]);
        let names = match &*self.backend {
            Backend::Directory(_) => self.names_in(&format!("{OWN_FOLDER}/versions/{parent}")).await?,
            Backend::Remote(remote) => {
                let (start, name) =
                    (format!("{OWN_FOLDER}/versions/{}", short.short()), &short.short()[parent.len()..]);
                let rests = all_pages(|token| remote.page(&start, token)).await?;
                rests.iter().map(|rest| format!("{name}{rest}")).collect()
            }
        };
        if names.is_empty() {
            self.check_is_mounted().await?;
        }
        let models = names.iter().filter_map(|name| format!("{parent}{name}").parse().ok());
        let mut published = Vec::new();
        for model in Vec::from_iter(models.filter(|model| short.matches(model))) {
            if !self.has_been_freed(&model, &names).await {
                published.push(model);
            }
        }
        Ok(published)
    }

    pub(crate) async fn write(&self, path: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        let payload = PutPayload::from(bytes);
        retrying(|| self.write_once(path, payload.clone(), path)).await?;
        self.sync(path).await
    }

    /// One request. In a directory, the file gets the readers of `forerunner` too.
    pub(crate) async fn write_once(
        &self,
        path: &str,
        payload: PutPayload,
        forerunner: &str,
    ) -> Result<(), StoreError> {
        let (objects, path) = (self.objects()?, parse_path(path)?);
        if let Backend::Directory(directory) = &*self.backend {
            return directory.write(&path, payload, &parse_path(forerunner)?).await;
        }
        objects.put(&path, payload).await.map(drop).map_err(|error| StoreError::from_objects(&path, error))
    }

    /// A file, or a folder above it, may be the work of a command that was killed before it could sync.
    pub(crate) async fn sync(&self, path: &str) -> Result<(), StoreError> {
        match &*self.backend {
            Backend::Directory(directory) => directory.sync(&[path]).await,
            Backend::Remote(_) => Ok(()),
        }
    }

    pub(crate) async fn names_in(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        match &*self.backend {
            Backend::Directory(directory) => directory.names_in(&parse_path(folder)?).await,
            Backend::Remote(remote) => remote.names_in(&parse_path(folder)?).await,
        }
    }

    /// Whether a whole listing has this file. One attempt.
    pub(crate) async fn lists(&self, path: &str) -> Result<bool, StoreError> {
        let (folder, name) = path.rsplit_once('/').expect("it is in our folder");
        Ok(match &*self.backend {
            Backend::Directory(_) => self.names_in(folder).await?.iter().any(|it| it == name),
            Backend::Remote(remote) => all_pages(|it| remote.page(path, it)).await?.contains(&String::new()),
        })
    }

    /// Whether it may go on showing our files as they were before another machine wrote them.
    pub(crate) fn may_be_stale(&self) -> bool {
        matches!(&*self.backend, Backend::Directory(it) if is_in_user_space(it.root()))
    }

    /// The sorted paths under one of our folders, relative to it.
    pub(crate) async fn entries(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.objects()?;
        let folder = parse_path(&format!("{OWN_FOLDER}/{folder}"))?;
        let mut entries = match &*self.backend {
            Backend::Directory(directory) => retrying(|| directory.files_under(&folder)).await?,
            Backend::Remote(remote) => {
                let start = &format!("{folder}/");
                all_pages(|token| retrying(move || remote.page(start, token.clone()))).await?
            }
        };
        entries.sort();
        Ok(entries)
    }
}

async fn all_pages<F>(page: impl Fn(Option<String>) -> F) -> Result<Vec<String>, StoreError>
where
    F: Future<Output = Result<(Vec<String>, Option<String>), StoreError>>,
{
    let (mut all, mut token) = page(None).await?;
    while token.is_some() {
        let more;
        (more, token) = page(token).await?;
        all.extend(more);
    }
    Ok(all)
}

pub fn unknown(model: &ModelRef) -> impl Fn(StoreError) -> StoreError {
    |error| if error.is_not_found() { StoreError::UnknownVersion(model.clone()) } else { error }
}
