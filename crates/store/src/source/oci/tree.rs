//! The tree that an image's layers make, one upon another. We take files layer by layer, so each must end up in that tree as it was taken.

use std::collections::BTreeMap;

use crate::Selection;

/// Linux's limits.
const MAX_PATH_BYTES: usize = 4096;
const MAX_LINKS_FOLLOWED: usize = 40;
/// A million entries of the usual length. A small layer may inflate to any number.
const MAX_LAYER_BYTES: usize = 128 << 20;

/// What one layer does to the tree.
#[derive(Default)]
pub struct Changes {
    /// From earlier layers, each with all that is below it. A folder that is only emptied ends with a slash.
    deleted: Vec<String>,
    added: Vec<(String, Kind)>,
    bytes: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    Chosen,
    Folder,
    Link(String),
    Other,
}

#[derive(Default)]
struct Tree(BTreeMap<String, Kind>);

impl Changes {
    pub fn of_one_file(name: &str, selection: &Selection) -> Self {
        let kind = if selection.takes(name) { Kind::Chosen } else { Kind::Other };
        Self { added: vec![(clean(name), kind)], ..Self::default() }
    }

    /// `path` is [`clean`].
    pub fn add(&mut self, path: &str, kind: Kind) -> Result<(), &'static str> {
        self.count(path)?;
        if let Kind::Link(target) = &kind {
            self.count(target)?;
        }
        self.added.push((path.to_owned(), kind));
        Ok(())
    }

    /// A layer has `.wh.NAME` for what it deletes, and `.wh..wh..opq` in a folder that it empties. Says whether `path` is either.
    pub fn add_if_deletion(&mut self, path: &str) -> Result<bool, &'static str> {
        let (folder, name) = path.split_at(path.rfind('/').map_or(0, |at| at + 1));
        let Some(name) = name.strip_prefix(".wh.") else { return Ok(false) };
        self.deleted.push(format!("{folder}{}", if name == ".wh..opq" { "" } else { name }));
        self.count(path).map(|()| true)
    }

    fn count(&mut self, path: &str) -> Result<(), &'static str> {
        self.bytes += path.len() + size_of::<(String, Kind)>();
        match () {
            () if path.len() > MAX_PATH_BYTES => Err("it has a path of over 4096 bytes"),
            () if self.bytes > MAX_LAYER_BYTES => Err("it has too many entries"),
            () => Ok(()),
        }
    }
}

/// Fails unless the chosen files are just those that the selection would take from the finished tree. Notes its empty folders.
pub fn check(layers: impl IntoIterator<Item = Changes>, selection: &Selection) -> Result<(), String> {
    let mut tree = Tree::default();
    for Changes { deleted, added, .. } in layers {
        for path in deleted {
            let path = tree.follow_links(&path).unwrap_or(path);
            tree.remove(&path).map_err(|lost| format!("a later layer deletes {lost}; --exclude it"))?;
        }
        added.into_iter().try_for_each(|(path, kind)| tree.add(&path, kind, selection))?;
    }
    let folders = tree.0.iter().filter(|(_, kind)| **kind == Kind::Folder).map(|(path, _)| path);
    folders.filter(|it| tree.below(it).next().is_none()).for_each(|it| selection.note_empty_folder(it));
    Ok(())
}

impl Tree {
    fn add(&mut self, path: &str, kind: Kind, selection: &Selection) -> Result<(), String> {
        let real = self.follow_links(path).ok_or_else(|| format!("{path} lies behind too many links"))?;
        if real != path && kind != Kind::Folder && (kind == Kind::Chosen || selection.takes(&real)) {
            return Err(format!("{path} is written through a link, to {real}; push it under that path"));
        }
        match (self.0.get(&real), &kind) {
            (Some(Kind::Chosen), Kind::Folder) | (Some(Kind::Folder), Kind::Chosen) => {
                return Err(format!("{real} is both a file and a folder"));
            }
            (Some(Kind::Chosen), _) => {
                return Err(format!("{real} is there twice; --exclude it, or push each file once"));
            }
            (_, Kind::Folder) => {}
            _ => self.remove(&real).map_err(|lost| format!("{path} replaces the folder of {lost}"))?,
        }
        self.0.insert(real, kind);
        Ok(())
    }

    /// The error is a chosen file that this would take with it.
    fn remove(&mut self, path: &str) -> Result<(), String> {
        let gone = Vec::from_iter(self.below(path).cloned().chain([path.to_owned()]));
        gone.into_iter().find(|it| self.0.remove(it) == Some(Kind::Chosen)).map_or(Ok(()), Err)
    }

    fn below(&self, folder: &str) -> impl Iterator<Item = &String> {
        let start =
            if folder.is_empty() || folder.ends_with('/') { folder.into() } else { format!("{folder}/") };
        self.0.range(start.clone()..).map(|(path, _)| path).take_while(move |it| it.starts_with(&start))
    }

    /// Those among its folders. A link at the path itself is replaced, and not followed.
    fn follow_links(&self, path: &str) -> Option<String> {
        let mut path = path.to_owned();
        for _ in 0..MAX_LINKS_FOLLOWED {
            let link = path.match_indices('/').find_map(|(at, _)| match self.0.get(&path[..at])? {
                Kind::Link(target) => Some((path.split_at(at), target)),
                _ => None,
            });
            let Some(((link, rest), target)) = link else { return Some(path) };
            let start = if target.starts_with('/') { "" } else { link };
            path = clean(&format!("{start}/../{target}{rest}"));
        }
        None
    }
}

/// An entry's path from the image's root, however the archive spells it.
pub fn clean(name: &str) -> String {
    let mut parts = Vec::new();
    for part in name.split('/') {
        match part {
            "" | "." => {}
            ".." => _ = parts.pop(),
            part => parts.push(part),
        }
    }
    parts.join("/")
}
