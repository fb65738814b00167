//! A file in a listing of either kind of store.

/// A file that `publish` found. `stamp` changes when the file does.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedFile {
    pub path: String,
    /// Where it really lies, if `path` leads through a link.
    pub target: Option<String>,
    pub size: u64,
    pub stamp: String,
    /// Some mounts number a file anew once the kernel has forgotten it.
    pub inode: u64,
}

impl ListedFile {
    pub fn real_path(&self) -> &str {
        self.target.as_ref().unwrap_or(&self.path)
    }
}
