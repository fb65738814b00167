//! A lease is alive until it is known to be dead.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::*;

#[test]
fn a_lease_holds_however_few_descriptors_the_agent_has_left() -> Result<()> {
    let host = Host::new()?;
    let (model, agent) = (host.publish("a", &[10])?, host.agent(&[])?);
    let (_reader, dir) = host.reader(&model)?;
    let (mut line, maximum) = (host.connect()?, getrlimit(Resource::Nofile).maximum);
    line.ask("list", &model)?;
    for limit in 0..64 {
        prlimit(Some(Pid::from_child(&agent.0)), Resource::Nofile, Rlimit { current: Some(limit), maximum })?;
        assert_eq!(line.ask("evict", &model)?["kind"], "in_use", "with {limit} descriptors");
    }
    assert!(dir.join("0").exists());
    Ok(())
}

#[test]
fn a_leased_version_in_both_tiers_stays_whole_when_the_agent_restarts_without_one() -> Result<()> {
    for moved in [["--ram-dir", "home/elsewhere"], ["--ram-size", "0"]] {
        let host = Host::new()?;
        let (model, accel) =
            (host.publish("a", &[2_000_000; 2])?, ["--accel-dir", "home/accel", "--accel-size", "3MB"]);
        let (other, agent) = (host.publish("b", &[2_000_000])?, host.agent(&accel)?);
        let (reader, dir) = host.reader(&model)?;
        drop(agent);

        let _agent = host.agent(&[&accel[..], &moved].concat())?;
        let run = |flag| host.command(&["run", &other, "--tier", "accel", flag, "--", "true"]);
        assert_eq!(run("--no-wait").output()?.status.code(), Some(75));
        assert!(Command::new("diff").arg("-r").arg(dir).arg(host.path("store/a")).status()?.success());
        drop(reader);
        succeeds(run("--timeout=30"))?;
    }
    Ok(())
}
