//! Finding the `chainload` that agents run. It is the operator's own build.

use std::{env, path::PathBuf, process::Command};

use anyhow::{Context, ensure};

/// The one beside this program. Under `cargo run` it is built first, so that the demo is one command.
pub fn binary() -> anyhow::Result<PathBuf> {
    if let Some(cargo) = env::var_os("CARGO") {
        let mut build = Command::new(cargo);
        build.args(["build", "--package", "chainload"]).current_dir(env!("CARGO_MANIFEST_DIR"));
        build.args((!cfg!(debug_assertions)).then_some("--release"));
        // Build scripts watch the variables that describe our own package, and would run again.
        for (name, _) in env::vars_os() {
            if name
                .to_str()
                .is_some_and(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
            {
                build.env_remove(name);
            }
        }
        ensure!(build.status().context("cannot run cargo")?.success(), "cannot build chainload");
    }
    let binary = env::current_exe()?.with_file_name("chainload");
    ensure!(binary.exists(), "there is no {}; build it, or name another with --binary", binary.display());
    Ok(binary)
}
