//! Tiers on a machine that has less room than their caps say.

use anyhow::Result;
use chainload_lab::wait_until;
use chainload_model::Tier;

use super::{Host, volume::Volume};

#[test]
fn a_disk_that_is_smaller_than_its_cap_keeps_a_share_free_and_takes_the_newest_version() -> Result<()> {
    let host = Host::new()?;
    let Some(_volume) = Volume::on(&host)? else { return Ok(()) };
    let _agent = host.boot(&["--disk-size", "2TB", "--ram-size", "10MB"])?;
    for night in 0..16 {
        let model = host.publish(&format!("night-{night}"), &[4_000_000 + night])?;
        host.load(&model)?;
        wait_until("it is on disk", || {
            host.listed(&model).is_some_and(|it| it.tiers.get(&Tier::Disk) == Some(&it.total_bytes))
        })?;
    }
    let found = rustix::fs::statvfs(host.path("disk"))?;
    assert!((15..35).contains(&(100 * found.f_bavail / found.f_blocks)), "{}", found.f_bavail);
    Ok(())
}

#[test]
fn a_disk_that_is_crowded_for_a_while_takes_nothing_then_and_stages_afterwards() -> Result<()> {
    let host = Host::new()?;
    let Some(_volume) = Volume::on(&host)? else { return Ok(()) };
    std::fs::write(host.path("disk/other"), vec![1; 40_000_000])?;
    let model = host.publish("m", &[8_000_000])?;
    let _agent = host.boot(&["--ram-size", "10MB"])?;
    let on_disk = || host.listed(&model).and_then(|it| it.tiers.get(&Tier::Disk).copied()).unwrap_or(0);
    host.load(&model)?;
    host.must(&["prefetch", &model, "--tier", "disk", "--detach"])?;
    wait_until("it gives up", || host.log().contains("No space left") || on_disk() > 0)?;
    assert_eq!(on_disk(), 0);
    std::fs::remove_file(host.path("disk/other"))?;
    wait_until("it is staged", || on_disk() == 8_000_000)
}

#[test]
fn a_later_rollout_takes_an_earlier_ones_room_on_a_disk_that_is_smaller_than_its_cap() -> Result<()> {
    let host = Host::new()?;
    let Some(_volume) = Volume::on(&host)? else { return Ok(()) };
    let _agent = host.boot(&["--disk-size", "2TB"])?;
    for name in ["earlier", "later"] {
        let model = host.publish(name, &[25_000_000])?;
        host.must(&["prefetch", &model, "--tier", "disk", "--timeout", "100s"])?;
    }
    Ok(())
}

#[test]
fn so_does_a_declaration_that_is_above_a_pinned_one() -> Result<()> {
    let host = Host::new()?;
    let Some(_volume) = Volume::on(&host)? else { return Ok(()) };
    let _agent = host.boot(&["--disk-size", "2TB"])?;
    let mut declare = {
        let (host, mut text) = (&host, String::new());
        move |name| -> Result<_> {
            let model = host.publish(name, &[25_000_000])?;
            text = format!("[[models]]\nmodel = \"{model}\"\ntier = \"disk\"\npin = true\n{text}");
            std::fs::write(host.path("models.toml"), &text)?;
            host.must(&["apply", host.path("models.toml").to_str().unwrap(), "--detach"])?;
            Ok(model)
        }
    };
    let is_pinned = |model: &str| host.listed(model).is_some_and(|it| it.pinned);
    let low = declare("low")?;
    wait_until("the first is pinned", || is_pinned(&low))?;
    let high = declare("high")?;
    wait_until("the second is pinned", || is_pinned(&high))?;
    assert!(!is_pinned(&low));
    Ok(())
}

#[test]
fn the_default_ram_tier_is_a_quarter_of_a_containers_memory() -> Result<()> {
    let host = Host::new()?;
    let limit = "mount -t tmpfs limits /sys/fs/cgroup && echo 400000000 > /sys/fs/cgroup/memory.max";
    let Some(_agent) = host.agent_after(&format!("{limit} && unset CHAINLOAD_RAM_SIZE"), &[])? else {
        return Ok(());
    };
    let status: serde_json::Value = serde_json::from_str(&host.must(&["status", "--json"])?)?;
    assert!(status.to_string().contains(r#""cap_bytes":100000000"#), "{status}");
    Ok(())
}

/// The check for room has passed by then, so it is a write that fails.
#[test]
fn a_disk_that_fills_up_in_the_middle_of_a_copy_costs_no_load_and_leaves_no_wrong_byte() -> Result<()> {
    let host = Host::new()?;
    let Some(_volume) = Volume::on(&host)? else { return Ok(()) };
    let (model, small) = (host.publish("m", &[8_000_000])?, host.publish("small", &[1000])?);
    let agent = host.boot(&["--ram-size", "10MB", "--max-storage-rate", "200kB"])?;
    let on_disk = || host.listed(&model).and_then(|it| it.tiers.get(&Tier::Disk).copied()).unwrap_or(0);
    host.must(&["prefetch", &model, "--tier", "disk", "--detach"])?;
    wait_until("it has begun", || on_disk() > 0)?;
    // The kernel gives back some of what it has reserved for a write.
    let mut other = std::fs::File::create(host.path("disk/other"))?;
    wait_until("a write has failed", || {
        _ = std::io::copy(&mut std::io::repeat(1), &mut other);
        host.log().contains("No space left on device")
    })?;
    assert!(on_disk() < 8_000_000);
    host.load(&small)?;
    host.power_off(agent)?;
    let agent = host.boot(&["--ram-size", "10MB"])?;
    host.load(&model)?;

    other.set_len(0)?;
    host.stage(&model)?;
    host.power_off(agent)?;
    let _agent = host.boot_without_storage(&["--ram-size", "10MB"])?;
    host.load(&model).map(drop)
}
