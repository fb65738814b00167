//! The leases that this process has, be they taken or inherited. A load that waited for one would wait for ever.

use std::{fs, path::Path};

use chainload_model::Digest;

/// Whether it has the lock on a lease in the folder of one of this version's parts.
pub(crate) fn include_a_part_of(version: Digest) -> bool {
    let folder = format!("{version}-");
    let is_one = |file: &Path| {
        let names = Vec::from_iter(file.iter().rev().take(2).map(|name| name.to_string_lossy()));
        matches!(&names[..], [file, parent] if file.starts_with("lease-") && parent.starts_with(&folder))
    };
    fs::read_dir("/proc/self/fd").into_iter().flatten().flatten().any(|it| {
        fs::read_link(it.path()).is_ok_and(|file| is_one(&file))
            && fs::read_to_string(Path::new("/proc/self/fdinfo").join(it.file_name()))
                .is_ok_and(|it| it.contains("FLOCK"))
    })
}
