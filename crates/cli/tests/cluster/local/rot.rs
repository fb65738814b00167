//! Memory and disks that change by themselves.

use std::os::unix::fs::FileExt;

use chainload_lab::{Cluster, Shape, Spec};
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::cli::printed;

/// As bad memory would, which leaves no trace on the file.
pub(super) fn flip(path: &Path, at: u64) -> Result<()> {
    let (before, mut byte) = (fs::metadata(path)?, [0]);
    let file = File::open(path)?;
    file.read_exact_at(&mut byte, at)?;
    let attempt = || {
        make_mutable(path);
        file.set_permissions(Permissions::from_mode(0o644))?;
        File::options().write(true).open(path)?.write_all_at(&[!byte[0]], at)?;
        file.set_modified(before.modified()?)?;
        file.set_permissions(before.permissions())
    };
    // The agent sets the flag once, and may do so in between.
    Ok(attempt().or_else(|_| attempt())?)
}

#[test]
fn a_node_that_a_peer_catches_mends_its_copy_before_its_next_reader() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, &[2]))?;
    let model = cluster.publish("llama", Shape::of(2_000_000))?;
    let first = cluster.load(0, &model)?;
    first.served()?;
    let dir = printed(&cluster, 0, &["run", &model.reference, "--", "echo", "{}"])?;
    for path in files_under(&Path::new(dir.trim()).canonicalize()?) {
        if fs::metadata(&path)?.len() > 0 {
            flip(&path, 0)?;
        }
    }
    cluster.load(1, &model)?.served()?;
    wait_until("the holder knows", || cluster.nodes[0].log().contains("have changed"))?;
    wait_until("the first reader is ended", || first.stderr().contains("spoilt while in use"))?;
    cluster.load(0, &model)?.served().map(drop)
}

#[test]
fn an_idle_agent_finds_rot_in_memory_and_on_disk() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[4 * CHUNK])?;
    let _agent = host.agent(&["--disk-dir", "home/disk", "--disk-size", "3MB", "--scrub-every", "0.1"])?;
    let dir = host.load(&model)?;
    let holds = |ram: usize, disk: usize| {
        let tiers = json!({"ram": ram * CHUNK, "disk": disk * CHUNK});
        wait_until(&tiers.to_string(), || {
            host.connect().and_then(|mut line| line.ask("list", &model)).unwrap()["versions"][0]["tiers"]
                == tiers
        })
    };
    holds(4, 4)?;
    flip(&dir.join("0"), 5)?;
    holds(3, 4)?;
    assert_eq!(host.connect()?.ask("list", &model)?["versions"][0]["ready"], false);
    let data = files_under(&host.path("home/disk")).into_iter().find(|path| path.ends_with("data"));
    flip(&data.unwrap(), 3 * CHUNK as u64)?;
    holds(3, 3)?;
    host.load(&model).map(drop)
}

#[test]
fn a_prefetch_that_only_waits_for_space_does_not_stop_the_scrub() -> Result<()> {
    let host = Host::new()?;
    let (a, b) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    let _agent = host.agent(&["--scrub-every", "0.1"])?;
    // An idle version, since a write to a leased one is found without the scrub.
    let (dir, _reader) = (host.load(&host.publish("idle", &[CHUNK])?)?, host.reader(&a)?);
    succeeds(host.command(&["prefetch", &b, "--detach"]))?;
    wait_until("the prefetch waits", || host.log().contains("load queued"))?;
    flip(&dir.join("0"), 5)?;
    // Not by asking the agent, which might make it look.
    wait_until("the scrub finds it", || host.log().contains("have changed"))
}

#[test]
fn an_unprivileged_agent_undoes_what_root_does_to_its_folders_whether_the_scrub_or_a_load_meets_it()
-> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    host.folder("store/a/sub", 0o755)?;
    let model = host.publish_as("a", &[("top", CHUNK), ("sub/one", 2 * CHUNK), ("sub/two", 5)])?;
    let accidents = [
        ("rm top", true),
        ("echo 2 > new; chmod 600 new; mv new top", true),
        ("rm top; mkdir top; touch top/x", true),
        ("rm -r sub; mkdir sub; echo 2 > sub/one", true),
        ("rm -r sub; mkdir -m 700 sub", true),
        ("chown -R root .", true),
        ("cd ..; rm -r model; mkdir model", true),
        ("chmod -R 000 .", false),
        ("cp -a top extra; touch -r top .", false),
        ("rm $0; mkdir $0; touch $0/x", false),
    ];
    for scrub_every in ["0", "0.1"] {
        let agent = host.agent(&["--scrub-every", scrub_every])?;
        let signal = |signal| kill_process(Pid::from_child(&agent.0), signal);
        for (accident, loses_chunks) in accidents {
            println!("{accident}, with --scrub-every {scrub_every}");
            let (_reader, dir) = host.heedless_reader(&model)?;
            let (noticed, mut root) = (host.log().matches("have changed").count(), host.program(None, "sh"));
            root.args(["-ec", &format!("cd -P $0; {accident}")]).arg(&dir);
            // Or the scrub might put a file back between `rm` and `mkdir`, and fail the accident.
            signal(Signal::STOP)?;
            succeeds(root).and(signal(Signal::CONT).map_err(Into::into))?;
            if loses_chunks && scrub_every != "0" {
                wait_until("the scrub meets it", || host.log().matches("have changed").count() > noticed)?;
            }
            host.load(&model)?;
        }
    }
    Ok(())
}

