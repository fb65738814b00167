//! The agent's fallbacks for older kernels, behind a filter that refuses what those lack.

use super::{super::succeeds, *};

/// Each with the number of the first system call that it lacks.
const KERNELS: [(&str, &str); 2] = [("5.4", "436"), ("5.10", "441")];

#[test]
fn an_agent_loads_keeps_and_shows_a_version_without_the_calls_of_later_kernels() -> Result<()> {
    for (kernel, first_lacking) in KERNELS {
        let Some(mut rig) = Rig::new(&["--gate=binds"])? else { return Ok(()) };
        rig.agent = None;
        let mut agent = rig.host.program(None, "python3");
        agent.args(["-c", include_str!("old_kernel.py"), first_lacking, crate::BINARY, "agent"]);
        agent.args(&rig.flags).args(["--ram-size=40MB", "--disk-dir=home/disk", "--disk-size=40MB"]);
        rig.agent = Some(rig.host.start(agent, "home/socket")?);

        let mut shell = rig.shell(&[], &["--early"])?;
        if kernel == "5.4" {
            wait_until("it waits for the whole version", || rig.notes().contains("cannot start early"))?;
        } else {
            shell.begin("cmp $M/late.bin $TRUTH/late.bin").with_context(|| rig.notes())?;
        }
        rig.let_the_weights_go()?;
        assert_eq!(shell.ask(&format!("wait $! && {SAME}"))?, "same", "Linux {kernel}");
        assert_eq!(shell.end()?, 0);
        rig.leaves_no_mount()?;

        // Its chunks are large enough to be written through a mapping, where the kernel can ready one.
        let weights = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(9 << 20));
        fs::write(rig.host.folder("store/large", 0o755)?.join("w"), weights)?;
        let large = succeeds(rig.host.command(&["publish", "large", "--name=large"]))?;
        succeeds(rig.host.command(&["prefetch", &large, "--tier=disk"]))?;
        rig.host.load(&large)?;
    }
    Ok(())
}
