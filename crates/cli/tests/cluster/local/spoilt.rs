//! A running reader's files do not change, or else it is ended with an error.

use std::{process::Stdio, thread::sleep, time::Duration};

use chainload_client::{Client, Error, LoadOptions};
use rustix::process::{Pid, Signal, kill_process};

use super::{rot::flip, *};

/// Longer than the agent takes to look at its readers twice.
const TWO_ROUNDS: Duration = Duration::from_millis(2500);
/// It would exit with 0, even when it is told to end.
const CAREFREE: &str = "trap 'exit 0' TERM; echo $0; read _; exit 0";
/// Each changes what a reader of `$0` gets.
const EDITS: [&str; 7] = [
    "printf tuned 1<> $0/0",
    "echo more >> $0/0",
    "truncate -s 9 $0/0",
    "sed -i 1d $0/0",
    "rm $0/0",
    "mv $0/0 $0/old",
    "rm -r $0/*",
];

struct Server {
    run: Background,
    dir: PathBuf,
}

impl Server {
    fn start(mut run: Command) -> Result<Self> {
        run.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut run = Background(run.spawn()?);
        Ok(Self { dir: run.lines().next().unwrap().into(), run })
    }

    fn ends_for(mut self, cause: &str) -> Result<()> {
        let code = self.run.exit_code()?;
        let said = std::io::read_to_string(self.run.0.stderr.take().unwrap())?;
        ensure!(code == 65 && said.contains(cause), "exit {code}: {said}");
        Ok(())
    }

    fn finish(mut self) -> Result<i32> {
        self.run.0.stdin.take();
        self.run.exit_code()
    }
}

fn as_root(host: &Host, script: &str, dir: &Path) -> Result<String> {
    let mut shell = host.program(None, "sh");
    shell.args(["-ec", script]).arg(dir);
    succeeds(shell)
}

pub(super) fn is_immutable(path: &Path) -> bool {
    let flags = File::open(path).and_then(|file| Ok(rustix::fs::ioctl_getflags(file)?));
    flags.is_ok_and(|flags| flags.contains(rustix::fs::IFlags::IMMUTABLE))
}

/// Whoever may mount may set the flag too.
fn with_the_flag() -> Result<Option<Host>> {
    Ok(Host::for_root()?.filter(|_| chainload_abilities::can_mount()))
}

#[test]
fn a_reader_that_is_root_cannot_change_anothers_files_and_nothing_is_hashed_for_that() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, _agent) = (host.publish("a", &[2 * CHUNK, 5])?, host.agent(&[])?);
    let server = Server::start(host.run(&model, CAREFREE))?;
    for edit in EDITS.into_iter().chain(["touch $0/new", "chown 7 $0/0", "cd -P $0; mv ../model ../old"]) {
        assert!(succeeds(host.run(&model, edit)).is_err(), "{edit}");
    }
    let dir = host.load(&model)?;
    assert_eq!(server.finish()?, 0);
    wait_until("the flag has gone", || !is_immutable(&dir))?;
    host.load_until_idle(&model)?;
    ensure!(!host.log().contains("hashed again"), "{}", host.log());
    Ok(fs::remove_dir_all(host.path("home/ram"))?)
}

#[test]
fn a_lone_reader_sees_no_change_time_move_and_a_stopped_agents_tier_can_be_deleted() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, mut agent) = (host.publish("a", &[5; 300])?, host.agent(&[])?);
    let times = "stat -Lc %z $0 $0/*";
    succeeds(host.run(&model, &format!("a=$({times}); sleep 2.5; [ \"$a\" = \"$({times})\" ]")))?;
    kill_process(Pid::from_child(&agent.0), Signal::TERM)?;
    assert_eq!(agent.exit_code()?, 0);
    Ok(fs::remove_dir_all(host.path("home/ram"))?)
}

