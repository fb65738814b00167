//! What the machine's memory, link and disk mean for a load. Nothing here does I/O.

use std::io;

use chainload_cache::{Tier, TierUsage};
use chainload_client::doctor::Finding;

use super::{
    probe::{Disk, Machine, Mount},
    size,
};

/// A load at 100 Gb/s keeps about this many busy.
const BUSY_CORES: f64 = 8.0;

pub fn judge(machine: &Machine, tiers: &[TierUsage]) -> Vec<Finding> {
    let mut findings = Vec::new();
    let mounts =
        || machine.memory_tiers.iter().filter_map(|(tier, _, mount)| Some((*tier, mount.as_ref().ok()?)));
    for (tier, dir, mount) in &machine.memory_tiers {
        let (check, dir) = (format!("{tier} tier"), dir.display());
        let mount = match mount {
            Ok(mount) => mount,
            Err(cause) => {
                findings.push(Finding::fail(&check, format!("{dir}: {cause}"), "mount a tmpfs there"));
                continue;
            }
        };
        let sharers = mounts().filter(|(_, other)| other.device == mount.device);
        let needed: u64 = sharers.map(|(tier, _)| unused(tiers, tier)).sum();
        let found = format!("{dir} is on {}, with {} free", mount.kind, size(mount.free_bytes));
        findings.push(if mount.kind != "tmpfs" {
            Finding::fail(&check, found, format!("mount a tmpfs there, or change --{tier}-dir"))
        } else if mount.free_bytes < needed {
            let found = format!("{found}, but its caps allow {} more", size(needed));
            Finding::fail(&check, found, format!("remount it with a larger size=, or lower --{tier}-size"))
        } else if machine.has_swap && !has(mount, "noswap") {
            let advice = "remount it with noswap, or turn swap off; or else a warm model may be on disk";
            Finding::warn(&check, format!("{found}, and may be swapped out"), advice)
        } else {
            Finding::ok(&check, found)
        });
    }
    if machine.memory_tiers.is_empty() {
        findings.push(Finding::fail("ram tier", "no memory tier is on", "give --ram-size"));
    }
    findings.extend([huge_pages(machine, mounts().map(|(_, mount)| mount)), super::memory::judge(machine)]);
    findings.extend(machine.cpu_limit.filter(|&cores| cores < BUSY_CORES).map(|cores| {
        Finding::warn("cpu limit", format!("{cores:.1} cores"), "remove it; it throttles a fast load")
    }));
    findings
}

fn huge_pages<'a>(machine: &Machine, mut mounts: impl Iterator<Item = &'a Mount>) -> Finding {
    let warn = |found, advice| {
        Finding::warn("huge pages", found, format!("{advice}; small pages can treble a load's time"))
    };
    match machine.huge_pages.as_deref() {
        None => warn("this kernel has none", "use one with transparent huge pages"),
        Some("deny") => warn(
            "the kernel denies them",
            "write `never` to /sys/kernel/mm/transparent_hugepage/shmem_enabled",
        ),
        Some(mode)
            if mode == "force" || mounts.all(|it| has(it, "huge=within_size") || has(it, "huge=always")) =>
        {
            Finding::ok("huge pages", "on for every memory tier")
        }
        Some(_) => warn("a memory tier is mounted without them", "remount it with huge=within_size"),
    }
}

pub fn judge_link(speed: Option<u64>, send_cap: Option<u64>) -> Finding {
    match (speed, send_cap) {
        (None, _) => Finding::warn("link", "it does not tell its speed", "give `doctor` --link-speed"),
        (Some(speed), Some(cap)) if cap < speed => Finding::warn(
            "link",
            format!("{}/s, but this agent sends at most {}/s", size(speed), size(cap)),
            "raise --max-send-rate; the nodes that this one feeds get no more",
        ),
        (Some(speed), _) => Finding::ok("link", format!("{}/s", size(speed))),
    }
}

