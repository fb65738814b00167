use std::time::Duration;

use chainload_client::{
    history::{Course, LoadRecord, Stall},
    status::{FleetStatus, Sources},
};
use serde_json::json;

use super::{report::render, restart::Restart, timeline::draw};

const NOW: f64 = 1_800_000_000.0;

fn load(model: usize, ago: f64, seconds: f64) -> LoadRecord {
    let total_bytes = 640_000_000_000;
    let course = Course {
        total_bytes,
        held_bytes: total_bytes,
        received: Sources { domain: total_bytes, storage: total_bytes / 120, ..Sources::default() },
        first_byte_at: Some(1.0),
        last_byte_at: Some(seconds),
        last_seen_at: seconds,
        ..Course::default()
    };
    let model = format!("model-{model}@{}", format!("{model:02}").repeat(31) + "ff").parse().unwrap();
    LoadRecord { model, asked_unix_seconds: NOW - ago, course }
}

fn fleet(nodes: usize, loads: impl Fn(usize) -> Vec<LoadRecord>) -> FleetStatus {
    let node = |at: usize| {
        json!({
            "member": {"node": format!("gpu-{at:04}"), "domain": "d", "addr": format!("127.0.0.1:{at}")},
            "tiers": [], "loads": [], "received": Sources::default(), "wire_bytes": 0, "staging": [], "refusals": [],
            "history": {"now_unix_seconds": NOW, "loads": loads(at)},
        })
    };
    FleetStatus {
        nodes: serde_json::from_value((0..nodes).map(node).collect()).unwrap(),
        ..FleetStatus::default()
    }
}

#[test]
fn a_restart_of_2400_servers_on_twenty_models_fits_a_screen_and_so_does_its_timeline() {
    let mut fleet = fleet(2400, |at| {
        let seconds = [90.0, 50.0, 45.0, 40.0].get(at).copied().unwrap_or(18.0 + (at % 97) as f64 / 100.0);
        let mut last = load(at % 20, 600.0 - (at % 47) as f64, seconds);
        let (it, stall) =
            (&mut last.course, |at, seconds, cause: &str| Stall { at, seconds, cause: Some(cause.into()) });
        it.engine_ready_at = Some(seconds + if at == 4 { 40.0 } else { 8.0 });
        match at {
            1 => it.stalls.push(stall(5.0, 30.0, "its agent was frozen or starved")),
            2 => (it.queued_seconds, it.queued_for) = (27.0, Some("640 GB of space".into())),
            3 => it.stalls.push(stall(9.0, 21.0, "waited for storage to answer")),
            5 => {
                (it.last_byte_at, it.engine_ready_at, it.held_bytes, it.failure) =
                    (None, None, it.held_bytes / 2, Some("its reader gave up".into()))
            }
            6 => {
                it.suspects = vec![
                    (([127, 0, 0, 1], 0).into(), "slow".into()),
                    (([127, 0, 0, 1], 2399).into(), "silent".into()),
                ]
            }
            // It was frozen long before the restart, and heard its reader only once it woke.
            30 => it.stalls.push(stall(-500.0, 500.0, "its agent was frozen or starved")),
            _ => {}
        }
        (1..8).rev().map(|day| load(at % 20, f64::from(day) * 86_400.0, 99.0)).chain([last]).collect()
    });
    fleet.silent = fleet.nodes.drain(2380..).map(|it| it.member).collect();
    let restart = Restart::find(&fleet, NOW, None);
    insta::assert_snapshot!(format!("{}\n\n{}", render(&restart), draw(&restart)));
}

#[test]
fn the_last_restart_has_all_its_waves_and_neither_the_one_before_nor_a_lone_server_since() {
    let mut fleet = fleet(40, |at| {
        let mut loads = vec![load(1, 1000.0, 5.0), load(2, 990.0 - (at / 30 * 30) as f64, 5.0)];
        loads.extend((at == 7).then(|| load(3, 100.0, 5.0)));
        loads
    });
    let ahead = fleet.nodes[9].history.as_mut().unwrap();
    ahead.now_unix_seconds += 3600.0;
    ahead.loads.iter_mut().for_each(|it| it.asked_unix_seconds += 3600.0);

    let last = Restart::find(&fleet, NOW, None);
    assert_eq!((last.servers.len(), last.later_loads, last.seconds()), (40, 1, 35.0));
    assert!(last.servers.iter().flat_map(|it| &it.loads).all(|it| it.model.name == "model-2"));
    let since = |seconds| Restart::find(&fleet, NOW, Some(Duration::from_secs(seconds)));
    assert_eq!(Vec::from_iter(since(200).servers.iter().map(|it| &it.member.node)), ["gpu-0007"]);
    assert_eq!(render(&since(10)), "No load is on record.");
}
