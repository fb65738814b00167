//! A part has a gate of its own.

use anyhow::Result;

use super::{KINDS, Rig};

#[test]
fn an_early_part_lists_its_own_files_and_a_late_one_waits_through_a_restart() -> Result<()> {
    for kind in KINDS {
        let Some(mut rig) = Rig::new(&[kind, "--ram-size=400KB"])? else { return Ok(()) };
        let mut shell = rig.shell(&[], &["--early", "--only=late.bin", "--only=sub/empty"])?;
        let (list, files) = (
            "cd $M; find -L * -type f -printf '%p %s\\n' | sort | xargs; cd /",
            "late.bin 262144 sub/empty 0",
        );
        assert_eq!(shell.ask(list)?, files, "{}", rig.notes());
        let waiter = shell.begin("cmp $M/late.bin $TRUTH/late.bin")?;
        rig.agent = None;
        rig.start_agent().and_then(|()| rig.let_the_weights_go())?;
        assert_eq!(shell.ask(&format!("wait {waiter} && echo same"))?, "same");

        let mut late = rig.shell(&[], &["--only=*/empty", "--only=l*"])?;
        assert_eq!(late.ask("echo $M")?, shell.ask("echo $M")?);
        for mut shell in [shell, late] {
            assert_eq!(shell.ask(&format!("cmp $M/late.bin $TRUTH/late.bin; {list}"))?, files);
            assert_eq!(shell.end()?, 0);
        }
        rig.leaves_no_mount()?;
    }
    Ok(())
}
