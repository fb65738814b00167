//! What a plug-in's successor must know of a volume. It is saved before each step that it would have to undo.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use chainload_model::{Digest, ModelRef};
use serde::{Deserialize, Serialize};

use super::containers::Containers;
use crate::request::Request;

#[derive(Serialize, Deserialize)]
pub struct Record {
    #[serde(skip)]
    file: PathBuf,
    /// Shared with any thread that is walking into its gate.
    #[serde(skip)]
    pub walkers: Arc<()>,
    pub request: Request,
    /// It never changes once it is set, so a pod has one version for life, even through a reboot.
    pub model: Option<ModelRef>,
    pub lease: Option<PathBuf>,
    /// Set while the target shows the version.
    pub shown: Option<Shown>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Shown {
    /// The path that the agent gives to readers.
    pub path: PathBuf,
    /// If the target leads into a gate, the inode of its sign of life, which no later gate shares.
    pub gate: Option<u64>,
}

impl Record {
    pub fn new(records: &Path, request: Request) -> Self {
        let name = Digest::of(request.target.as_os_str().as_encoded_bytes());
        Self {
            file: records.join(format!("{name}.json")),
            walkers: Arc::default(),
            request,
            model: None,
            lease: None,
            shown: None,
        }
    }

    /// One that is damaged must not keep the node's other pods from starting.
    pub fn all_in(records: &Path) -> io::Result<Vec<Self>> {
        let files = fs::read_dir(records)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        let read = |file: PathBuf| match fs::read(&file).and_then(|it| Ok(serde_json::from_slice(&it)?)) {
            Ok(record) => Some(Self { file, ..record }),
            Err(cause) => {
                tracing::error!(?file, %cause, "cannot read a volume's record; its lease lasts until a reboot");
                None
            }
        };
        Ok(files.into_iter().filter(|it| it.extension() == Some("json".as_ref())).filter_map(read).collect())
    }

    /// The name of its folder in the tier, and of that folder's gate: `DIGEST.ID`, or a part's `DIGEST-KEY.ID`.
    pub fn folder(&self) -> &str {
        let name = self.lease.as_deref().and_then(|it| it.parent()?.file_name()?.to_str());
        name.unwrap_or_default()
    }

    pub fn containers(&self) -> Containers<'_> {
        Containers { pod: &self.request.pod, folder: self.folder() }
    }

    pub fn file(&self) -> &Path {
        &self.file
    }

    pub fn save(&self) -> io::Result<()> {
        let draft = self.file.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(draft, &self.file)?;
        File::open(self.file.with_file_name("."))?.sync_all()
    }

    pub fn remove(&self) -> io::Result<()> {
        unless_absent(fs::remove_file(&self.file))
    }
}

pub fn unless_absent(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// 0.3.0 writes these fields, as did the builds before it.
#[test]
fn a_record_of_an_earlier_release_opens() {
    let (folder, model) = (tempfile::tempdir().unwrap(), format!("m@{}", "ab".repeat(32)));
    let mut written = serde_json::json!({
        "request": {
            "target": "/pods/1/mount",
            "pod": {"namespace": "team", "name": "a", "uid": "1"},
            "wanted": "m:prod",
            "part": null,
        },
        "model": model,
        "lease": "/ram/ab.1/lease-1",
        "shown": {"path": "/ram/m", "gate": 7},
    });
    fs::write(folder.path().join("a.json"), written.to_string()).unwrap();
    written["request"]["may_be_writable"] = false.into();
    written["request"]["early"] = false.into();
    assert_eq!(serde_json::to_value(Record::all_in(folder.path()).unwrap()).unwrap()[0], written);
}
