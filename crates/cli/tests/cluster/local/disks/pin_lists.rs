//! Copies of the list of pins that have gone separate ways.

use std::fs;

use anyhow::Result;

use super::{Host, pins::is_pinned};
use crate::local::CHUNK;

#[test]
fn what_each_copy_was_told_while_the_other_was_away_holds() -> Result<()> {
    let host = Host::new()?;
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|it| host.publish(it, &[CHUNK]));
    let (models, agent) = ([a?, b?, c?, d?], host.boot(&[])?);
    models.iter().try_for_each(|model| host.load(model).map(drop))?;
    models[..2].iter().try_for_each(|model| host.must(&["pin", model]).map(drop))?;
    drop(agent);
    let move_pin = |flags: &[&str], from: &str, to: &str| {
        let _agent = host.boot(flags)?;
        host.must(&["unpin", from]).and_then(|_| host.must(&["pin", to]))
    };
    move_pin(&["--disk-size", "0"], &models[0], &models[2])?;
    let (spare, away) = (host.path("home/socket.state"), host.path("home/away"));
    fs::rename(&spare, &away)?;
    move_pin(&[], &models[1], &models[3])?;
    fs::remove_dir_all(&spare).and_then(|()| fs::rename(&away, &spare))?;
    for _ in 0..2 {
        let _agent = host.boot(&[])?;
        assert_eq!(models.each_ref().map(|model| is_pinned(&host, model)), [false, false, true, true]);
    }
    Ok(())
}

#[test]
fn an_agent_that_gave_its_disk_to_another_no_longer_reaches_that_ones_pins() -> Result<()> {
    let (host, state) = (Host::new()?, ["--state-dir", "home/state"]);
    let giver = |flags: &[&str]| {
        let own = ["--socket", "home/other", "--ram-dir", "home/other-ram"];
        host.start(host.disk_agent(&[&state[..], &own, flags].concat()), "home/other")
    };
    let model = host.publish("m", &[CHUNK])?;
    drop(giver(&[])?);
    let agent = host.boot(&state)?;
    host.load(&model)?;
    host.must(&["pin", &model])?;
    drop(agent);

    let agent = giver(&["--disk-size", "0"])?;
    host.must(&["run", "--socket", "home/other", &model, "--", "true"])?;
    for command in ["pin", "unpin"].repeat(2) {
        host.must(&[command, &model, "--socket", "home/other"])?;
    }
    drop(agent);
    let _agent = host.boot(&state)?;
    assert!(is_pinned(&host, &model));
    Ok(())
}

#[test]
fn an_unpin_reaches_a_disk_of_0_2_0_that_comes_later() -> Result<()> {
    let host = Host::new()?;
    let (kept, undone) = (host.publish("kept", &[CHUNK])?, host.publish("undone", &[CHUNK])?);
    host.folder("disk", 0o755).and_then(|_| host.folder("disk/cache", 0o755))?;
    let tier = host.folder("disk/cache/chainload-disk", 0o700)?;
    for (name, digest) in [&kept, &undone].map(|it| it.split_once('@').expect("it is exact")) {
        fs::write(tier.join(format!("pin.{digest}.{name}")), "")?;
    }
    let agent = host.agent(&[])?;
    host.load(&undone)?;
    host.must(&["unpin", &undone])?;
    drop(agent);
    let _agent = host.boot(&[])?;
    assert_eq!([&kept, &undone].map(|model| is_pinned(&host, model)), [true, false]);
    Ok(())
}
