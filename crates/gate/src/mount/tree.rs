//! The folders and files of a mount, by their inode numbers. No I/O.

use std::collections::HashMap;

use crate::MODEL;

pub(super) const ROOT: u32 = 1;

/// The root holds one folder, [`MODEL`], and that holds the version. The same paths always get the same numbers.
pub(super) struct Tree(Vec<Node>);

pub(super) enum Node {
    /// Its entries are in order of name.
    Folder { parent: u32, entries: Vec<(String, u32)> },
    /// With its place in the plan.
    File(usize),
}

impl Tree {
    pub fn new<'a>(paths: impl IntoIterator<Item = &'a str>) -> Self {
        let folder = |parent| Node::Folder { parent, entries: Vec::new() };
        let mut tree = Self(vec![folder(ROOT)]);
        let (top, mut folders) = (tree.add(ROOT, MODEL, folder(ROOT)), HashMap::new());
        for (file, path) in paths.into_iter().enumerate() {
            let mut names = path.split('/');
            let last = names.next_back().expect("a split has a part");
            let enter =
                |at, name| *folders.entry((at, name)).or_insert_with(|| tree.add(at, name, folder(at)));
            let parent = names.fold(top, enter);
            tree.add(parent, last, Node::File(file));
        }
        for node in &mut tree.0 {
            if let Node::Folder { entries, .. } = node {
                entries.sort();
            }
        }
        tree
    }

    pub fn get(&self, number: u32) -> Option<&Node> {
        self.0.get(number.checked_sub(ROOT)? as usize)
    }

    pub fn look_up(&self, folder: u32, name: &str) -> Option<u32> {
        let Node::Folder { entries, .. } = self.get(folder)? else { return None };
        entries.binary_search_by(|entry| entry.0.as_str().cmp(name)).ok().map(|at| entries[at].1)
    }

    fn add(&mut self, parent: u32, name: &str, node: Node) -> u32 {
        let number = ROOT + self.0.len() as u32;
        self.0.push(node);
        if let Node::Folder { entries, .. } = &mut self.0[(parent - ROOT) as usize] {
            entries.push((name.into(), number));
        }
        number
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::btree_set, prelude::*};

    use super::*;

    fn walk(tree: &Tree, above: u32, number: u32, path: &str) -> Vec<(usize, String)> {
        match tree.get(number).unwrap() {
            Node::File(file) => vec![(*file, path.into())],
            Node::Folder { parent, entries } => Vec::from_iter(entries.iter().flat_map(|(name, entry)| {
                assert_eq!((*parent, tree.look_up(number, name)), (above, Some(*entry)));
                assert_eq!(tree.look_up(number, &format!("{name}?")), None);
                walk(tree, number, *entry, &format!("{path}/{name}"))
            })),
        }
    }

    proptest! {
        #[test]
        fn a_walk_finds_each_planned_file_once(paths in btree_set("([ab-]{1,2}/){0,3}[ab]\\.[xy]", 0..40)) {
            let found = walk(&Tree::new(paths.iter().map(String::as_str)), ROOT, ROOT, "");
            prop_assert_eq!(found.len(), paths.len());
            let planned = paths.iter().map(|path| format!("/model/{path}")).enumerate();
            prop_assert_eq!(BTreeSet::from_iter(found), BTreeSet::from_iter(planned));
        }
    }
}
