//! What becomes of a copy that a prefetch has staged on disk.

use std::{
    fs::{File, Permissions},
    os::unix::fs::PermissionsExt,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use chainload_client::Tier;
use chainload_lab::wait_until;

use super::Host;
use crate::cli::Background;

const BYTES: usize = 1_000_000;
const SMALL_DISK: [&str; 2] = ["--disk-size", "1500kB"];

/// The disk has room for one version, and a prefetch has taken that from one that is being served.
struct Displaced {
    agent: Background,
    _reader: Background,
    served: String,
    staged: String,
}

fn displace(host: &Host) -> Result<Displaced> {
    let (served, staged) = (host.publish("served", &[BYTES])?, host.publish("staged", &[BYTES])?);
    let agent = host.boot(&SMALL_DISK)?;
    let (_reader, _) = host.heedless_reader(&served)?;
    wait_until("it is on disk", || is_on_disk(host, &served))?;
    host.stage(&staged)?;
    Ok(Displaced { agent, _reader, served, staged })
}

fn is_on_disk(host: &Host, model: &str) -> bool {
    host.listed(model).is_some_and(|it| it.tiers.get(&Tier::Disk) == Some(&it.total_bytes))
}

#[test]
fn a_copy_that_was_staged_last_month_makes_way_for_a_version_that_is_served() -> Result<()> {
    let host = Host::new()?;
    let Displaced { agent, _reader, served, staged } = displace(&host)?;
    drop(agent);
    let last_month = SystemTime::now() - Duration::from_secs(30 * 24 * 3600);
    File::open(host.disk_folder(&staged)?.join("prefetched"))?.set_modified(last_month)?;
    let _agent = host.boot(&SMALL_DISK)?;
    wait_until("it is on disk again", || is_on_disk(&host, &served))
}

#[test]
fn a_promotion_does_not_displace_what_was_staged() -> Result<()> {
    let host = Host::new()?;
    let Displaced { agent, _reader, served, staged } = displace(&host)?;
    drop(agent);
    let _agent =
        host.boot(&[&SMALL_DISK[..], &["--accel-dir", "home/accel", "--accel-size", "3MB"]].concat())?;
    host.must(&["run", &served, "--tier", "accel", "--", "true"])?;
    let has_given_up = || host.must(&["status"]).is_ok_and(|it| it.contains("a reboot would lose served@"));
    wait_until("its backup has ended", || has_given_up() || is_on_disk(&host, &served))?;
    assert!(is_on_disk(&host, &staged));
    Ok(())
}

#[test]
fn nor_does_mending_a_version_that_is_served() -> Result<()> {
    let host = Host::new()?;
    let Displaced { agent, _reader, served, staged } = displace(&host)?;
    let file = host.load(&served)?.join("0").canonicalize()?;
    drop(agent);
    crate::local::make_mutable(&file.with_file_name("."));
    std::fs::set_permissions(file.with_file_name("."), Permissions::from_mode(0o755))?;
    std::fs::remove_file(file)?;
    let _agent = host.boot(&SMALL_DISK)?;
    wait_until("it is mended", || host.log().contains("a repair load is whole"))?;
    let has_given_up = || host.must(&["status"]).is_ok_and(|it| it.contains("a reboot would lose served@"));
    wait_until("its backup has ended", || has_given_up() || is_on_disk(&host, &served))?;
    assert!(is_on_disk(&host, &staged));
    Ok(())
}

#[test]
fn a_pin_whose_copy_has_gone_does_not_count_as_staged() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[BYTES])?;
    let _agent = host.boot(&[])?;
    host.must(&["prefetch", &model, "--tier", "disk", "--timeout", "120s"])?;
    host.must(&["pin", &model])?;
    std::fs::remove_file(host.disk_folder(&model)?.join("data"))?;
    wait_until("only the pin is left", || host.listed(&model).is_some_and(|it| it.tiers.is_empty()))?;
    let status = host.must(&["status"])?;
    assert!(status.contains("lost files"), "{status}");
    Ok(())
}

#[test]
fn a_chunk_that_was_cut_in_its_middle_is_fetched_again_before_it_counts_as_staged() -> Result<()> {
    for files in [&[BYTES][..], &[BYTES, 10]] {
        let host = Host::new()?;
        let model = host.publish("a", files)?;
        let _agent = host.boot(&["--scrub-every", "0"])?;
        host.stage(&model)?;
        let data = || host.disk_folder(&model).map(|folder| folder.join("data"));
        let whole = std::fs::read(data()?)?;
        File::options().write(true).open(data()?)?.set_len(100)?;
        host.stage(&model)?;
        // The folder of a copy that lost all may linger. No rollout or scrub is left to fetch anything.
        wait_until("it has no hole", || {
            data().is_ok_and(|it| std::fs::read(it).is_ok_and(|it| it == whole))
        })?;
    }
    Ok(())
}

#[test]
fn a_copy_whose_last_chunk_has_been_cut_short_stops_counting_as_staged() -> Result<()> {
    let host = Host::new()?;
    let model = host.publish("a", &[BYTES])?;
    let _agent = host.boot(&[])?;
    host.must(&["prefetch", &model, "--tier", "disk", "--timeout", "120s"])?;
    File::options().write(true).open(host.disk_folder(&model)?.join("data"))?.set_len(BYTES as u64 - 100)?;
    wait_until("it says so", || host.must(&["status"]).is_ok_and(|it| it.contains("lost files")))
}

#[test]
fn a_torn_backup_is_mended_before_it_counts_as_staged() -> Result<()> {
    for copy in ["cp -a", "cp -r"] {
        let host = Host::new()?;
        let (model, agent) = (host.publish("m", &[BYTES])?, host.boot(&[])?);
        host.stage(&model)?;
        host.power_off(agent)?;
        // The backup read the data before it was written, and the marks after.
        let folder = host.disk_folder(&model)?;
        let script =
            format!(r#"mv "$0" old && truncate -r old/data hole && mv hole old/data && {copy} old "$0""#);
        assert!(host.program(None, "sh").args(["-c", &script]).arg(folder).status()?.success());
        let agent = host.boot(&[])?;
        host.stage(&model)?;
        let _agent = host.power_off(agent).and_then(|()| host.boot_without_storage(&[]))?;
        host.load(&model)?;
    }
    Ok(())
}