#[test]
fn the_files_of_a_part_stay_immutable_while_its_copy_widens_and_is_trimmed() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, other) = (host.publish("a", &[5, 1_000_000, 1_000_000])?, host.publish("b", &[2_400_000])?);
    let run = |only, script| host.command(&["run", &model, "--only", only, "--", "sh", "-c", script, "{}"]);
    let mut agent = host.agent(&[])?;
    let server = Server::start(run("0", CAREFREE))?;
    let file = server.dir.join("0").canonicalize()?;
    for only in ["0,1", "*", "0,2"] {
        let error = succeeds(run(only, "echo more >> $0/0")).unwrap_err();
        ensure!(error.to_string().contains("0: Operation not permitted"), "{only}: {error}");
        drop(agent);
        agent = host.agent(&[])?;
        host.load(&other)?;
    }
    wait_until("one lasting reader is enough", || is_immutable(&file))?;
    drop(agent);
    assert_eq!(server.finish()?, 0);
    let _agent = host.agent(&[])?;
    wait_until("the flag has gone", || !is_immutable(&file))
}

#[test]
fn a_parts_folders_are_immutable_for_just_as_long_as_it_is_leased() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    host.folder("store/a/sub", 0o755)?;
    let model = host.publish_as("a", &[("0", 5), ("sub/1", 1_000_000), ("2", 1_000_000)])?;
    let run = |only, script| host.command(&["run", &model, "--only", only, "--", "sh", "-c", script, "{}"]);
    let mut agent = host.agent(&[])?;
    let (server, keeps_the_copy) =
        (Server::start(run("0,sub/*", CAREFREE))?, Server::start(run("0", CAREFREE))?);
    let folder = server.dir.canonicalize()?;
    for only in ["0,2", "*", "0,sub/*"] {
        succeeds(run(only, "true"))?;
        for edit in ["echo >$0/new", "echo >$0/sub/new", "mv $0/sub $0/old", "echo >>$0/0"] {
            assert!(as_root(&host, edit, &server.dir).is_err(), "after {only}: {edit}");
        }
        drop(agent);
        agent = host.agent(&[])?;
    }
    assert_eq!(server.finish()?, 0);
    wait_until("the flag has gone", || !is_immutable(&folder))?;
    assert!(is_immutable(&keeps_the_copy.dir));
    assert_eq!(keeps_the_copy.finish()?, 0);
    host.load(&host.publish("b", &[2_900_000])?)?;
    wait_until("it is evicted", || !folder.exists())
}

/// Each change of the flag would move the file's change time.
#[test]
fn a_leased_file_keeps_its_flag_while_others_are_evicted_and_loaded() -> Result<()> {
    use std::os::unix::fs::MetadataExt;
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, _agent) = (host.publish("a", &[1_200_000; 3])?, host.agent(&[])?);
    let run = |only, script| host.command(&["run", &model, "--only", only, "--", "sh", "-c", script, "{}"]);
    succeeds(run("1", "true"))?;
    let server = Server::start(run("0", CAREFREE))?;
    let changed = || server.dir.join("0").metadata().map(|it| (it.ctime(), it.ctime_nsec()));
    let before = changed()?;
    ["2", "1"].into_iter().try_for_each(|only| succeeds(run(only, "true")).map(drop))?;
    assert!(is_immutable(&server.dir.join("0")) && changed()? == before);
    Ok(())
}

#[test]
fn the_flag_outlasts_the_agent_and_the_next_one_clears_it_or_evicts_through_it() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, other) = (host.publish("a", &[2_000_000])?, host.publish("b", &[2_000_000])?);
    for ending in ["stop", "load", "lose the record"] {
        let agent = host.agent(&[])?;
        let server = Server::start(host.run(&model, CAREFREE))?;
        let file = server.dir.join("0").canonicalize()?;
        wait_until("one lasting reader is enough", || is_immutable(&file))?;
        drop(agent);
        if ending == "lose the record" {
            fs::remove_file(file.with_file_name("../record"))?;
        }
        let mut agent = host.agent(&[])?;
        assert!(is_immutable(&file));
        assert_eq!(server.finish()?, 0);
        if ending == "stop" {
            wait_until("it has hashed it", || host.log().contains("verified what an earlier agent left"))?;
            kill_process(Pid::from_child(&agent.0), Signal::TERM)?;
            assert!(agent.exit_code()? == 0 && !is_immutable(&file));
        } else {
            host.load(&other)?;
            assert!(!file.exists());
        }
    }
    Ok(())
}

