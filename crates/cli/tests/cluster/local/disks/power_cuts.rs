//! Power cuts at random moments in a stream of commands, with the store, the registry and the disk tier on one volume.
//! After each, all that had been confirmed is still so, and what is said to be on disk loads with storage gone.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::symlink,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use chainload_client::{Client, status::Targets};
use rustix::process::{Pid, Signal, kill_process};

use super::{Host, volume::Volume};
use crate::{cli::Background, local::CHUNK};

const CUTS: usize = 16;
const MOST_VERSIONS: usize = 12;
/// Memory has room for all, since any may be pinned.
const FLAGS: [&str; 4] = ["--registry-dir", "disk/registry", "--ram-size", "16MB"];

/// What has been confirmed of a version. `None` is whatever a command that was cut short may have left.
struct Version {
    model: String,
    folder: String,
    is_pinned: Option<bool>,
    is_on_disk: Option<bool>,
    has_rollout: Option<bool>,
}

struct Operator<'a> {
    host: &'a Host,
    is_cut: &'a AtomicBool,
    versions: Vec<Version>,
    tags: BTreeMap<String, String>,
    folders: usize,
    history: Vec<String>,
}

#[test]
fn whatever_was_confirmed_outlasts_a_power_cut_at_any_moment() -> Result<()> {
    let host = Host::new()?;
    let Some(volume) = Volume::on(&host)? else { return Ok(()) };
    fs::remove_dir(host.path("store"))?;
    symlink(host.folder("disk/store", 0o755)?, host.path("store"))?;
    File::open(host.path("disk"))?.sync_all()?;
    let (is_cut, (versions, tags, folders, history)) = (&AtomicBool::new(false), Default::default());
    let mut operator = Operator { host: &host, is_cut, versions, tags, folders, history };
    for _ in 0..CUTS {
        let agent = host.boot(&FLAGS)?;
        is_cut.store(false, SeqCst);
        // However slow the machine is, some commands get through.
        (0..5).try_for_each(|_| operator.act()).map_err(|error| operator.explain(error))?;
        thread::scope(|scope| {
            let cut = scope.spawn(|| {
                // Most commands take milliseconds, and a prefetch hundreds.
                thread::sleep(Duration::from_micros(fastrand::u64(..4000 << fastrand::u8(..8))));
                is_cut.store(true, SeqCst);
                volume.cut_power()?;
                anyhow::Ok(kill_process(Pid::from_child(&agent.0), Signal::KILL)?)
            });
            while !is_cut.load(SeqCst) {
                operator.act().map_err(|error| operator.explain(error))?;
            }
            cut.join().expect("it does not panic")
        })?;
        host.power_off(agent)?;
        volume.restore_power()?;
        operator.history.push("POWER CUT".into());
        let agent = host.boot_without_storage(&FLAGS)?;
        operator.check().map_err(|error| operator.explain(error))?;
        host.power_off(agent)?;
    }
    let _agent = host.boot(&FLAGS)?;
    operator.versions.iter().try_for_each(|version| version.load(&host))
}

