use chainload_client::{
    ModelRef, Progress, Refusal, RefusalKind, Stage, Tier,
    status::{Build, Member, Rollout, TierUsage, Upstream},
};
use chainload_model::Digest;

use super::*;

const GB: u64 = 1_000_000_000;

fn member(rack: u8, place: u8) -> Member {
    let addr = ([10, 0, rack, place], 7400).into();
    Member {
        node: format!("gpu-{rack:03}-{place:02}"),
        domain: format!("rack-{rack:03}"),
        addr,
        labels: Default::default(),
    }
}

fn model(name: &str) -> ModelRef {
    ModelRef { name: name.into(), digest: Digest::of(name.as_bytes()) }
}

/// The first 25 racks are loading, each in a chain; one node is slow, one silent and one too small.
fn fleet(racks: u8, rack_nodes: u8) -> FleetStatus {
    let node = |rack: u8, place: u8| {
        let is_slow = (rack, place) == (0, 1);
        let held_bytes = GB * if is_slow { 20 } else { 400 - 2 * u64::from(rack) };
        let received = match (rack, place) {
            (25.., _) => Sources::default(),
            (0, 0) => Sources { storage: held_bytes, ..Sources::default() },
            (_, 0) => Sources { fleet: held_bytes, ..Sources::default() },
            _ => Sources { domain: held_bytes, ..Sources::default() },
        };
        let upstream = |addr| Upstream { addr, standby: false, bytes_per_second: 12 * GB, bypassed: None };
        let upstreams = match (rack, place) {
            (0, 0) => vec![],
            (0, 2) => vec![
                Upstream { bypassed: Some("slow".into()), ..upstream(member(0, 1).addr) },
                Upstream { standby: true, ..upstream(member(0, 0).addr) },
            ],
            (_, 0) => vec![upstream(member(rack - 1, 0).addr)],
            _ => vec![upstream(member(rack, place - 1).addr)],
        };
        let load = || LoadStatus {
            model: model("larkspur"),
            readers: 1,
            progress: Progress {
                stage: Stage::Fetching,
                held_bytes,
                total_bytes: 640 * GB,
                bytes_per_second: if is_slow { GB / 2 } else { 12 * GB },
                waiting_for: None,
            },
            received,
            upstreams,
            slow: Vec::new(),
            domain_planner: Some(member(rack, 0).addr),
            fleet_planner: (place == 0).then(|| member(0, 0).addr),
        };
        let too_small = Refusal::new(RefusalKind::TooLarge, "draft@0a1b on gpu-001-01: it can never fit");
        let staging = if (rack, place) == (1, 1) { Staging::Failed(too_small) } else { Staging::Staged };
        NodeStatus {
            history: None,
            missing: Vec::new(),
            retired: Vec::new(),
            versions: Vec::new(),
            servers: Vec::new(),
            build: Build { version: "0.1.0".into(), protocol: 4, secrets: 1 },
            member: member(rack, place),
            tiers: vec![TierUsage { tier: Tier::Ram, used_bytes: 700 * GB, cap_bytes: 1400 * GB }],
            loads: (rack < 25).then(load).into_iter().collect(),
            received,
            wire_bytes: received.storage + (received.domain + received.fleet) / 3 * 2,
            staging: vec![("id".into(), staging)],
            storage_trouble: None,
            refusals: Vec::new(),
            links: Vec::new(),
            advice: None,
            placing: None,
            cannot_vouch: None,
            lacks_only_memory: false,
        }
    };
    let places = (0..racks).flat_map(|rack| (0..rack_nodes).map(move |place| (rack, place)));
    let mut nodes: Vec<_> = places.map(|(rack, place)| node(rack, place)).collect();
    let silent = vec![nodes.pop().unwrap().member];
    let rollout = Rollout {
        declared: None,
        pin: false,
        only: Vec::new(),
        previous_only: Vec::new(),
        id: "id".into(),
        model: model("draft"),
        tier: None,
        targets: Targets::default(),
        expires_unix_seconds: 0,
        previous: None,
        number: 1,
    };
    FleetStatus { nodes, silent, rollouts: vec![rollout], ..FleetStatus::default() }
}

#[test]
fn a_small_fleet_shows_its_chains() {
    insta::assert_snapshot!(render(&fleet(2, 4), &Targets::default()));
}

#[test]
fn a_fleet_of_2400_fits_one_screen() {
    let text = render(&fleet(150, 16), &Targets::default());
    assert!(text.lines().count() <= 40 && text.lines().all(|line| line.len() <= 100), "{text}");
    insta::assert_snapshot!(text);
}
