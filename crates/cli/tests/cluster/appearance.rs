//! Snapshots of what people see. After a deliberate change, run the tests with `INSTA_UPDATE=always`.

use std::{fmt::Write, fs, process::Command};

use anyhow::Result;
use chainload_lab::{Cluster, Model, Spec, Tiers};

use crate::{BINARY, cli::printed};

/// The same bytes every time, and so the same digest.
fn fixed_model(cluster: &Cluster, name: &str, bytes: usize) -> Result<Model> {
    fs::create_dir(cluster.store_dir().join(name))?;
    fs::write(
        cluster.store_dir().join(name).join("weights.bin"),
        name.bytes().cycle().take(bytes).collect::<Vec<_>>(),
    )?;
    cluster.publish_folder(name, name, 1 << 20)
}

#[test]
fn completions_load_in_bash_and_offer_flags() -> Result<()> {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(chainload run --no) COMP_CWORD=2; _chainload chainload --no run; echo "${COMPREPLY[@]}""#;
    assert_eq!(Command::new("bash").args(["-c", script, BINARY]).output()?.stdout, b"--no-wait\n");
    Ok(())
}

#[test]
fn listings_and_common_errors() -> Result<()> {
    let tiers = Tiers { ram: 3_000_000, ..Tiers::default() };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [llama, gemma, huge, stale] =
        [("llama", 2_000_000), ("gemma", 2_000_000), ("huge", 4_000_000), ("stale", 9)]
            .map(|(name, bytes)| fixed_model(&cluster, name, bytes).unwrap());
    fs::write(stale.source.join("weights.bin"), "rewritten")?;
    let (reader, unknown) = (cluster.load(0, &llama)?, format!("llama@{}", "0".repeat(64)));
    reader.served()?;

    let mut transcript = String::new();
    for subcommand in ["ls", "status"] {
        writeln!(transcript, "$ chainload {subcommand}\n{}", printed(&cluster, 0, &[subcommand])?)?;
    }
    for args in [
        "run llama -- serve".into(),
        format!("run {unknown} -- serve"),
        format!("run {} -- serve", huge.reference),
        format!("run {} -- serve", stale.reference),
        format!("run {} --no-wait -- serve", gemma.reference),
        format!("run {} -- no-such-engine", llama.reference),
        format!("run {} --socket /nowhere.sock --timeout 0.1 -- serve", llama.reference),
        format!("evict {}", llama.reference),
        format!("pin {}", gemma.reference),
        "ls --socket /nowhere.sock".into(),
        "agent --store /models --listen 192.0.2.1:7400".into(),
        "agent --store /models --ram-size lots".into(),
    ] {
        let output = cluster.cli(0, &args.split(' ').collect::<Vec<_>>())?;
        let (said, code) = (String::from_utf8(output.stderr)?, output.status.code().unwrap());
        // On a slow machine, lines of progress come first.
        let error = &said[said.find("error:").unwrap_or(0)..];
        writeln!(transcript, "$ chainload {args}\n{error}[exit {code}]\n")?;
    }
    let filters = vec![
        (r"pid \d+", "pid N"),
        (r"store is http\S+", "store is URL"),
        (r"@([0-9a-f]{12})[0-9a-f]{52} --", "@$1… --"),
    ];
    insta::with_settings!({ filters => filters, omit_expression => true }, { insta::assert_snapshot!(transcript) });
    Ok(())
}
