//! How long a version would take here: its missing bytes over the tightest thing that they must cross.

use chainload_cache::{Outlook, Tier, TierUsage};
use chainload_client::{
    CachedVersion, ModelRef,
    doctor::{Estimate, Finding},
};

use super::{cpu::Capacity, size};

/// In bytes a second. `None` is not known, or no cap.
#[derive(Clone, Copy)]
pub struct Speeds {
    pub link: Option<u64>,
    pub cpu: Option<Capacity>,
    /// The share of its bytes that a version takes between peers.
    pub coded_size: f64,
    pub disk: Option<u64>,
    /// What `readers` would get together, if each got what this node did.
    pub storage: Option<u64>,
    pub storage_cap: Option<u64>,
    pub readers: u64,
    pub races_peers: bool,
}

pub fn judge(
    model: &ModelRef,
    bytes: u64,
    held: Option<CachedVersion>,
    tiers: &[TierUsage],
    speeds: &Speeds,
) -> (Finding, Option<Estimate>) {
    let (check, what) = ("load", format!("{} is {}", model.short(), size(bytes)));
    let room: u64 = tiers.iter().filter(|it| it.tier != Tier::Disk).map(|it| it.cap_bytes).sum();
    if bytes > room {
        let found = format!("{what}, and the memory tiers hold {}", size(room));
        return (Finding::fail(check, found, "raise --ram-size"), None);
    }
    let held = |tier| held.as_ref().and_then(|held| held.tiers.get(&tier).copied()).unwrap_or(0);
    let missing = bytes.saturating_sub(held(Tier::Accel) + held(Tier::Ram));
    let Some((speed, limited_by)) = limit(missing, held(Tier::Disk) >= bytes, speeds) else {
        return (
            Finding::warn(check, format!("{what}, and no speed is known"), "repair what is above"),
            None,
        );
    };
    let seconds = missing as f64 / speed.max(1) as f64;
    let finding =
        Finding::ok(check, format!("{what}, and would take about {seconds:.1} s, limited by {limited_by}"));
    (finding, Some(Estimate { model: model.clone(), bytes, seconds, limited_by }))
}

pub fn judge_room(model: &ModelRef, outlook: Outlook) -> Option<Finding> {
    let (found, advice) = match outlook {
        Outlook::Fits => return None,
        Outlook::WaitsForUnpin => ("is kept out by pinned versions", "unpin one, or raise --ram-size"),
        Outlook::NeverFits => ("has files that do not fit the memory tiers", "raise --ram-size"),
    };
    Some(Finding::fail("load", format!("{} {found}", model.short()), advice))
}

fn limit(missing: u64, is_on_disk: bool, speeds: &Speeds) -> Option<(u64, String)> {
    let named = |speed: Option<u64>, name: &str| speed.map(|speed| (speed, name.to_owned()));
    if missing == 0 {
        named(Some(u64::MAX), "nothing: it is in memory")
    } else if is_on_disk && speeds.races_peers {
        named(speeds.disk.map(|disk| disk + speeds.link.unwrap_or(0)), "the disk and the link together")
    } else if is_on_disk {
        named(speeds.disk, "the disk")
    } else {
        let storage = match speeds.readers {
            1 => "storage".to_owned(),
            readers => format!("storage, if no peer has it and {readers} nodes can read it that fast"),
        };
        let relayed = match (speeds.cpu, speeds.link) {
            (Some(cpu), link) => {
                // A node that is alone gets every byte raw, from storage.
                let coded_size = if speeds.readers > 1 { speeds.coded_size } else { 1.0 };
                let (speed, is_link) = cpu.over(link.map_or(f64::INFINITY, |link| link as f64), coded_size);
                named(Some(speed as u64), if is_link { "the link" } else { "the cores" })
            }
            (None, link) => named(link, "the link"),
        };
        let limits =
            [relayed, named(speeds.storage, &storage), named(speeds.storage_cap, "--max-storage-rate")];
        limits.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use chainload_model::Digest;

    use super::*;

    #[test]
    fn the_tightest_step_of_the_way_that_the_bytes_would_take_sets_the_time() {
        let model = ModelRef { name: "m".into(), digest: Digest::of(b"") };
        let seconds = |held: Option<(Tier, u64)>, speeds: Speeds| {
            let held = held.map(|held| CachedVersion {
                also: Vec::new(),
                model: model.clone(),
                total_bytes: 600,
                tiers: [held].into(),
                ready: false,
                part_bytes: 0,
                pinned: false,
                leased: false,
                holders: Vec::new(),
            });
            let tiers = [TierUsage { tier: Tier::Ram, cap_bytes: 700, used_bytes: 0 }];
            judge(&model, 600, held, &tiers, &speeds).1.unwrap().seconds.round()
        };
        let (link, disk, storage) = (Some(12), Some(3), Some(40));
        let speeds = Speeds {
            link,
            cpu: None,
            coded_size: 1.0,
            disk,
            storage,
            storage_cap: None,
            readers: 20,
            races_peers: false,
        };
        assert_eq!(seconds(None, speeds), 50.0);
        let with_cores = |bare, coded| Speeds {
            cpu: Some(Capacity { cores: 1.0, bare, coded }),
            coded_size: 0.6,
            ..speeds
        };
        assert_eq!(seconds(None, with_cores(6.0, 3.0)), 100.0);
        assert_eq!(seconds(None, with_cores(60.0, 30.0)), 30.0);
        assert_eq!(seconds(None, Speeds { storage: Some(2), ..speeds }), 300.0);
        assert_eq!(seconds(Some((Tier::Ram, 300)), speeds), 25.0);
        assert_eq!(seconds(Some((Tier::Ram, 600)), speeds), 0.0);
        assert_eq!(seconds(Some((Tier::Disk, 600)), speeds), 200.0);
        assert_eq!(seconds(Some((Tier::Disk, 600)), Speeds { races_peers: true, ..speeds }), 40.0);
    }
}