#[test]
fn nothing_that_root_puts_on_the_way_to_a_version_misleads_a_reader_or_hangs_the_agent() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let model = host.publish("a", &[CHUNK, CHUNK])?;
    // Each starts in the version's home folder, which is in RAM. Its path is in the accelerator's root.
    let forge = "ram=$(dirname $PWD); cp -a $ram $ram.copy; echo 2 > $ram.copy/${PWD##*/}/model/1";
    let accidents = [
        format!("{forge}; ln -sfn $ram.copy ${{0%/*}}/tier-*"),
        format!("{forge}; way=$(echo ${{0%/*}}/tier-*); rm $way; mv $ram.copy $way"),
        format!("{forge}; mv $ram $ram.old; mv $ram.copy $ram"),
        "rm $0; ln -s $0 $0".into(),
        "mkdir -p $1/x; touch $1/lease.txt; ln -sfn $1/x $0".into(),
        "ln -sfn $1 $2".into(),
        "rm -r ${2%/*}; ln -s $1 ${2%/*}".into(),
        "rm -r ${2%/*/*}; ln -s $1/.. ${2%/*/*}".into(),
        "mkfifo lease-x".into(),
        "rm marks; mkfifo marks; touch model/1".into(),
        "rm record; mkfifo record".into(),
    ];
    let (theirs, accel) = (host.folder("theirs", 0o755)?, host.folder("accel", 0o755)?);
    let flags = ["--accel-dir", accel.to_str().unwrap(), "--accel-size", "4096"];
    for accident in accidents {
        println!("{accident}");
        let _agent = host.agent(&flags)?;
        let (dir, mut root) = (host.load_until_idle(&model)?, host.program(None, "sh"));
        let script = format!("cd -P $0/..; rm -rf ${{PWD%/*}}.copy; {accident}");
        root.args(["-ec", &script]).arg(chainload_paths::without_name(&dir)).arg(&theirs).arg(&dir);
        succeeds(root)?;
        host.load(&model)?;
    }
    assert!(theirs.join("lease.txt").exists(), "it removed a file outside the tier");
    let _agent = host.agent(&flags)?;
    host.load(&model).map(drop)
}

#[test]
fn a_leased_version_gets_a_rotten_file_back_though_no_other_reader_comes() -> Result<()> {
    for is_found_at_start in [false, true] {
        let host = Host::new()?;
        let model = host.publish("a", &[2 * CHUNK, 5])?;
        let mut agent = host.agent(&["--scrub-every", if is_found_at_start { "0" } else { "0.1" }])?;
        let (_reader, dir) = host.heedless_reader(&model)?;
        flip(&dir.join("0"), 5)?;
        if is_found_at_start {
            drop(agent);
            agent = host.agent(&["--scrub-every", "0"])?;
        }
        let right = fs::read(host.path("store/a/0"))?;
        wait_until("it is mended", || fs::read(dir.join("0")).is_ok_and(|bytes| bytes == right))?;
        drop(agent);
    }
    Ok(())
}

#[test]
fn a_leased_copy_in_ram_is_mended_though_the_accelerator_has_a_whole_one() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[2 * CHUNK, 5])?, host.agent(&[])?);
    let (_reader, dir) = host.heedless_reader(&model)?;
    drop(agent);
    let _agent = host.agent(&["--accel-dir", "home/accel", "--accel-size", "3MB", "--scrub-every", "0.1"])?;
    succeeds(host.command(&["run", &model, "--tier", "accel", "--", "true"]))?;
    flip(&dir.join("0"), 5)?;
    let right = fs::read(host.path("store/a/0"))?;
    wait_until("it is mended", || fs::read(dir.join("0")).is_ok_and(|bytes| bytes == right))
}