#[test]
fn an_edit_that_cannot_be_prevented_ends_the_reader_and_the_next_gets_the_version() -> Result<()> {
    for edit in EDITS {
        let Some(host) = Host::for_root()? else { return Ok(()) };
        let host = host.unprivileged()?;
        let (model, _agent) = (host.publish("a", &[2 * CHUNK])?, host.agent(&["--scrub-every", "0"])?);
        let server = Server::start(host.run(&model, CAREFREE))?;
        as_root(&host, edit, &server.dir)?;
        server.ends_for("spoilt while in use: 0 was")?;
        host.load(&model)?;
    }
    Ok(())
}

#[test]
fn it_does_even_if_the_next_reader_comes_before_the_agent_has_noticed() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let (model, _agent) = (host.publish("a", &[2 * CHUNK, 0])?, host.agent(&["--scrub-every", "0"])?);
    for edit in EDITS.into_iter().chain(["echo more > $0/1", "rm $0/1", "ln -sf 1 $0/0"]) {
        let server = Server::start(host.run(&model, CAREFREE))?;
        as_root(&host, edit, &server.dir)?;
        host.load(&model)?;
        assert_eq!(server.finish()?, 65, "{edit}");
    }
    Ok(())
}

#[test]
fn so_does_a_write_through_a_mapping_that_stays_and_the_deleting_of_its_path_or_its_tier() -> Result<()> {
    let mapper =
        "import mmap, sys; f = open(sys.argv[1], 'r+b'); m = mmap.mmap(f.fileno(), 0); m[5] ^= 1; input()";
    for harm in [
        &format!("exec python3 -c \"{mapper}\" $0/0"),
        "rm $0",
        "rm ${0%/*/*/*}/${0##*/}",
        "rm -r ${0%/*/*/*}/${0##*/}.*",
    ] {
        let Some(host) = Host::for_root()? else { return Ok(()) };
        let host = host.unprivileged()?;
        let (model, _agent) = (host.publish("a", &[2 * CHUNK])?, host.agent(&["--scrub-every", "0"])?);
        let server = Server::start(host.run(&model, CAREFREE))?;
        let _root = Background::start(host.program(None, "sh").args(["-c", harm]).arg(&server.dir))?;
        server.ends_for("spoilt while in use")?;
    }
    Ok(())
}

#[test]
fn what_changes_no_byte_ends_nobody() -> Result<()> {
    let Some(host) = Host::for_root()? else { return Ok(()) };
    let host = host.unprivileged()?;
    let (model, _agent) = (host.publish("a", &[CHUNK; 4])?, host.agent(&["--scrub-every", "0"])?);
    let server = Server::start(host.run(&model, CAREFREE))?;
    as_root(&host, "touch $0/0; chmod 644 $0/1; true >> $0/2; mkdir $0/__pycache__", &server.dir)?;
    sleep(TWO_ROUNDS);
    assert_eq!(server.finish()?, 0);
    let server = Server::start(host.run(&model, CAREFREE))?;
    as_root(&host, "chown -R 7 $0/", &server.dir)?;
    sleep(TWO_ROUNDS);
    assert_eq!(server.finish()?, 0);
    Ok(())
}

