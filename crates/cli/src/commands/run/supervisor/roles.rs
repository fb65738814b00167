//! Which [helper](super::helper) this process is, if any.

use std::{env, ffi::CString, io, os::fd::AsFd};

use nix::sys::signal::SigSet;

use super::{
    helper::{Line, NAMES, ROLE},
    keeper, witness,
};
use crate::commands::run::{compile_cache::copier, on_change::runner};

/// If this process is a helper, does its work and returns true.
pub fn serve_if_started_as_one() -> bool {
    let Some(name) = NAMES.into_iter().find(|&name| env::var_os(ROLE).is_some_and(|role| role == name))
    else {
        return false;
    };
    _ = SigSet::all().thread_block();
    _ = CString::new(name).map(|name| rustix::thread::set_name(&name));
    let serve = match name {
        keeper::NAME => keeper::process::serve,
        witness::NAME => witness::serve,
        runner::NAME => runner::serve,
        _ => copier::serve,
    };
    _ = io::stdin().as_fd().try_clone_to_owned().and_then(|line| serve(Line(line.into())));
    true
}