#[test]
fn so_is_one_whose_reader_started_early_if_it_loses_a_file_between_two_agents() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish_as("a", &[("w.bin", 16 * CHUNK)])?;
    let agent = host.agent(&["--max-storage-rate", "10kB"])?;
    let mut reader = Background::start(&mut host.early(
        &model,
        &[],
        "echo $0; while [ -d store ] && [ -d $0 ]; do sleep 0.1; done",
    ))?;
    let file = Path::new(&reader.lines().next().unwrap_or_default()).join("w.bin");
    drop(agent);
    let flags = ["--accel-dir", "home/accel", "--accel-size", "3MB"];
    let agent = host.agent(&flags)?;
    // In the gate it exists from the start, and cannot be deleted.
    let device = |path: &Path| rustix::fs::stat(path).map(|it| it.st_dev);
    wait_until("it has arrived", || device(&file) == device(&host.path("home")))?;
    succeeds(host.command(&["run", &model, "--tier", "accel", "--", "true"]))?;
    // Or it would end, and its lease with it.
    kill_process(Pid::from_child(&reader.0), Signal::STOP)?;
    drop(agent);
    // A gate that has stepped aside shows the same folder, but only for reading.
    let place = PathBuf::from_iter(file.canonicalize()?.iter().filter(|&name| name != "gates"));
    make_mutable(&place.with_file_name("."));
    fs::set_permissions(place.with_file_name("."), Permissions::from_mode(0o755))?;
    fs::remove_file(place)?;
    let _agent = host.agent(&flags)?;
    let right = fs::read(host.path("store/a/w.bin"))?;
    wait_until("it is mended", || fs::read(&file).is_ok_and(|bytes| bytes == right))
}

#[test]
fn a_mending_load_that_fails_is_tried_again_though_no_other_reader_comes() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[2 * CHUNK])?;
    let _agent = host.agent(&["--scrub-every", "0.1"])?;
    let (_reader, dir) = host.heedless_reader(&model)?;
    flip(&host.path("store/a/0"), 5)?;
    flip(&dir.join("0"), 5)?;
    wait_until("mending fails", || host.log().contains("a repair load has failed"))?;
    flip(&host.path("store/a/0"), 5)?;
    let right = fs::read(host.path("store/a/0"))?;
    wait_until("it is mended", || fs::read(dir.join("0")).is_ok_and(|bytes| bytes == right))
}

#[test]
fn so_is_an_early_load_that_the_next_agent_has_taken_up() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish_as("a", &[("w.bin", 16 * CHUNK)])?;
    let agent = host.agent(&["--max-storage-rate", "10kB"])?;
    let mut reader =
        Background::start(&mut host.early(&model, &[], "echo $0; while [ -d store ]; do sleep 0.1; done"))?;
    let file = Path::new(&reader.lines().next().unwrap_or_default()).join("w.bin");
    drop(agent);
    let agent = host.agent(&[])?;
    host.load(&model)?;
    // Its `run` must not be the one that tries again.
    kill_process(Pid::from_child(&reader.0), Signal::STOP)?;
    drop(agent);
    let place = file.canonicalize()?;
    make_mutable(&place.with_file_name("."));
    fs::set_permissions(place.with_file_name("."), Permissions::from_mode(0o755))?;
    fs::remove_file(place)?;
    flip(&host.path("store/a/w.bin"), 5)?;
    let _agent = host.agent(&[])?;
    wait_until("it fails", || host.log().contains("an early load has failed"))?;
    flip(&host.path("store/a/w.bin"), 5)?;
    let right = fs::read(host.path("store/a/w.bin"))?;
    wait_until("it is mended", || fs::read(&file).is_ok_and(|bytes| bytes == right))
}

#[test]
fn a_mending_load_whose_readers_have_gone_does_not_hold_up_evict() -> Result<()> {
    // Such a load may happen to notice first.
    for _ in 0..3 {
        let host = Host::new()?;
        let (model, agent) = (host.publish("a", &[16 * CHUNK, 5])?, host.agent(&[])?);
        let (reader, dir) = host.heedless_reader(&model)?;
        drop(agent);
        (0..16).try_for_each(|chunk| flip(&dir.join("0"), (chunk * CHUNK) as u64))?;
        let _agent = host.agent(&["--max-storage-rate", "10kB", "--scrub-every", "0.1"])?;
        wait_until("the rot is found", || host.log().contains("have changed"))?;
        let mut line = host.connect()?;
        assert_eq!(line.ask("evict", &model)?["kind"], "in_use");
        drop(reader);
        let reply = line.ask("evict", &model)?;
        assert_eq!(reply["event"], "done", "{reply}");
    }
    Ok(())
}