#[test]
fn a_reader_is_ended_for_what_happened_between_two_agents_or_was_found_by_one_that_has_died() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[2 * CHUNK])?, host.agent(&[])?);
    let (awake, paused) =
        (Server::start(host.run(&model, CAREFREE))?, Server::start(host.run(&model, CAREFREE))?);
    kill_process(Pid::from_child(&paused.run.0), Signal::STOP)?;
    drop(agent);
    flip(&awake.dir.join("0"), 5)?;
    let agent = host.agent(&[])?;
    awake.ends_for("0 was written, or has rotted in memory")?;
    let later = Server::start(host.run(&model, CAREFREE))?;
    drop(agent);
    kill_process(Pid::from_child(&paused.run.0), Signal::CONT)?;
    paused.ends_for("0 was written, or has rotted in memory")?;

    make_mutable(&later.dir);
    fs::set_permissions(&later.dir, Permissions::from_mode(0o755))?;
    fs::remove_file(later.dir.join("0"))?;
    let _agent = host.agent(&[])?;
    later.ends_for("0 was deleted")
}

#[test]
fn a_command_that_ends_before_the_agent_has_noticed_a_write_does_not_succeed() -> Result<()> {
    for (harm, found) in
        [("printf tuned 1<> $0/0; touch -d 2020-01-01 $0/0", "0 was written"), ("rm $0/0", "0 was deleted")]
    {
        let host = Host::new()?.unprivileged()?;
        let (model, agent) = (host.publish("a", &[2 * CHUNK])?, host.agent(&[])?);
        let script = format!("echo $0; read _; chmod u+w $0/ $0/0; {harm}");
        let mut agent = Some(agent);
        for cause in [found, "no agent could verify it"] {
            let mut server = Server::start(host.run(&model, &script))?;
            agent.take_if(|_| cause != found);
            server.run.0.stdin.take();
            server.ends_for(cause)?;
        }
    }
    Ok(())
}

#[test]
fn a_version_is_evicted_although_root_has_cleared_only_its_folders_flag() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, agent) = (host.publish("a", &[CHUNK])?, host.agent(&[])?);
    let readers = [host.reader(&model)?, host.reader(&model)?];
    let dir = readers[0].1.canonicalize()?;
    drop(agent);
    drop(readers);
    as_root(&host, "chattr -i $0", &dir)?;
    assert!(is_immutable(&dir.join("0")));
    let _agent = host.agent(&[])?;
    succeeds(host.command(&["evict", &model]))?;
    wait_until("its files have gone", || {
        !files_under(&host.path("home/ram")).iter().any(|it| it.ends_with("0"))
    })
}

#[test]
fn a_daemon_is_ended_too() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[CHUNK])?, host.agent(&[])?);
    let daemon = "setsid -f bash -c 'exec 100<&-; trap \"echo ended; exit\" TERM; echo $0; for _ in {1..600}; do sleep 0.1; done' $0";
    let mut run = Background::start(&mut host.run(&model, daemon))?;
    let mut lines = run.lines();
    assert_eq!(run.exit_code()?, 0);
    flip(&Path::new(&lines.next().unwrap()).join("0"), 5)?;
    assert_eq!(Vec::from_iter(lines), ["ended"]);
    Ok(())
}

#[test]
fn a_rust_reader_is_ended_unless_it_checks_for_itself() -> Result<()> {
    const MODEL: &str = "CHAINLOAD_TEST_READS";
    // This test runs itself again, as the reader that is ended.
    if let Ok(model) = std::env::var(MODEL) {
        let client = Client::new(std::env::var("CHAINLOAD_SOCKET")?);
        let _lease = client.load(&model.parse()?, &LoadOptions::default(), |_| {})?;
        println!("loaded");
        return Ok(std::io::stdin().read_line(&mut String::new()).map(drop)?);
    }
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[CHUNK])?, host.agent(&[])?);
    let start = || {
        let mut other = host.program(None, "/proc/self/exe");
        other.args(["--nocapture", "a_rust_reader_is_ended_unless_it_checks_for_itself"]).env(MODEL, &model);
        let mut other = Background::start(&mut other)?;
        assert!(other.lines().any(|line| line.ends_with("loaded")));
        anyhow::Ok(other)
    };
    let mut other = start()?;
    let client = Client::new(host.path("home/socket")).checking_itself();
    let load = || client.load(&model.parse().unwrap(), &LoadOptions::default(), |_| {});
    let lease = load()?;
    lease.check()?;
    flip(&lease.path().join("0"), 5)?;
    assert_eq!(other.exit_code()?, 65);
    load()?.check()?;
    assert!(matches!(lease.check(), Err(Error::Spoilt { .. })));

    // This one drops its lease before the agent has noticed.
    let mut other = start()?;
    make_mutable(lease.path());
    as_root(&host, "chmod u+w $0/0; printf tuned 1<> $0/0", lease.path())?;
    other.0.stdin.take();
    assert_eq!(other.exit_code()?, 65);
    Ok(())
}

