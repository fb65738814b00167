//! A restart on one screen, whatever the size of the fleet.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use chainload_client::history::{Course, UNKNOWN_VERSION};

use super::{cause::percentiles, restart::Restart};
use crate::{commands::status::some_of, output::table, units::size};

pub const MOST_SERVERS: usize = 12;
const MOST_OTHER_ROWS: usize = 6;

pub fn render(restart: &Restart) -> String {
    let mut parts = match restart.began_unix_seconds {
        Some(began) => vec![summary(restart, began), versions(restart), slowest(restart)],
        None => vec!["No load is on record.".into()],
    };
    let mut silent = BTreeMap::<_, Vec<_>>::new();
    restart.silent.iter().for_each(|it| silent.entry(&it.why).or_default().push(it.member.node.clone()));
    if !silent.is_empty() {
        let rows = silent.into_iter().map(|(why, names)| format!("{}\t{why}", some_of(&names)));
        parts.push(cut("NO RECORD FROM\tWHY", rows.collect(), MOST_OTHER_ROWS));
    }
    if restart.later_loads > 0 {
        parts.push(format!(
            "Loads that have begun since, on a few nodes: {}. --since shows them.",
            restart.later_loads
        ));
    }
    parts.join("\n\n")
}

fn summary(restart: &Restart, began: f64) -> String {
    let whole_seconds = |seconds: f64| Duration::from_secs(u64::from(seconds as u32));
    let lacking = restart.servers.iter().filter(|it| it.loads[0].course.last_byte_at.is_none()).count();
    let mut text = format!(
        "Began at {}, {} ago, and took {:.1} s. Nodes: {}",
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + whole_seconds(began)),
        humantime::format_duration(whole_seconds(restart.now_unix_seconds - began)),
        restart.seconds(),
        restart.servers.len(),
    );
    text.extend((lacking > 0).then(|| format!(", of which {lacking} had a load that is unfinished")));
    text + "."
}

fn versions(restart: &Restart) -> String {
    let mut versions = BTreeMap::<_, Vec<&Course>>::new();
    for load in restart.servers.iter().flat_map(|it| &it.loads) {
        versions.entry(&load.model).or_default().push(&load.course);
    }
    let mut versions = Vec::from_iter(versions);
    versions.sort_by_key(|(_, loads)| Reverse(loads.len()));
    let rows = versions.into_iter().map(|(model, loads)| {
        let times = |time: fn(&&Course) -> Option<f64>| {
            let found = percentiles(loads.iter().filter_map(time), [50, 99, 100]);
            found.map_or("-".into(), |found| found.map(|it| format!("{it:.1}")).join(" / "))
        };
        let bytes = loads.iter().map(|it| it.total_bytes).max().unwrap_or(0);
        let stored = loads.iter().map(|it| it.received.storage).fold(0, u64::saturating_add);
        let (whole, mut ready) = (times(|it| it.last_byte_at), times(|it| it.engine_ready_at));
        let awaited = loads.iter().filter(|it| it.awaits_engine()).count();
        ready.extend((awaited > 0).then(|| format!(", but {awaited} not yet")));
        let version =
            if model.digest == UNKNOWN_VERSION { format!("{}@?", model.name) } else { model.short() };
        format!("{version}\t{}\t{}\t{}\t{whole}\t{ready}", size(bytes), loads.len(), size(stored))
    });
    let header = "VERSION\tSIZE\tLOADS\tFROM STORAGE\tLAST BYTE (s: median / 99% / worst)\tENGINE READY";
    cut(header, rows.collect(), MOST_OTHER_ROWS)
}

fn slowest(restart: &Restart) -> String {
    let rows = restart.servers.iter().map(|it| {
        let (name, start) = (&it.loads[0].model.name, restart.start_of(&it.loads[0]));
        format!("{}\t{name}\t+{start:.1} s\t{:.1} s\t{}", it.member.node, it.wait_seconds, it.why)
    });
    cut("SLOWEST\tMODEL\tASKED\tWAITED\tWHY", rows.collect(), MOST_SERVERS)
}

fn cut(header: &str, rows: Vec<String>, most: usize) -> String {
    let more = (rows.len() > most).then(|| format!("and {} more", rows.len() - most));
    table(header, rows.into_iter().take(most).chain(more))
}
