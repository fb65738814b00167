//! Moves a process out of this container, and into a pod.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use crate::request::Pod;

/// With cgroup v1, the pod has a cgroup in each controller's tree beneath `root`.
pub fn move_into_pod(process: u32, pod: &Pod, root: &Path) -> io::Result<()> {
    let groups = find(pod, root);
    if groups.is_empty() {
        return Err(io::Error::other("the kubelet has made none there"));
    }
    groups.into_iter().try_for_each(|mut group| {
        // With v2, only a leaf may have processes.
        if group.join("cgroup.type").exists() {
            group.push("volume-guard");
            fs::create_dir_all(&group)?;
        }
        fs::write(group.join("cgroup.procs"), process.to_string())
    })
}

fn find(pod: &Pod, parent: &Path) -> Vec<PathBuf> {
    let children = fs::read_dir(parent).into_iter().flatten().flatten();
    let search = |child: fs::DirEntry| match &*child.file_name().to_string_lossy() {
        name if pod.owns_cgroup(name) => vec![child.path()],
        another_pod if another_pod.starts_with("pod") || another_pod.contains("-pod") => Vec::new(),
        _ => find(pod, &child.path()),
    };
    children.filter(|it| it.file_type().is_ok_and(|it| it.is_dir())).flat_map(search).collect()
}