#[test]
fn a_reader_whose_path_is_replaced_fails_with_an_agent_or_without() -> Result<()> {
    for (link, has_agent) in [("$0", true), ("$0", false), ("$(dirname $0)/$(readlink $0)", false)] {
        let host = Host::new()?;
        let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
        let script = format!("echo; read _; L={link}; rm $L; mkdir $L");
        let mut run =
            Background::start(&mut host.command(&["run", &model, "--", "sh", "-c", &script, "{}"]))?;
        run.lines().next().unwrap();
        let _agent = has_agent.then_some(agent);
        run.0.stdin.take();
        assert_eq!(run.exit_code()?, 65, "{link}");
    }
    Ok(())
}

#[test]
fn a_job_that_has_only_touched_a_file_succeeds_with_no_agent() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = "echo; read _; chattr -Rf -i {}/; touch {}/*";
    let mut run = Background::start(&mut host.command(&["run", &model, "--", "sh", "-c", script]))?;
    run.lines().next().unwrap();
    drop(agent);
    run.0.stdin.take();
    assert_eq!(run.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_reader_whose_path_is_pointed_elsewhere_fails() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let script = format!("cp -a {{}}/ {0} && chmod u+w {0} && ln -sfT {0} {{}}", host.path("copy").display());
    let code = host.command(&["run", &model, "--", "sh", "-c", &script]).output()?.status.code();
    assert_eq!(code, Some(65));
    Ok(())
}

#[test]
fn a_reader_whose_link_to_the_other_tier_is_replaced_fails() -> Result<()> {
    for (harm, code) in [("test -L", 0), ("rm", 65), ("ln -sfT /", 65)] {
        let host = Host::new()?;
        let model = host.publish("a", &[2_000_000])?;
        let _agent = host.agent(&["--accel-dir=home/accel", "--accel-size=400KB"])?;
        let script = format!("{harm} {}/*/tier-*", host.path("home/accel").display());
        assert_eq!(host.run(&model, &script).output()?.status.code(), Some(code), "{harm}");
    }
    Ok(())
}

#[test]
fn a_daemon_and_a_rust_reader_notice_that_too() -> Result<()> {
    for harm in
        ["ln -sfT $PWD/store/a $0", "ln -sfT $PWD/store/a ${0%/*/*/*}/${0##*/}", "rm $0; mkdir $0", "rm $0"]
    {
        let host = Host::new()?;
        let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
        let mut reader = host.program(None, "/proc/self/exe");
        reader.args(["--nocapture", "a_rust_reader_is_ended_unless_it_checks_for_itself"]);
        let mut reader = Background::start(reader.env("CHAINLOAD_TEST_READS", &model))?;
        assert!(reader.lines().any(|line| line.ends_with("loaded")));
        let daemon = "setsid -f bash -c 'trap \"echo ended; exit\" TERM; echo $0; for _ in {1..600}; do sleep 0.1; done' $0";
        let mut run = Background::start(&mut host.run(&model, daemon))?;
        let mut lines = run.lines();
        assert_eq!(run.exit_code()?, 0);
        drop(agent);
        as_root(&host, harm, Path::new(&lines.next().unwrap()))?;
        assert_eq!(Vec::from_iter(lines), ["ended"], "{harm}");
        assert_eq!(reader.exit_code()?, 65, "{harm}");
    }
    Ok(())
}
