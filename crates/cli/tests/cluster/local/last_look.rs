//! A reader that ends before the agent has noticed a change does not succeed, whatever the files' times say.

use super::*;

#[test]
fn a_change_that_keeps_the_time_fails_the_reader() -> Result<()> {
    let mapped = "import mmap, os, sys; it = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); it[0] ^= 1";
    for edit in ["mv -f $0/1 $0/0", "cp -p $0/1 $0/0", &format!("python3 -c '{mapped}' $0/0")] {
        let host = Host::new()?.unprivileged()?;
        let (model, _agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&[])?);
        let ran = host.run(&model, &format!("chmod u+w $0/ $0/0; {edit}")).output()?;
        assert_eq!(ran.status.code(), Some(65), "{edit}: {}", String::from_utf8_lossy(&ran.stderr));
    }
    Ok(())
}

#[test]
fn it_does_with_no_agent_too() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    let (model, agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&[])?);
    let mut run = Background::start(&mut host.run(&model, "echo; read _; chmod u+w $0/0; cp -p $0/1 $0/0"))?;
    run.lines().next();
    drop(agent);
    run.0.stdin.take();
    assert_eq!(run.exit_code()?, 65);
    Ok(())
}

#[test]
fn a_later_change_does_not_reach_a_reader_of_ranges() -> Result<()> {
    [Host::new()?, Host::new()?.unprivileged()?].into_iter().try_for_each(change_a_range)
}

fn change_a_range(host: Host) -> Result<()> {
    use chainload_client::{Client, LoadOptions, Selection};
    let (model, agent) = (host.publish("a", &[3 * CHUNK])?, host.agent(&[])?);
    let (start, end) = (CHUNK as u64, CHUNK as u64 + 9);
    let part = Some(Selection { ranges: [("0".into(), vec![(start, end)])].into(), ..Default::default() });
    let client = Client::new(host.path("home/socket")).checking_itself();
    let lease = client.load(&model.parse()?, &LoadOptions { part, ..Default::default() }, |_| {})?;
    let before = lease.read("0", start..end)?.to_vec();
    drop(agent);
    lease.look_last()?;
    let is_it = |file: &std::path::PathBuf| file.metadata().is_ok_and(|it| it.len() == 3 * CHUNK as u64);
    let file = files_under(&host.path("home/ram")).into_iter().find(is_it).expect("it is in the tier");
    for private in [file.clone(), file.with_file_name("../opening")] {
        assert_eq!(private.metadata()?.permissions().mode() & 0o77, 0, "others can reach {private:?}");
    }
    rot::flip(&file, start + 5)?;
    assert_eq!(*lease.read("0", start..end)?, before);
    std::fs::File::options().write(true).open(file)?.set_len(1)?;
    assert_eq!(*lease.read("0", start..end)?, before);
    Ok(())
}

#[test]
#[ignore = "the child of the test below"]
fn reader_that_never_drops_its_lease() -> Result<()> {
    let [Ok(socket), Ok(model), Ok(habit)] = ["CHAINLOAD_SOCKET", "MODEL", "HABIT"].map(std::env::var) else {
        return Ok(());
    };
    let lease = chainload_client::Client::new(socket).load(&model.parse()?, &Default::default(), |_| {})?;
    println!("\nleased {}", lease.path().display());
    std::io::stdin().read_line(&mut String::new())?;
    if habit == "exits" {
        std::process::exit(0);
    }
    std::mem::forget(lease);
    Ok(())
}

#[test]
fn a_reader_that_never_drops_its_lease_succeeds_only_on_unchanged_bytes() -> Result<()> {
    for (habit, code) in [("exits", 0), ("exits", 65), ("returns", 0), ("returns", 65)] {
        let host = Host::new()?.unprivileged()?;
        let (model, agent) = (host.publish("a", &[CHUNK])?, host.agent(&[])?);
        let mut reader = host.program(None, &std::env::current_exe()?.to_string_lossy());
        reader.args(["--exact", "local::last_look::reader_that_never_drops_its_lease"]);
        reader.args(["--ignored", "--nocapture"]).env("MODEL", &model).env("HABIT", habit);
        let mut reader = Background::start(&mut reader)?;
        let mut lines = reader.lines();
        let folder =
            lines.find_map(|it| it.strip_prefix("leased ").map(PathBuf::from)).expect("it has a lease");
        // This draws out the moment before an agent notices.
        drop(agent);
        if code != 0 {
            rot::flip(&folder.join("0"), 5)?;
        }
        reader.0.stdin.take();
        assert_eq!(reader.exit_code()?, code, "it {habit}");
    }
    Ok(())
}

