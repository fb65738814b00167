//! What `run` gives its command besides the model: other versions, a compile cache, and a path that stays.

use std::{fs, os::unix::fs::PermissionsExt};

use anyhow::Result;
use chainload_lab::{Cluster, Fault, Model, Outcome, Shape, Spec, Tiers, wait_until};

use crate::{
    BINARY,
    cli::{Background, assert_fails, cached, command, one_node, printed, try_run},
};

/// One node with room for `versions` of those that it publishes.
fn room_for<const N: usize>(versions: u64, names: [&str; N]) -> Result<(Cluster, [Model; N])> {
    let tiers = Tiers { ram: versions * 1_000_000 + 500_000, ..Tiers::default() };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let models = names.map(|name| cluster.publish(name, Shape::of(1_000_000)).unwrap());
    Ok((cluster, models))
}

fn with(label: &str, model: &Model) -> String {
    format!("--with={label}={}", model.reference)
}

#[test]
fn each_version_has_its_directory_and_its_lease() -> Result<()> {
    let (cluster, [main, draft]) = room_for(2, ["main", "draft"])?;
    let script = format!(r#"echo {{}}; echo {{draft}}; echo $CHAINLOAD_MODEL_DIR_DRAFT; {BINARY} ls --json"#);
    let said =
        printed(&cluster, 0, &["run", &main.reference, &with("draft", &draft), "--", "sh", "-c", &script])?;
    let lines: Vec<_> = said.splitn(4, '\n').collect();
    main.check(lines[0].as_ref())?;
    draft.check(lines[1].as_ref())?;
    assert_eq!(lines[1], lines[2]);
    let listed: serde_json::Value = serde_json::from_str(lines[3])?;
    assert!(listed[0]["leased"] == true && listed[1]["leased"] == true, "{listed}");
    assert_fails(
        &try_run(&cluster, 0, &main.reference, &[&with("a", &draft), &with("a", &main)])?,
        2,
        "twice",
    );
    Ok(())
}

#[test]
fn versions_are_admitted_all_together_or_not_at_all() -> Result<()> {
    let (cluster, [a, b, c]) = room_for(2, ["a", "b", "c"])?;
    assert_fails(
        &try_run(&cluster, 0, &a.reference, &[&with("b", &b), &with("c", &c)])?,
        73,
        "can never fit",
    );
    let holder = cluster.load(0, &c)?;
    holder.served()?;
    assert_fails(&try_run(&cluster, 0, &a.reference, &[&with("b", &b), "--no-wait"])?, 75, "(leased)");
    let both = cluster.load_with(0, &a, &[&with("b", &b)])?;
    wait_until("it queues", || both.stderr().contains("held by c@"))?;
    assert!(cached(&cluster, 0, &a).is_null() && cached(&cluster, 0, &b).is_null());
    drop(holder);
    both.served().map(drop)
}

#[test]
fn a_queued_set_does_not_hold_up_a_prefetch_to_disk() -> Result<()> {
    let tiers = Tiers { ram: 2_500_000, disk: 20_000_000, ..Tiers::default() };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let [a, b, held, staged] =
        ["a", "b", "held", "staged"].map(|it| cluster.publish(it, Shape::of(1_000_000)).unwrap());
    let holder = cluster.load(0, &held)?;
    holder.served()?;
    let both = cluster.load_with(0, &a, &[&with("b", &b)])?;
    wait_until("it queues", || both.stderr().contains("held by held@"))?;
    printed(&cluster, 0, &["prefetch", &staged.reference, "--tier=disk", "--timeout=60"]).map(drop)
}

#[test]
fn runs_that_want_overlapping_sets_in_opposite_orders_all_finish() -> Result<()> {
    let (cluster, models) = room_for(2, ["a", "b", "c", "d"])?;
    let mut runs = Vec::new();
    for (one, other) in (0..16).map(|pair| (&models[pair / 4], &models[pair % 4])) {
        let (one_source, other_source) = (one.source.display(), other.source.display());
        let compare = format!("diff -r {{}} {one_source} && diff -r {{other}} {other_source}");
        let args = ["run", &one.reference, &with("other", other), "--", "sh", "-c", &compare];
        runs.push(Background::start(&mut command(&cluster, 0, &args))?);
        runs.push(Background::start(&mut command(&cluster, 0, &["run", &other.reference, "--", "true"]))?);
    }
    runs.iter_mut().for_each(|run| assert_eq!(run.exit_code().unwrap(), 0));
    Ok(())
}

#[test]
fn a_version_has_one_path_in_every_tier_and_after_every_reload() -> Result<()> {
    let tiers = Tiers { accel: 1_500_000, ram: 3_000_000, disk: 0 };
    let cluster = Cluster::start(Spec { tiers, ..Spec::new(BINARY, &[1]) })?;
    let model = cluster.publish("llama", Shape::of(1_000_000))?;
    // Larger by more than files are rounded up, so that the model always fits in the space that this one leaves.
    let other = cluster.publish("other", Shape::of(1_050_000))?;
    let path = |flags: &[&str]| {
        printed(&cluster, 0, &[&["run", &model.reference], flags, &["--", "echo", "{}"]].concat())
    };
    let first = path(&["--early"])?;
    assert_eq!(path(&[])?, first);
    wait_until("it is evicted", || cluster.cli(0, &["evict", &model.reference]).unwrap().status.success())?;
    assert!(fs::symlink_metadata(first.trim()).is_err());

    // One reader has it in RAM. Another moves it to the accelerator and leaves, and a third wants that space.
    let in_the_way = cluster.load_with(0, &other, &["--tier=accel"])?;
    in_the_way.served()?;
    let in_ram = cluster.load(0, &model)?;
    assert!(matches!(in_ram.settled()?, Outcome::Served { dir, .. } if dir.to_str() == Some(first.trim())));
    drop(in_the_way);
    cluster.strike(Fault::Crash, &[0])?.heal()?;
    cluster.cli(0, &["evict", &other.reference])?;
    assert_eq!(path(&["--tier=accel"])?, first);
    try_run(&cluster, 0, &other.reference, &["--tier=accel", "--no-wait"])?;
    in_ram.served().map(drop)
}

#[test]
fn a_compile_cache_travels_as_a_writable_copy_and_a_missing_one_costs_only_time() -> Result<()> {
    let (cluster, model) = one_node()?;
    let (built, home) = (tempfile::tempdir()?, tempfile::tempdir()?);
    fs::create_dir_all(built.path().join("graphs/key"))?;
    fs::write(built.path().join("graphs/key/kernel.so"), "published")?;
    let [built, store] = [built.path(), cluster.store_dir()].map(|path| path.to_str().unwrap().to_owned());
    let cache = printed(&cluster, 0, &["publish", &built, "--upload", "--name=kernels", "--store", &store])?;

    let place = home.path().join(".cache/vllm");
    let run = |cache: &str| {
        let script =
            "cd ~/.cache/vllm/graphs && cat key/kernel.so && echo changed > key/kernel.so && touch own";
        let mut run = command(&cluster, 0, &["run", &model.reference, "--compile-cache", cache]);
        run.env("HOME", home.path()).env_remove("XDG_CACHE_HOME").env_remove("VLLM_CACHE_ROOT");
        run.args(["--", "sh", "-c", script]).output().unwrap()
    };
    for _ in 0..2 {
        assert_eq!(run(cache.trim()).stdout, b"published");
    }
    assert_eq!(run(&cache[.."kernels@".len() + 12]).stdout, b"published", "a short digest will do");
    assert_eq!(fs::read_dir(&place)?.count(), 1);
    assert!(place.join("graphs/own").exists());
    assert_ne!(fs::metadata(place.join("graphs/key/kernel.so"))?.permissions().mode() & 0o200, 0);

    let unknown = format!("kernels@{}", "0".repeat(64));
    let without = run(&unknown);
    assert!(
        without.status.success() && String::from_utf8(without.stderr)?.contains("without the compile cache")
    );
    let _outage = cluster.strike(Fault::NoStorage, &[])?;
    let flags = ["--compile-cache", &unknown, "--compile-cache-wait=50ms"];
    assert_eq!(try_run(&cluster, 0, &model.reference, &flags)?.stdout, b"started\n");
    Ok(())
}
