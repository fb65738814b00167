//! Which numbers stand for a user who may be trusted.

use std::{fs, os::unix::fs::MetadataExt, sync::LazyLock};

use rustix::process::geteuid;

const USUAL_OVERFLOW_UID: u32 = 65_534;

/// Whether `user` is the one number that our user namespace shows for everybody that it does not map.
pub fn is_unmapped(user: u32) -> bool {
    static OVERFLOW_UID: LazyLock<Option<u32>> = LazyLock::new(|| {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let map = read("/proc/self/uid_map");
        let mapped: u64 = map.split_whitespace().skip(2).step_by(3).flat_map(str::parse::<u64>).sum();
        (mapped < u32::MAX.into())
            .then(|| read("/proc/sys/kernel/overflowuid").trim().parse().unwrap_or(USUAL_OVERFLOW_UID))
    });
    Some(user) == *OVERFLOW_UID
}

/// Root or ourselves.
pub fn is_trusted(user: u32) -> bool {
    user == 0 || (!is_unmapped(user) && (user == geteuid().as_raw() || owns_the_top(user)))
}

/// In a user namespace, root may go by another number. Whoever owns `/` can replace anything anyway.
pub fn owns_the_top(user: u32) -> bool {
    fs::metadata("/").is_ok_and(|top| top.uid() == user)
}
