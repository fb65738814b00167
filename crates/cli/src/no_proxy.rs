//! `NO_PROXY` has no standard. Our HTTP libraries each read it, and know neither `*.domain` nor `host:port`, as Go's does.

#![expect(unsafe_code, reason = "the environment is the one setting that all of them share")]

use std::env;

/// # Safety
/// No other thread may have been started.
pub unsafe fn simplify_in_the_environment() {
    for name in ["NO_PROXY", "no_proxy"] {
        if let Ok(list) = env::var(name) {
            // SAFETY: there is no other thread to read it.
            unsafe { env::set_var(name, Vec::from_iter(list.split(',').map(simplify)).join(",")) };
        }
    }
}

fn simplify(entry: &str) -> &str {
    let entry = entry.trim();
    let host = match entry.rsplit_once(':') {
        _ if entry.starts_with('[') => entry[1..].split(']').next().unwrap_or(entry),
        Some((host, _port)) if !host.contains(':') => host,
        _ => entry,
    };
    host.strip_prefix('*').filter(|domain| domain.starts_with('.')).unwrap_or(host)
}

#[test]
fn ports_and_stars_go_and_all_else_stays() {
    let given =
        ["s3.corp:9000", " *.corp", "*.corp:443", "[fd00::1]:80", "fd00::1", "fd00::/8", "10.0.0.0/8", "*"];
    let simple = ["s3.corp", ".corp", ".corp", "fd00::1", "fd00::1", "fd00::/8", "10.0.0.0/8", "*"];
    assert_eq!(given.map(simplify), simple);
}