/// Such a user cannot list the tier.
#[test]
fn and_for_a_user_that_is_neither_root_nor_the_agents() -> Result<()> {
    for flags in [&[][..], &["--only=0"]] {
        let Some(host) = Host::for_root()? else { return Ok(()) };
        let host = host.unprivileged()?;
        let (model, agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&["--socket-mode=666"])?);
        let words = [&["run", &model], flags, &["--", "sh", "-c", "echo $0; read _; true", "{}"]].concat();
        let mut run = Background::start(&mut host.command_as(Some(STRANGER), &words))?;
        let file = Path::new(&run.lines().next().expect("it has started")).join("0");
        drop(agent);
        let (opened, time) = (File::options().write(true).open(&file)?, file.metadata()?.modified()?);
        (&opened).write_all(b"tuned weights").and_then(|()| opened.set_modified(time))?;
        run.0.stdin.take();
        assert_eq!(run.exit_code()?, 65, "{flags:?}");
    }
    Ok(())
}

/// It copies the file's wrong bytes, and puts the right ones back.
const UNDOES: &str = "chmod u+w $0/0; cat $0/1 1<>$0/0; cmp $0/0 $0/1 && cat store/a/0 1<>$0/0";

#[test]
fn a_write_that_is_undone_fails_a_reader_of_files_that_have_no_flag() -> Result<()> {
    for has_a_second_reader in [false, true] {
        let host = Host::new()?.unprivileged()?;
        let (model, _agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&[])?);
        let mut run = Background::start(&mut host.run(&model, &format!("{UNDOES} && echo && read _; true")))?;
        run.lines().next();
        if has_a_second_reader {
            // It has the file hashed, which finds it right.
            host.load(&model)?;
        }
        run.0.stdin.take();
        assert_eq!(run.exit_code()?, 65, "with a second reader: {has_a_second_reader}");
        host.load(&model)?;
    }
    Ok(())
}

#[test]
fn so_does_one_that_no_agent_hears() -> Result<()> {
    let host = Host::new()?.unprivileged()?;
    let (model, agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&[])?);
    let mut run = Background::start(&mut host.run(&model, &format!("echo; read _; {UNDOES}")))?;
    run.lines().next();
    drop(agent);
    run.0.stdin.take();
    let code = run.exit_code()?;
    chainload_abilities::known_bug("C112", "it has succeeded", || assert_ne!(code, 0, "it has succeeded"));
    Ok(())
}

/// The agent is killed to draw out the moment before the immutable flag.
#[test]
fn a_lone_reader_does_not_succeed_on_a_change_that_is_undone_at_once() -> Result<()> {
    let Some(host) = Host::for_root()?.filter(|_| chainload_abilities::can_mount()) else { return Ok(()) };
    let model = host.publish("a", &[CHUNK; 2])?;
    let swap = "mv $0/0 $0/2 && mv $0/1 $0/0 && mv $0/2 $0/1";
    let script = format!(
        "echo $0; read _; a=$(cksum <$0/0); {swap} && b=$(cksum <$0/0) && {swap} && [ \"$a\" != \"$b\" ]"
    );
    let agent = host.agent(&[])?;
    let mut run = Background::start(&mut host.run(&model, &script))?;
    run.lines().next();
    drop(agent);
    run.0.stdin.take();
    assert_ne!(run.exit_code()?, 0);
    Ok(())
}

#[test]
fn a_reader_of_immutable_files_asks_nobody_at_exit() -> Result<()> {
    let Some(host) = Host::for_root()?.filter(|_| chainload_abilities::can_mount()) else { return Ok(()) };
    let (model, agent, socket) = (host.publish("a", &[CHUNK])?, host.agent(&[])?, host.path("home/socket"));
    let client = chainload_client::Client::new(&socket).checking_itself();
    let lease = client.load(&model.parse()?, &Default::default(), |_| {})?;
    drop(agent);
    std::fs::remove_file(&socket)?;
    let listener = std::os::unix::net::UnixListener::bind(socket)?;
    listener.set_nonblocking(true)?;
    lease.look_last()?;
    assert!(listener.accept().is_err(), "it has asked");
    Ok(())
}

#[test]
fn but_it_looks_if_a_flag_was_lifted_to_link_a_part() -> Result<()> {
    let Some(host) = Host::for_root()?.filter(|_| chainload_abilities::can_mount()) else { return Ok(()) };
    let (model, agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&[])?);
    let client = chainload_client::Client::new(host.path("home/socket")).checking_itself();
    let lease = client.load(&model.parse()?, &Default::default(), |_| {})?;
    // Longer than a tick of the clock that change times come from.
    std::thread::sleep(std::time::Duration::from_millis(20));
    succeeds(host.command(&["run", &model, "--only=0", "--", "true"]))?;
    drop(agent);
    // As if it were written in that moment.
    rot::flip(&lease.path().join("0"), 5)?;
    assert!(lease.look_last().is_err(), "it passed");
    Ok(())
}