pub fn judge_disk(
    disk: &io::Result<Disk>,
    tiers: &[TierUsage],
    link: Option<u64>,
    races_peers: bool,
) -> Finding {
    let check = "disk tier";
    let Disk { mount, read_speed } = match disk {
        Ok(disk) => disk,
        Err(cause) => {
            return Finding::fail(check, cause.to_string(), "repair the disk, or set --disk-size 0");
        }
    };
    let reads = read_speed.map_or(String::new(), |speed| format!(", and reads {}/s", size(speed)));
    let found = format!("it is on {}, with {} free{reads}", mount.kind, size(mount.free_bytes));
    if mount.kind == "tmpfs" {
        Finding::warn(check, found, "put --disk-dir on a disk; this takes memory, and is lost on reboot")
    } else if mount.free_bytes < unused(tiers, Tier::Disk) {
        Finding::warn(check, found, "lower --disk-size, which is more than there is room for")
    } else if !races_peers && read_speed.zip(link).is_some_and(|(disk, link)| disk < link) {
        Finding::warn(check, found, "add --restore-from-peers, since the link is faster than the disk")
    } else {
        Finding::ok(check, found)
    }
}

fn unused(tiers: &[TierUsage], tier: Tier) -> u64 {
    tiers.iter().filter(|it| it.tier == tier).map(|it| it.cap_bytes.saturating_sub(it.used_bytes)).sum()
}

fn has(mount: &Mount, option: &str) -> bool {
    mount.options.iter().any(|other| other == option)
}

#[cfg(test)]
mod tests {
    use chainload_client::doctor::Verdict;

    use super::*;

    const GB: u64 = 1_000_000_000;

    fn mount(kind: &str, option: &str, free_gb: u64) -> Mount {
        Mount { device: 1, kind: kind.into(), options: vec![option.into()], free_bytes: free_gb * GB }
    }

    fn tiers() -> [TierUsage; 2] {
        [Tier::Ram, Tier::Disk].map(|tier| TierUsage { tier, cap_bytes: 700 * GB, used_bytes: 600 * GB })
    }

    /// What is wrong with a good machine, once `spoil` has been at it.
    fn complaints(spoil: impl FnOnce(&mut Machine)) -> String {
        let mut machine = Machine {
            memory_tiers: vec![(Tier::Ram, "/ram".into(), Ok(mount("tmpfs", "huge=within_size", 101)))],
            asked_bytes: 700 * GB,
            memory_bytes: 1000 * GB,
            has_swap: false,
            huge_pages: Some("never".into()),
            memory_limit: Some(704 * GB),
            reserved_bytes: Some(704 * GB),
            cpu_limit: None,
            link_speed: None,
        };
        spoil(&mut machine);
        let findings = judge(&machine, &tiers()).into_iter().filter(|it| it.verdict != Verdict::Ok);
        findings.map(|it| format!("{:?} {}", it.verdict, it.check)).collect::<Vec<_>>().join(", ")
    }

    #[test]
    fn each_fault_of_a_machine_is_named_and_nothing_else() {
        let on =
            |kind, option, free_gb| complaints(|it| it.memory_tiers[0].2 = Ok(mount(kind, option, free_gb)));
        assert_eq!(complaints(|_| {}), "");
        assert_eq!(on("ext4", "rw", 101), "Fail ram tier, Warn huge pages");
        assert_eq!(on("tmpfs", "huge=always", 99), "Fail ram tier");
        assert_eq!(on("tmpfs", "rw", 101), "Warn huge pages");
        assert_eq!(complaints(|it| it.huge_pages = Some("deny".into())), "Warn huge pages");
        assert_eq!(complaints(|it| it.has_swap = true), "Warn ram tier");
        assert_eq!(complaints(|it| it.memory_limit = Some(700 * GB)), "Fail memory");
        assert_eq!(complaints(|it| it.reserved_bytes = Some(700 * GB)), "Fail memory");
        assert_eq!(complaints(|it| it.memory_bytes = 512 * GB), "Fail memory");
        assert_eq!(complaints(|it| it.cpu_limit = Some(2.0)), "Warn cpu limit");
    }

    #[test]
    fn a_disk_that_is_slower_than_the_link_should_race_the_peers() {
        let disk = Ok(Disk { mount: mount("xfs", "rw", 200), read_speed: Some(3 * GB) });
        let advice = |link, races_peers| judge_disk(&disk, &tiers(), Some(link * GB), races_peers).advice;
        assert!(advice(12, false).unwrap().contains("--restore-from-peers"));
        assert_eq!((advice(12, true), advice(1, false)), (None, None));
    }
}
