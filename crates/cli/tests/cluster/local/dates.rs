//! A file's date comes from its version.

use std::os::unix::fs::MetadataExt;

use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};

use super::*;

fn date_under_run(host: &Host, model: &str) -> Result<i64> {
    Ok(String::from_utf8(host.run(model, "stat -Lc %Y $0/0").output()?.stdout)?.trim().parse()?)
}

/// As the manual gives it.
fn date_of(model: &str) -> Result<i64> {
    Ok(347_155_200 + i64::from_str_radix(&model[model.len() - 64..][..8], 16)? / 4)
}

#[test]
fn files_of_equal_names_and_sizes_have_their_versions_dates() -> Result<()> {
    let host = Host::new()?;
    let (models, _agent) =
        ([host.publish("a", &[CHUNK])?, host.publish("b", &[CHUNK; 2])?], host.agent(&[])?);
    for model in models {
        assert_eq!(date_under_run(&host, &model)?, date_of(&model)?);
    }
    Ok(())
}

#[test]
fn so_do_those_of_a_part() -> Result<()> {
    let host = Host::new()?;
    let (model, _agent) = (host.publish("a", &[CHUNK; 2])?, host.agent(&[])?);
    let said = succeeds(host.command(&["run", &model, "--only=0", "--", "stat", "-Lc%Y", "{}/0"]))?;
    assert_eq!(said.trim().parse::<i64>()?, date_of(&model)?);
    Ok(())
}

/// A reader that 0.3.0 started may take a new date for a write.
#[test]
fn a_copy_of_0_3_0_keeps_its_date_while_it_is_leased_and_then_gets_its_versions() -> Result<()> {
    const START_OF_2000: i64 = 946_684_800;
    for has_the_flag in [true, false] {
        let Some(host) = Host::for_root()?.filter(|_| chainload_abilities::can_mount()) else {
            return Ok(());
        };
        let host = if has_the_flag { host } else { host.unprivileged()? };
        let flags = if has_the_flag { IFlags::IMMUTABLE } else { IFlags::empty() };
        let (model, agent) = (host.publish("a", &[CHUNK])?, host.agent(&[])?);
        let mut reader = Background::start(&mut host.run(&model, "echo $0; read _; true"))?;
        let file = File::open(PathBuf::from(reader.lines().next().expect("it has started")).join("0"))?;
        drop(agent);
        ioctl_setflags(&file, IFlags::empty())?;
        file.set_modified(std::time::UNIX_EPOCH + std::time::Duration::from_secs(START_OF_2000 as u64))?;
        ioctl_setflags(&file, flags)?;
        let _agent = host.agent(&[])?;
        assert_eq!(date_under_run(&host, &model)?, START_OF_2000);
        assert_eq!(ioctl_getflags(&file)?, flags);
        reader.0.stdin.take();
        assert_eq!(reader.exit_code()?, 0);
        wait_until("it has a new date", || file.metadata().is_ok_and(|it| it.mtime() != START_OF_2000))?;
        assert_eq!(date_under_run(&host, &model)?, date_of(&model)?);
        assert!(!host.log().contains("hashed again"), "{}", host.log());
    }
    Ok(())
}
