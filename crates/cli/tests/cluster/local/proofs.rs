//! A restarted agent hashes no file that was verified after it became immutable, unless that may have changed since.

use std::os::unix::fs::{FileExt, MetadataExt};

use super::{rot::flip, spoilt::is_immutable, *};

const FILE_BYTES: usize = 1_000_000;
const PROVED: &str = "which the next agent need not hash";

/// Whoever may mount may set the flag too.
fn with_the_flag() -> Result<Option<Host>> {
    Ok(Host::for_root()?.filter(|_| chainload_abilities::can_mount()))
}

fn agent(host: &Host) -> Result<Background> {
    host.agent(&["--scrub-every", "0"])
}

/// How many files' worth it has read, which is how it hashes them.
fn files_read(agent: &Background) -> Result<usize> {
    let counts = fs::read_to_string(format!("/proc/{}/io", agent.0.id()))?;
    Ok(counts.split_whitespace().nth(1).unwrap().parse::<usize>()? / FILE_BYTES)
}

fn set_flag(path: &Path) -> Result<()> {
    let file = File::open(path)?;
    Ok(rustix::fs::ioctl_setflags(&file, rustix::fs::ioctl_getflags(&file)? | rustix::fs::IFlags::IMMUTABLE)?)
}

#[test]
fn a_leased_version_is_served_unread_after_each_restart_and_its_reader_sees_no_time_move() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, mut running) = (host.publish("a", &[FILE_BYTES; 2])?, agent(&host)?);
    let (_reader, dir) = host.reader(&model)?;
    wait_until("both have proofs", || host.log().contains(PROVED))?;
    let times = || [dir.clone(), dir.join("0")].map(|it| fs::metadata(it).map(|it| it.ctime_nsec()).unwrap());
    let before = times();
    for _ in 0..2 {
        drop(running);
        running = agent(&host)?;
        host.load(&model)?;
        assert_eq!((files_read(&running)?, times()), (0, before));
    }
    Ok(())
}

#[test]
fn a_file_that_was_changed_between_agents_is_mended_though_it_has_its_flag_and_its_date_again() -> Result<()>
{
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, first) = (host.publish("a", &[FILE_BYTES; 2])?, agent(&host)?);
    let (_reader, dir) = host.heedless_reader(&model)?;
    wait_until("both have proofs", || host.log().contains(PROVED))?;
    drop(first);
    let (file, right) = (dir.join("1").canonicalize()?, fs::read(dir.join("1"))?);
    flip(&file, 77).and_then(|()| set_flag(&file))?;
    let _second = agent(&host)?;
    assert!(fs::read(host.load(&model)?.join("1"))? == right);
    Ok(())
}

#[test]
fn a_file_whose_writer_came_before_the_flag_gets_no_proof() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, first) = (host.publish("a", &[FILE_BYTES; 2])?, agent(&host)?);
    let file = host.load_until_idle(&model)?.join("1").canonicalize()?;
    let (writer, right) = (File::options().write(true).open(&file)?, fs::read(&file)?);
    let _reader = host.heedless_reader(&model)?;
    wait_until("the other has one", || host.log().contains(PROVED) && is_immutable(&file))?;
    drop(first);
    let second = agent(&host)?;
    wait_until("it has looked", || host.log().contains("verified what an earlier agent left"))?;
    assert!(files_read(&second)? >= 1);
    // Some kernels refuse it.
    _ = writer.write_all_at(&[!right[0]], 0);
    drop(writer);
    assert!(fs::read(host.load(&model)?.join("1"))? == right);
    Ok(())
}

#[test]
fn a_version_with_no_reader_is_hashed() -> Result<()> {
    let Some(host) = with_the_flag()? else { return Ok(()) };
    let (model, first) = (host.publish("a", &[FILE_BYTES; 2])?, agent(&host)?);
    let (reader, dir) = host.reader(&model)?;
    wait_until("both have proofs", || host.log().contains(PROVED))?;
    drop(reader);
    wait_until("the flag has gone", || !is_immutable(&dir))?;
    drop(first);
    let second = agent(&host)?;
    host.load(&model)?;
    assert!(files_read(&second)? >= 2);
    Ok(())
}
