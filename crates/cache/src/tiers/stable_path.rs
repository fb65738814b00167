//! The path that every reader's leads through: a link named for the version or its part, in the root of the first memory tier.
//!
//! It is the same wherever the version lies and however often it is loaded, and it leads only to that version.
//! It moves to whichever replica was handed out last. The readers of the one before follow it there, so that
//! replica inherits their leases. Links are moved and removed under the ledger's lock.

use std::{
    collections::HashSet,
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use chainload_gate::MODEL;
use chainload_paths::{ALIAS_PREFIX, alias_of, gate::GATES};

use super::{
    files::{clear_away_any_folder, unless_shortage},
    root::TierPath,
};
use crate::{crash, leases::Leases};

/// A new link has this name until it replaces the old one.
const DRAFT: &str = "new-link";

/// How a reader sees a replica.
#[derive(Clone, Copy, PartialEq)]
pub enum View {
    /// It must be sealed.
    Whole,
    /// Files appear as they are verified. It must have been opened early.
    Early,
}

/// A version's stable path, as one replica of it sees it.
pub(crate) struct StablePath<'a> {
    /// The root of the first memory tier.
    pub links: &'a TierPath,
    pub home: &'a TierPath,
}

impl StablePath<'_> {
    pub fn link(&self) -> TierPath {
        self.links.join(self.home.file_stem().expect("a folder has a name"))
    }

    pub fn leads_here(&self) -> bool {
        fs::read_link(self.link())
            .is_ok_and(|it| it.parent().and_then(Path::file_name) == self.home.file_name())
    }

    /// Whether it leads through a [gate](super::gate)'s mount point.
    pub fn is_gated(&self) -> bool {
        fs::read_link(self.link()).is_ok_and(|target| target.iter().any(|name| name == GATES))
    }

    /// Points it to this replica. Returns false instead if that would take files away from a reader.
    pub fn show(&self, view: View, is_gated: bool) -> io::Result<bool> {
        // Resolved around any gate, which may not answer.
        let around = |target: PathBuf| PathBuf::from_iter(target.iter().filter(|&name| name != GATES));
        let link = self.link();
        let current = fs::read_link(&link).and_then(|it| fs::canonicalize(self.links.join(around(it))));
        let current = unless_shortage(current)?;
        if current == Some(self.home.join(MODEL).shown()) && self.is_gated() == is_gated {
            return Ok(true);
        }
        // Looking for leases clears away dead ones, so not wherever root may have pointed the link.
        let is_replica = |home: &Path| home.file_stem() == link.file_name();
        let leased = current.as_deref().and_then(Path::parent);
        let leased = leased.filter(|home| is_replica(home) && Leases(home).are_held());
        match (view, leased) {
            (View::Early, Some(_)) => return Ok(false),
            (View::Whole, Some(home)) => Leases(self.home).inherit(Leases(home))?,
            (_, None) => {}
        }
        self.lead_here(is_gated).map(|()| true)
    }

    /// The same with no regard for readers, who must be this replica's.
    pub fn lead_here(&self, is_gated: bool) -> io::Result<()> {
        self.links.renew_root()?;
        let mut way = self.way_to_root()?;
        way.extend(is_gated.then_some(GATES));
        self.point(&self.link(), &way.join(self.home.file_name().expect("a folder has a name")).join(MODEL))
    }

    /// In one step, and whatever root has put in the link's place.
    fn point(&self, link: &Path, target: &Path) -> io::Result<()> {
        let draft = self.links.join(DRAFT);
        let _ = fs::remove_file(&draft);
        symlink(target, &draft)?;
        crash::point("link drafted");
        clear_away_any_folder(link).and_then(|()| fs::rename(draft, link))
    }

    /// A short path, because a tmpfs charges a page for a long link.
    fn way_to_root(&self) -> io::Result<PathBuf> {
        let root = self.home.shown_root();
        if root == self.links.shown_root() {
            return Ok(PathBuf::new());
        }
        let alias = alias_of(root);
        self.point(&self.links.join(&alias), root)?;
        Ok(alias.into())
    }
}

/// Removes the stable path if it leads to the replica in `folder`, and then the links that nothing needs.
pub(crate) fn remove_link_to(folder: &Path, links: &Path) {
    remove_links(links, |home| home.file_name() == folder.file_name());
}

/// The same for replicas that were removed while this root's tier was off.
pub(crate) fn remove_dead_links(root: &Path) {
    remove_links(root, |home| {
        let home = root.join(PathBuf::from_iter(home.iter().filter(|&name| name != GATES)));
        // Readers may see a root that we do not.
        home.parent().is_some_and(Path::is_dir) && home.try_exists().is_ok_and(|exists| !exists)
    });
}

fn remove_links(links: &Path, is_gone: impl Fn(&Path) -> bool) {
    let Ok(names) =
        fs::read_dir(links).and_then(|all| all.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>())
    else {
        return;
    };
    let (aliases, others): (Vec<_>, Vec<_>) =
        names.iter().partition(|name| name.to_string_lossy().starts_with(ALIAS_PREFIX));
    let (mut targets, mut kept) = (Vec::new(), HashSet::new());
    for name in others {
        // One that cannot be read just now may have readers, whom the loss of their path would end.
        let target = fs::read_link(links.join(name)).ok();
        if target.as_ref().is_some_and(|it| name == DRAFT || it.parent().is_some_and(&is_gone)) {
            let _ = fs::remove_file(links.join(name));
        } else {
            targets.extend(target);
            kept.insert(name);
        }
    }
    super::named_path::remove_all_but(links, &kept);
    for alias in aliases.into_iter().filter(|alias| !targets.iter().any(|target| target.starts_with(alias))) {
        let _ = fs::remove_file(links.join(alias));
    }
}
