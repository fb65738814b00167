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
fn a_changed_range_fails_its_reader_with_no_agent() -> Result<()> {
    use chainload_client::{Client, LoadOptions, Selection};
    let host = Host::new()?.unprivileged()?;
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
    rot::flip(&file, start + 5)?;
    assert_ne!(*lease.read("0", start..end)?, before);
    assert!(lease.look_last().is_err(), "it passed");
    std::fs::File::options().write(true).open(file)?.set_len(1)?;
    assert!(lease.look_last().is_err(), "it passed");
    Ok(())
}

/// `mlockall` reads every page that can be read, and on a tmpfs that fills a hole.
#[test]
fn a_reader_of_ranges_that_locks_its_mappings_fills_no_holes() -> Result<()> {
    use chainload_client::{Client, LoadOptions, Selection};
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[3 * CHUNK])?, host.agent(&[])?);
    let part = Some(Selection { ranges: [("0".into(), vec![(0, 9)])].into(), ..Default::default() });
    let client = Client::new(host.path("home/socket")).checking_itself();
    let lease = client.load(&model.parse()?, &LoadOptions { part, ..Default::default() }, |_| {})?;
    let hole = lease.read("0", 0..9)?.as_ptr().addr() + 2 * CHUNK;
    let can_read_it = |line: &str| {
        let (start, end) = line.split_once(" r")?.0.split_once('-')?;
        Some((usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?).contains(&hole))
    };
    let is_readable =
        std::fs::read_to_string("/proc/self/maps")?.lines().any(|it| can_read_it(it) == Some(true));
    chainload_abilities::known_bug("D10d", "a hole is readable", || {
        assert!(!is_readable, "a hole is readable")
    });
    Ok(())
}
