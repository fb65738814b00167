//! Readers that ask for some files, tensors or ranges of a version.

use std::{collections::BTreeMap, fs};

use anyhow::Result;
use chainload_client::{Client, Error, LoadOptions, RefusalKind, Selection};
use chainload_lab::wait_until;
use serde_json::json;

use super::{CHUNK, Host, make_mutable, succeeds};

/// Six megabytes, where the node has three.
fn publish(host: &Host) -> Result<String> {
    ["one", "two", "three"]
        .iter()
        .try_for_each(|it| host.folder(&format!("store/m/{it}"), 0o755).map(drop))?;
    let weights = ["one/a.bin", "one/b.bin", "two/a.bin", "two/b.bin", "three/a.bin", "three/b.bin"];
    host.publish_as("m", &[&weights.map(|it| (it, 1_000_000))[..], &[("config.json", 9)]].concat())
}

/// The files that the command sees, each of which is right.
fn seen(host: &Host, model: &str, flags: &[&str]) -> Result<String> {
    let script = "T=$PWD/store/m; cd $0; for f in $(find -L * ! -type d -o -empty | sort); do cmp $f $T/$f && echo -n $f ''; done";
    succeeds(host.command(&[&["run", model], flags, &["--", "sh", "-c", script, "{}"]].concat()))
}

#[test]
fn a_part_of_a_version_too_large_for_the_node_loads_and_comes_back_from_disk() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    let (model, flags) = (publish(&host)?, ["--disk-dir=home/disk", "--disk-size=3MB"]);
    let agent = host.agent(&flags)?;
    assert_eq!(host.run(&model, "true").output()?.status.code(), Some(73));
    let (only, files) = (["--only", "two", "--only", "*.json"], "config.json two/a.bin two/b.bin");
    assert_eq!(seen(&host, &model, &[&only[..], &["--early"]].concat())?, files);
    assert_eq!(seen(&host, &model, &["--only", "two/b*"])?, "two/b.bin");
    assert!(succeeds(host.command(&["ls"]))?.contains("part ready"));
    let listing = || succeeds(host.command(&["ls", "--json"])).unwrap().parse::<serde_json::Value>().unwrap();
    wait_until("the disk has the part", || listing()[0]["tiers"]["disk"] == 2_000_009)?;
    assert_eq!([&listing()[0]["ready"], &listing()[0]["part_bytes"]], [&json!(false), &json!(2_000_009)]);

    drop(agent);
    make_mutable(&host.path("home/ram"));
    fs::rename(host.path("home/ram"), host.path("home/lost"))?;
    let _agent = host.agent(&[&flags[..], &["--store=home/lost"]].concat())?;
    assert_eq!(seen(&host, &model, &only)?, files);
    Ok(())
}

#[test]
fn an_older_rollout_of_another_part_does_not_displace_the_newer_after_a_restart() -> Result<()> {
    let host = Host::new()?;
    let (model, flags) = (publish(&host)?, ["--registry-dir=home/registry", "--insecure"]);
    let agent = host.agent(&flags)?;
    succeeds(host.command(&["prefetch", &model, "--only=one", "--tier=ram"]))?;
    succeeds(host.command(&["prefetch", &model, "--only=two"]))?;
    drop(agent);
    let _agent = host.agent(&flags)?;
    wait_until("the older has yielded", || {
        succeeds(host.command(&["status"]))
            .is_ok_and(|said| said.contains("whose rollout is later") && said.contains("staged on 1 of 1"))
    })
}

#[test]
fn a_part_that_is_named_badly_starts_no_command() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (publish(&host)?, host.agent(&[])?);
    succeeds(host.command(&["tag", &model, "prod"]))?;
    for (model, flags, cause) in [
        (&*model, &["--only=one", "--only=*.gguf"][..], "none of its files matches `*.gguf`"),
        (&*model, &["--only=["], "not a pattern"),
        (&*model, &["--only="], "none of its files matches"),
        (&*model, &["--only=one", &format!("--with=all={model}")], "both whole and in part"),
        ("m:prod", &["--only=one"], "--only needs NAME@DIGEST"),
    ] {
        let output = host.command(&[&["run", model], flags, &["--", "echo", "started"]].concat()).output()?;
        let said = String::from_utf8(output.stderr)?;
        assert!(
            output.status.code() == Some(2) && output.stdout.is_empty() && said.contains(cause),
            "{said}"
        );
    }
    Ok(())
}

