//! What a process's `mountinfo` says of one version, or one part of it. No I/O.

use std::path::{Path, PathBuf};

use chainload_paths::gate::Device;

pub struct Mounts(Vec<Mount>);

pub struct Mount {
    pub id: u64,
    parent: u64,
    pub device: Device,
    /// It gets the later mounts of its source, and passes none on.
    pub(crate) is_a_slave: bool,
    is_shared: bool,
    /// What it shows of its file system.
    root: PathBuf,
    pub point: PathBuf,
    is_the_versions: bool,
    /// If it is a gate, the name of the folder in the tier that it stands for.
    gate: Option<String>,
}

impl Mounts {
    /// `folder` is the name of a copy's folder and of its gate. Other copies of the same files differ after the dot.
    pub fn parse(mountinfo: &str, folder: &str) -> Self {
        let stem = folder.split('.').next().unwrap_or_default();
        // An earlier plug-in made a part's volume of binds from the whole version's folder.
        let old = stem.split_once('-').map(|it| it.0).filter(|_| mountinfo.contains(" - tmpfs part "));
        let is_ours = |name: &str| {
            name.split_once('.').is_some_and(|(it, _)| !it.is_empty() && (it == stem || Some(it) == old))
        };
        let parse = |line: &str| {
            let (own, shared) = line.split_once(" - ")?;
            let [id, parent, device, root, point, ..] = Vec::from_iter(own.split(' '))[..] else {
                return None;
            };
            let source = shared.strip_prefix("fuse.chainload ").and_then(|it| it.split(' ').next());
            let gate = source.filter(|it| is_ours(it)).map(str::to_owned);
            let (major, minor) = device.split_once(':')?;
            Some(Mount {
                id: id.parse().ok()?,
                parent: parent.parse().ok()?,
                device: (major.parse().ok()?, minor.parse().ok()?),
                is_a_slave: own.contains(" master:") && !own.contains(" shared:"),
                is_shared: own.contains(" shared:"),
                root: unescape(root),
                point: unescape(point),
                is_the_versions: gate.is_some() && root != "/" || root.split('/').any(is_ours),
                gate,
            })
        };
        Self(mountinfo.lines().filter_map(parse).collect())
    }

    pub fn have_the_version(&self) -> bool {
        self.0.iter().any(|it| it.is_the_versions)
    }

    /// Covered ones too.
    pub fn gates(&self) -> impl Iterator<Item = Device> {
        self.0.iter().filter(|it| it.gate.is_some()).map(|it| it.device)
    }

    pub fn lead_into_a_gate(&self) -> bool {
        self.gated().next().is_some()
    }

    /// Whether this gate is mounted here, and passes nothing that is mounted on it to any other place.
    pub(crate) fn keep_to_themselves(&self, gate: &str) -> bool {
        let mut mounts = self.0.iter().filter(|it| it.gate.as_deref() == Some(gate)).peekable();
        mounts.peek().is_some() && mounts.all(|it| !it.is_shared)
    }

    /// The volumes that still lead into this gate, each with its path in the version. One is left out if anything is
    /// mounted inside it, which a cover would hide, but for the version's own files in their own places.
    pub fn to_cover(&self, gate: &str) -> impl Iterator<Item = (&Mount, PathBuf)> {
        self.gated()
            .filter(move |it| it.gate.as_deref() == Some(gate) && self.is_bare(it, gate))
            .map(|mount| (mount, mount.root.iter().skip(2).collect()))
    }

    /// The volumes of this gate that have some other mount inside. Each comes with the version's cover, if it has one.
    pub(crate) fn to_spare(&self, gate: &str) -> impl Iterator<Item = (&Mount, Option<&Mount>)> {
        self.0
            .iter()
            .filter(move |it| {
                it.gate.as_deref() == Some(gate) && it.is_the_versions && !self.is_bare(it, gate)
            })
            .map(|mount| (mount, self.on(mount).find(|it| it.point == mount.point && it.is_the_versions)))
    }

    /// Whether nothing is mounted inside it, but for the version's own files in their own places.
    fn is_bare(&self, mount: &Mount, gate: &str) -> bool {
        self.on(mount).filter(|it| it.point != mount.point).all(|it| self.is_in_its_place(it, mount, gate))
    }

    fn is_in_its_place(&self, inner: &Mount, volume: &Mount, gate: &str) -> bool {
        let place = inner.point.strip_prefix(&volume.point).map(|it| volume.root.join(it));
        let folder = |place: PathBuf| Path::new(gate).join(PathBuf::from_iter(place.iter().skip(1)));
        place.is_ok_and(|place| inner.root.ends_with(folder(place)))
            && self.on(inner).all(|it| self.is_in_its_place(it, volume, gate))
    }

    /// The kubelet's binds of what lies in a gate, which it makes for each `subPath`.
    pub fn sub_paths(&self, pods_folder: &Path, target: &Path) -> impl Iterator<Item = &Mount> {
        let is_a_target = |it: &Mount| it.point.file_name() == target.file_name();
        self.0
            .iter()
            .filter(move |it| it.gate.is_some() && it.point.starts_with(pods_folder) && !is_a_target(it))
    }

    fn gated(&self) -> impl Iterator<Item = &Mount> {
        let volumes = self.0.iter().filter(|it| it.gate.is_some() && it.root.parent().is_some());
        volumes.filter(|mount| self.on(mount).all(|it| it.point != mount.point))
    }

    pub fn on(&self, mount: &Mount) -> impl Iterator<Item = &Mount> {
        self.0.iter().filter(|it| it.parent == mount.id)
    }
}

fn unescape(path: &str) -> PathBuf {
    path.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\012", "\n").replace(r"\134", r"\").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cover_goes_only_where_it_hides_nothing_but_the_gate() {
        let (ours, other) = ("a".repeat(64), "b".repeat(64));
        let (gate, real) = (format!("ro - fuse.chainload {ours}.1 ro"), format!("/t/{ours}.1/model"));
        let text = format!(
            "10 1 0:5 /model /with\\040space {gate}\n\
             11 10 0:4 {real}/a.bin /with\\040space/a.bin ro - tmpfs t rw\n\
             20 1 0:5 /model/sub/b.bin /part {gate}\n\
             30 1 0:5 /model /covered {gate}\n\
             31 30 0:4 {real} /covered ro - tmpfs t rw\n\
             40 1 0:5 /model /overridden {gate}\n\
             41 40 8:1 /configmap/config.json /overridden/config.json ro - ext4 /dev/sda rw\n\
             42 1 0:5 /model /swapped {gate}\n\
             43 42 0:5 /model/long.json /swapped/config.json {gate}\n\
             44 1 0:5 /model /bound {gate}\n\
             45 44 0:4 {real}/long.json /bound/config.json ro - tmpfs t rw\n\
             50 1 0:5 / /tier/gates/copy {gate}\n\
             55 1 0:7 /model /another-part ro - fuse.chainload {ours}-key.1 ro\n\
             60 1 0:6 /model /other ro - fuse.chainload {other}.1 ro\n"
        );
        let mounts = Mounts::parse(&text, &format!("{ours}.1"));
        let found = Vec::from_iter(
            mounts.to_cover(&format!("{ours}.1")).map(|(mount, part)| (mount.point.clone(), part)),
        );
        assert_eq!(
            found,
            [
                ("/with space".into(), "".into()),
                ("/part".into(), "sub/b.bin".into()),
                ("/swapped/config.json".into(), "long.json".into())
            ]
        );
        assert!(
            mounts.have_the_version() && !Mounts::parse(&text, &format!("{ours}-third.1")).have_the_version()
        );
    }
}