impl Operator<'_> {
    fn act(&mut self) -> Result<()> {
        if self.versions.is_empty() || self.versions.len() < MOST_VERSIONS && fastrand::u8(..8) == 0 {
            return self.publish();
        }
        let at = fastrand::usize(..self.versions.len());
        let Version { model, is_pinned, is_on_disk, has_rollout, .. } = &self.versions[at];
        let (model, (pinned, on_disk, rollout)) = (model.clone(), (*is_pinned, *is_on_disk, *has_rollout));
        let name = model.split('@').next().unwrap_or_default();
        match fastrand::u8(..9) {
            0 => {
                let tag = format!("{name}:prod");
                self.tags.remove(&tag);
                let code = self.command(&["tag", &model, "prod"], &[0])?;
                self.tags.extend(code.map(|_| (tag, model)));
            }
            1 => {
                let code = self.command(&["pin", &model], &[0, 66])?;
                self.versions[at].is_pinned = code.map(|code| code == 0);
            }
            2 => self.versions[at].is_pinned = self.command(&["unpin", &model], &[0, 66])?.map(|_| false),
            3 => {
                self.versions[at].has_rollout =
                    self.command(&["prefetch", &model, "--cancel"], &[0, 2])?.map(|_| false)
            }
            // A rollout would bring it back.
            4 | 5 if rollout == Some(false) => {
                let code = self.command(&["evict", &model], &[0, 66, 76])?;
                ensure!(pinned != Some(true) || code.is_none_or(|code| code == 76), "it was pinned");
                self.versions[at].is_on_disk =
                    code.and_then(|code| if code == 76 { on_disk } else { Some(false) });
            }
            6 => {
                self.command(&["run", &model, "--", "true"], &[0])?;
                self.versions[at].is_on_disk = on_disk.filter(|&on_disk| on_disk);
            }
            _ => {
                let code = self.command(&["prefetch", &model, "--tier", "disk"], &[0])?;
                for namesake in
                    self.versions.iter_mut().filter(|it| it.model.starts_with(&format!("{name}@")))
                {
                    namesake.has_rollout = code.map(|_| namesake.model == model);
                }
                self.versions[at].is_on_disk = code.map(|_| true).or(on_disk.filter(|&on_disk| on_disk));
            }
        }
        Ok(())
    }

    fn publish(&mut self) -> Result<()> {
        self.folders += 1;
        let (folder, name) = (format!("folder-{}", self.folders), format!("m{}", self.folders % 4));
        let bytes =
            Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(fastrand::usize(1..12 * CHUNK)));
        // The checkpoint's own files are its writer's to sync.
        let written = self.host.folder(&format!("store/{folder}"), 0o755).and_then(|dir| {
            fs::write(dir.join("weights"), bytes)?;
            [dir.join("weights"), dir.clone(), dir.join("..")]
                .iter()
                .try_for_each(|it| Ok(File::open(it)?.sync_all()?))
        });
        let model = written
            .and_then(|()| self.host.must(&["publish", &folder, "--name", &name, "--chunk-size", "65536"]));
        self.history.push(format!("publish {model:?}"));
        if !self.is_cut.load(SeqCst) {
            let no = Some(false);
            self.versions.push(Version {
                model: model?,
                folder,
                is_pinned: no,
                is_on_disk: no,
                has_rollout: no,
            });
        }
        Ok(())
    }

    /// Its exit code, if it ended before the cut.
    fn command(&mut self, args: &[&str], expected: &[i32]) -> Result<Option<i32>> {
        let mut command = Background::start(&mut self.host.command(args))?;
        let code = loop {
            match (command.0.try_wait()?, self.is_cut.load(SeqCst)) {
                (_, true) => break None,
                (Some(status), false) => break Some(status.code().unwrap_or(-1)),
                (None, false) => thread::sleep(Duration::from_millis(1)),
            }
        };
        self.history.push(format!("{} -> {code:?}", args.join(" ")));
        ensure!(code.is_none_or(|code| expected.contains(&code)), "it failed");
        Ok(code)
    }

    fn check(&self) -> Result<()> {
        let Self { host, .. } = self;
        let rollouts = Client::new(host.path("home/socket")).status(&Targets::default())?.rollouts;
        for version @ Version { model, .. } in &self.versions {
            let holds = |confirmed: Option<bool>, is_so, what| {
                ensure!(confirmed.is_none_or(|it| it == is_so), "{model}: {what} is {is_so}");
                Ok(())
            };
            let (listed, digest_at) = (host.listed(model), model.len() - 52);
            let is_whole = listed.as_ref().is_some_and(|it| it.is_whole());
            holds(Some(true), host.must(&["resolve", &model[..digest_at]])? == *model, "published")?;
            holds(version.is_pinned, listed.as_ref().is_some_and(|it| it.pinned), "pinned")?;
            holds(version.is_on_disk, is_whole, "on disk")?;
            holds(version.is_on_disk, listed.is_some_and(|it| !it.tiers.is_empty()), "partly on disk")?;
            holds(
                version.has_rollout,
                rollouts.iter().any(|it| it.model.to_string() == *model),
                "rolling out",
            )?;
            if is_whole {
                version.load(host)?;
            }
        }
        for (tag, model) in &self.tags {
            ensure!(host.must(&["resolve", tag])? == *model, "{tag} has moved");
        }
        Ok(())
    }

    fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        error.context(format!("{}\n{}", self.host.log(), self.history.join("\n")))
    }
}

impl Version {
    fn load(&self, host: &Host) -> Result<()> {
        super::succeeds(host.run(&self.model, &format!("diff -r $0 store/{}", self.folder))).map(drop)
    }
}
