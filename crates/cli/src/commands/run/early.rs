//! What `run --early` does before its command starts.

use std::{io, process::Command};

use chainload_client::Arriving;

pub fn say_why_not(cause: &str) {
    crate::output::note(format_args!("cannot start early, so waiting for the whole model: {cause}"));
}

/// Names our versions, and after them those of any `run --early` that we are nested in.
pub fn announce(command: &mut Command, ours: &[Arriving]) -> io::Result<()> {
    let outer = Arriving::inherited().unwrap_or_default();
    let outer = outer.iter().filter(|it| ours.iter().all(|own| own.path() != it.path()));
    command.envs(Arriving::variables(ours.iter().chain(outer))?);
    Ok(())
}