#[test]
fn a_client_gets_the_tensors_and_rows_that_it_names_and_no_other_byte() -> Result<()> {
    // A header that begins with a space is left out of the manifest.
    ["", " "].into_iter().try_for_each(read_tensors)
}

fn read_tensors(padding: &str) -> Result<()> {
    const TENSOR: usize = 2 << 20;
    let host = Host::new()?;
    let info =
        |at| json!({"dtype": "U8", "shape": [32, CHUNK], "data_offsets": [at * TENSOR, (at + 1) * TENSOR]});
    let header = json!(BTreeMap::from_iter((0..8).map(|at| (format!("experts.{at}"), info(at))))).to_string();
    let header = format!("{padding}{header}");
    let mut data = vec![0; 8 * TENSOR];
    fastrand::Rng::new().fill(&mut data);
    let file = [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &data].concat();
    fs::write(host.folder("store/m", 0o755)?.join("model.safetensors"), file)?;
    let model = host.publish_as("m", &[("notes.txt", 9)])?.parse()?;
    let (agent, client) = (host.agent(&["--ram-size=7MB"])?, Client::new(host.path("home/socket")));

    let places = client.tensors(&model, None)?;
    let (rows, mut part) = (places[6].rows(3..5).unwrap(), Selection::files(vec!["*.txt".into()]).unwrap());
    [&places[2], &rows].iter().for_each(|place| place.add_to(&mut part));
    let load =
        |part| client.load(&model, &LoadOptions { part: Some(part), ..LoadOptions::default() }, |_| {});
    // These make the request longer than any other kind may be.
    let specks = (0..10_000).map(|at| rows.bytes.end + 1 + 2 * at).map(|start| (start, start + 1));
    part.ranges.entry(rows.file.clone()).or_default().extend(specks);
    let lease = load(part.clone())?;
    let header_chunks = padding.len();
    assert_eq!(client.list()?[0].part_bytes, ((33 + 3 + header_chunks) * CHUNK + 9) as u64);
    part.ranges.insert("notes.txt".into(), vec![(0, 10)]);
    assert!(matches!(load(part), Err(Error::Refused(it)) if it.kind == RefusalKind::BadRequest));

    drop(agent);
    assert!(lease.tensor(&places[2])?.bytes() == &data[2 * TENSOR..3 * TENSOR]);
    assert_eq!(lease.tensor(&rows)?.shape, [2, CHUNK]);
    assert!(lease.tensor(&rows)?.bytes() == &data[6 * TENSOR..][3 * CHUNK..5 * CHUNK]);
    assert_eq!(*lease.read("notes.txt", 0..9)?, fs::read(host.path("store/m/notes.txt"))?);
    for other in [&places[1], &places[6], &places[6].rows(4..6).unwrap()] {
        assert!(matches!(lease.tensor(other), Err(Error::NotLoaded { .. })));
    }
    assert_eq!(fs::read_dir(lease.path())?.count(), 1);
    Ok(())
}

#[test]
fn parts_under_a_mistyped_name_fail_no_load_under_the_right_one() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (publish(&host)?, host.agent(&["--max-storage-rate=200KB", "--ram-size=10MB"])?);
    let typo = format!("typo{model}");
    let mut sound = host.command(&["run", &model, "--only=one", "--timeout=200", "--", "true"]).spawn()?;
    wait_until("it has begun", || succeeds(host.command(&["ls"])).is_ok_and(|it| it.contains(&model[..8])))?;
    while sound.try_wait()?.is_none() {
        let mistyped =
            host.command(&["run", &typo, "--only=two/a.bin", "--timeout=200", "--", "true"]).output()?;
        assert_eq!(mistyped.status.code(), Some(66), "{mistyped:?}");
    }
    assert!(sound.wait()?.success());
    Ok(())
}

#[test]
fn a_narrow_part_is_rebuilt_from_its_difference() -> Result<()> {
    let host = Host::new()?;
    let files = Vec::from_iter((0..40).map(|it| (format!("w{it}.bin"), 1 << 20)));
    let (base, next) = (host.publish_as("m", &files)?, host.folder("store/next", 0o755)?);
    for (file, _) in &files {
        let mut bytes = fs::read(host.path(&format!("store/m/{file}")))?;
        bytes.iter_mut().step_by(2000).for_each(|it| *it ^= 1);
        fs::write(next.join(file), bytes)?;
    }
    let publish = [
        "publish",
        "next",
        "--name=m",
        "--packs-guarded",
        "--base",
        &base,
        "--chunk-size",
        &CHUNK.to_string(),
    ];
    let (model, _agent) = (succeeds(host.command(&publish))?, host.agent(&["--ram-size=10MB"])?);
    succeeds(host.command(&["run", &base, "--only=w0.bin", "--", "true"]))?;
    fs::rename(next.join("w0.bin"), next.join("away"))?;
    succeeds(host.command(&["run", &model, "--only=w0.bin", "--", "cmp", "{}/w0.bin", "store/next/away"]))
        .map(drop)
}

