//! Memory that a gate or a mapping keeps, and a cap that leases have kept a tier above.

use super::{super::succeeds, *};

fn reader(host: &Host, model: &str) -> Result<Shell> {
    let mut shell = Shell::start(host.command(&["run", model, "--", "env", "M={}", "sh"]))?;
    shell.ask("echo").map(|_| shell)
}

#[test]
fn a_dead_gates_files_are_free_before_their_room_is_used_again() -> Result<()> {
    if !chainload_abilities::has_fuse() {
        return Ok(());
    }
    let host = Host::new()?;
    let tiers =
        "for it in home/accel home/ram; do mkdir $it; mount -t tmpfs -o size=3300K,mode=755 tier $it; done";
    let agent = host.agent_after(tiers, &["--accel-dir=home/accel", "--accel-size=3MB"])?;
    let (model, other) = (host.publish("a", &[2_400_000; 2])?, host.publish("b", &[2_400_000; 2])?);
    let rig = Rig { agent, host, model, flags: Vec::new(), _bystander: Bystander::after("true")? };
    let mut lease = rig.host.connect()?;
    let folder = lease.ask("load", &rig.model)?["path"].as_str().context("no path")?.to_owned();
    let mut visitor = Command::new("nsenter");
    visitor.args(["-m", "-t", &rig.agent.as_ref().unwrap().0.id().to_string(), "sh"]);
    let mut visitor = Shell::start(visitor)?;
    let as_a_reader = r#"5<"$(pwd -P | sed 's|/gates/|/|; s|model$|gate-alive|')""#;
    assert_eq!(visitor.ask(&format!("cd {folder} && exec 3<0 4<1 {as_a_reader} && echo in"))?, "in");
    kill(&rig.gate()?)?;
    drop(lease);
    let reply = rig.host.connect()?.ask("load", &other)?;
    assert_eq!(reply["event"], "ready", "{reply}");
    Ok(())
}

#[test]
fn a_tier_shrinks_to_a_lowered_cap_once_its_readers_have_ended() -> Result<()> {
    let host = Host::new()?;
    let agent = host.agent(&[])?;
    let readers = ["a", "b"].map(|name| reader(&host, &host.publish(name, &[1_000_000]).unwrap()).unwrap());
    drop(agent);
    let _agent = host.agent(&["--ram-size=1500KB"])?;
    let count = || succeeds(host.command(&["ls", "--json"])).map(|it| it.matches('@').count()).ok();
    assert_eq!(count(), Some(2));
    readers.into_iter().try_for_each(|it| it.end().map(drop))?;
    wait_until("one has gone", || count() == Some(1))
}
