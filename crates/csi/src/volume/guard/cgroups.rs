//! Moves a process out of this container, and into a pod.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use crate::request::Pod;

pub fn move_into_pod(process: u32, pod: &Pod, root: &Path) -> io::Result<()> {
    // With v2 there is one tree, in which only a leaf may have processes. With v1 each controller has a tree.
    let is_v2 = root.join("cgroup.controllers").exists();
    let (trees, leaf) =
        if is_v2 { (vec![root.into()], "volume-guard") } else { (folders_in(root).collect(), "") };
    let path = trees.iter().find_map(|tree| Some(find(pod, tree)?.strip_prefix(tree).ok()?.join(leaf)));
    let path = path.ok_or_else(|| io::Error::other("the kubelet has made none there"))?;
    trees.iter().try_for_each(|tree| {
        // The kubelet makes none under `devices`, which is where the runtime looks for whom to kill.
        fs::create_dir_all(tree.join(&path))?;
        fs::write(tree.join(&path).join("cgroup.procs"), process.to_string())
    })
}

fn find(pod: &Pod, parent: &Path) -> Option<PathBuf> {
    folders_in(parent).find_map(|child| match child.file_name()?.to_str()? {
        name if pod.owns_cgroup(name) => Some(child),
        another_pod if another_pod.starts_with("pod") || another_pod.contains("-pod") => None,
        _ => find(pod, &child),
    })
}

fn folders_in(parent: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir())).map(|it| it.path())
}

#[test]
fn with_v1_it_leaves_this_container_in_every_tree() {
    let (root, group) = (tempfile::tempdir().unwrap(), "kubepods.slice/kubepods-pod12_34.slice");
    for folder in [&format!("memory/{group}"), "devices"] {
        fs::create_dir_all(root.path().join(folder)).unwrap();
    }
    let pod = Pod { namespace: "team".into(), name: "job".into(), uid: "12-34".into() };
    move_into_pod(7, &pod, root.path()).unwrap();
    for tree in ["memory", "devices"] {
        assert_eq!(fs::read(root.path().join(tree).join(group).join("cgroup.procs")).unwrap(), b"7");
    }
}