/// Nine megabytes, which fit only over both of [`TWO_TIERS`].
const FIVE_FILES: [usize; 5] = [2_700_000, 2_250_000, 1_800_000, 1_350_000, 900_000];
const TWO_TIERS: [&str; 3] = ["--accel-dir=home/accel", "--accel-size=5MB", "--ram-size=7MB"];

#[test]
fn the_rollout_of_a_whole_version_does_not_wait_for_that_of_its_part() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?;
    let flags = [&TWO_TIERS[..], &["--registry-dir=home/registry", "--insecure", "--node=n"]].concat();
    let (model, _agent) = (host.publish("m", &FIVE_FILES)?, host.agent(&flags)?);
    succeeds(host.command(&["prefetch", &model, "--only=0,1", "--nodes=n"]))?;
    succeeds(host.command(&["prefetch", &model, "--timeout=50"])).map(drop)
}

#[test]
fn a_part_of_only_empty_files_is_staged_on_disk() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) =
        (host.publish("m", &[5, 0])?, host.agent(&["--disk-dir=home/disk", "--disk-size=3MB"])?);
    succeeds(host.command(&["prefetch", &model, "--only=1", "--tier=disk"])).map(drop)
}

#[test]
fn a_part_of_a_whole_spread_version_reaches_the_accelerator_without_storage() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?;
    let (model, _agent) = (host.publish("m", &FIVE_FILES)?, host.agent(&TWO_TIERS)?);
    for model in [&host.publish("other", &[900_000])?, &model] {
        succeeds(host.run(model, "true"))?;
        wait_until("its lease has ended", || succeeds(host.command(&["evict", "--dry-run", model])).is_ok())?;
    }
    fs::remove_dir_all(host.path("store/m"))?;
    let loaded = succeeds(host.command(&[
        "run",
        &model,
        "--tier=accel",
        "--only=2,3,4",
        "--timeout=30",
        "--",
        "true",
    ]));
    assert!(loaded.is_ok(), "it needed storage: {loaded:?}");
    Ok(())
}

#[test]
fn a_part_on_disk_survives_a_restore_that_fills_its_holes() -> Result<()> {
    let host = Host::new()?;
    let (model, flags) = (publish(&host)?, ["--disk-dir=home/disk", "--disk-size=3MB"]);
    let agent = host.agent(&flags)?;
    succeeds(host.command(&["prefetch", &model, "--only=two", "--tier=disk"]))?;
    drop(agent);
    let mut restore = host.program(None, "sh");
    restore.args(["-ec", "tar -cf backup home/disk; rm -r home/disk; tar -xf backup"]);
    succeeds(restore)?;
    let _agent = host.agent(&[&flags[..], &["--store=home"]].concat())?;
    let listed = succeeds(host.command(&["ls", "--json"]))?;
    assert!(listed.contains(&model), "it has gone");
    succeeds(host.command(&["run", &model, "--only=two", "--", "true"])).map(drop)
}

#[test]
fn a_staged_part_of_only_empty_files_needs_no_storage_after_a_restart() -> Result<()> {
    let fleet = ["--registry-dir=home/registry", "--insecure", "--node=n"];
    for (registry, targets) in [(&[][..], &[][..]), (&fleet, &["--nodes=n"])] {
        let host = Host::new()?;
        let flags = [&["--disk-dir=home/disk", "--disk-size=3MB"], registry].concat();
        let (model, agent) = (host.publish("m", &[5, 0])?, host.agent(&flags)?);
        succeeds(host.command(&[&["prefetch", &model, "--only=1", "--tier=disk"], targets].concat()))?;
        drop(agent);
        fs::remove_dir_all(host.path("store/.chainload/manifests"))?;
        let _agent = host.agent(&flags)?;
        succeeds(host.command(&["run", &model, "--only=1", "--timeout=30", "--", "true"]))?;
    }
    Ok(())
}
