//! `publish`, `versions`, `tag` and `resolve`, which need no agent.

use std::{fs, process::Command};

use anyhow::Result;

#[test]
fn a_tag_is_moved_resolved_and_listed_and_mistakes_have_their_exit_codes() -> Result<()> {
    let root = tempfile::tempdir()?;
    for folder in ["one", "two"] {
        fs::create_dir_all(root.path().join("store").join(folder))?;
        fs::write(root.path().join("store").join(folder).join("weights"), folder)?;
    }
    let run = |args: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_chainload"));
        let output = command.args(args).env("CHAINLOAD_STORE", "store").current_dir(&root).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap().trim().to_owned())
    };
    // From the store, and from where we stand.
    let [one, two] = ["one", "store/two"].map(|path| run(&["publish", path, "--name", "org/m"]).1);
    assert_eq!(run(&["resolve", "org/m:prod"]), (66, String::new()));
    for (version, tag) in [(&one, "prod"), (&two, "org/m:prod")] {
        assert_eq!(run(&["tag", version, tag]), (0, "org/m:prod".into()));
        assert_eq!(run(&["resolve", "org/m:prod"]), (0, version.clone()));
    }
    let listing = run(&["versions"]).1;
    let tags =
        |version: &str| listing.lines().find_map(|row| row.strip_prefix(version)?.split_whitespace().next());
    assert_eq!((tags(&one), tags(&two)), (Some("-"), Some("prod")), "{listing}");
    assert_eq!(run(&["versions", "other", "--json"]), (0, "[]".into()));
    assert_eq!(run(&["resolve", "org/m"]).0, 2);
    assert_eq!(run(&["publish", "three", "--name", "org/m"]).0, 2);
    Ok(())
}
