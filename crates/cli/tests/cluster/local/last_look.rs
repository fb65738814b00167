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
