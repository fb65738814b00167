//! The links that a reader's path leads through. Nothing can protect them from root, so readers check them.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use chainload_model::Digest;

/// Begins the name of a link to the other memory tier's root.
pub const ALIAS_PREFIX: &str = "tier-";
/// The folder in a tier's root that has the paths which readers are given.
pub const NAMES: &str = "names";

/// The link `ROOT/DIGEST`, to which a reader's `ROOT/names/NAME/DIGEST` leads.
pub fn without_name(path: &Path) -> PathBuf {
    match (path.ancestors().nth(2), path.file_name()) {
        (Some(names), Some(digest)) if names.ends_with(NAMES) && is_a_root(names.parent()) => {
            names.with_file_name(digest)
        }
        _ => path.into(),
    }
}

/// The name of the link that leads to this root from another.
pub fn alias_of(root: &Path) -> String {
    format!("{ALIAS_PREFIX}{}", Digest::of(root.as_os_str().as_encoded_bytes()).short())
}

/// Those that a reader's path leads through, as far as they can be followed.
pub fn links_of(path: &Path) -> Vec<PathBuf> {
    let stable = without_name(path);
    let alias = alias_after(&stable);
    [path.into(), stable].into_iter().chain(alias).collect()
}

/// Whether a reader's path no longer leads to a copy of its version. It reads only links, so it asks no gate.
/// A reader that has dropped its privileges may be unable to tell.
pub fn leads_astray(path: &Path) -> bool {
    let stable = without_name(path);
    let Some(name) = stable.file_name().filter(|_| is_a_root(stable.parent())) else { return false };
    let fails = |link: &Path, is_right: &dyn Fn(&Path) -> bool| match fs::read_link(link) {
        Ok(target) => !is_right(&target),
        Err(error) => {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidInput | ErrorKind::NotADirectory)
        }
    };
    path != stable && fails(path, &|target| target == Path::new("../..").join(name))
        || fails(&stable, &|target| target.parent().and_then(Path::file_stem) == Some(name))
        || alias_after(&stable).is_some_and(|alias| {
            // The path may have moved to another copy meanwhile, and the alias have gone for that.
            fails(&alias, &|root| alias.ends_with(alias_of(root))) && alias_after(&stable) == Some(alias)
        })
}

fn alias_after(stable: &Path) -> Option<PathBuf> {
    let target = fs::read_link(stable).ok()?;
    let first = target.iter().next()?;
    first.to_str()?.starts_with(ALIAS_PREFIX).then(|| stable.with_file_name(first))
}

fn is_a_root(folder: Option<&Path>) -> bool {
    folder.and_then(Path::file_name).is_some_and(|name| name.as_encoded_bytes().starts_with(b"chainload-"))
}
