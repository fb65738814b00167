//! Finds a restart among the nodes' records. No I/O.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    time::Duration,
};

use chainload_client::{
    history::{Course, LoadRecord},
    status::{FleetStatus, Member},
};
use serde::Serialize;

use super::cause::Usual;

/// A restart is over once no node has begun a load for this long.
const QUIET_SECONDS: f64 = 60.0;
/// A survey can take nearly this long, so only a clock that is further off is corrected.
const MOST_SKEW_SECONDS: f64 = 30.0;

#[derive(Serialize)]
pub struct Restart<'a> {
    pub began_unix_seconds: Option<f64>,
    pub now_unix_seconds: f64,
    /// Those that have not got their version come first, then those whose engine has not answered, and then the slowest.
    pub servers: Vec<Server<'a>>,
    pub silent: Vec<Silent<'a>>,
    /// Loads that began later, on too few nodes to be a restart.
    pub later_loads: usize,
    pub registry_error: Option<&'a str>,
}

#[derive(Serialize)]
pub struct Server<'a> {
    #[serde(flatten)]
    pub member: &'a Member,
    /// Of its first load, which is its worst.
    pub wait_seconds: f64,
    pub why: String,
    pub loads: Vec<LoadRecord>,
}

#[derive(Serialize)]
pub struct Silent<'a> {
    #[serde(flatten)]
    pub member: &'a Member,
    pub why: String,
}

/// With the number of its node.
type Load = (usize, LoadRecord);

impl<'a> Restart<'a> {
    pub fn find(fleet: &'a FleetStatus, now: f64, since: Option<Duration>) -> Self {
        let mut loads = by_our_clock(fleet, now);
        let chosen = match since {
            Some(since) => {
                loads.partition_point(|it| it.1.asked_unix_seconds < now - since.as_secs_f64())..loads.len()
            }
            None => last_restart(&loads),
        };
        let later_loads = loads.len() - chosen.end;
        let began = loads[chosen.clone()].first().map(|it| it.1.asked_unix_seconds);

        let (mut by_node, mut verdicts) =
            (vec![Vec::new(); fleet.nodes.len()], HashMap::<_, BTreeSet<_>>::new());
        for (node, mut load) in loads.drain(chosen) {
            for (peer, verdict) in &load.course.suspects {
                verdicts.entry(*peer).or_default().insert(verdict.clone());
            }
            forget_stalls_before(began.unwrap_or(now) - load.asked_unix_seconds, &mut load.course);
            by_node[node].push(load);
        }
        let with_verdicts = |why: String, member: &Member| match verdicts.get(&member.addr) {
            Some(all) => format!("{why}; peers found it {}", Vec::from_iter(all.iter().cloned()).join(", ")),
            None => why,
        };
        let usual = Usual::by_version(by_node.iter().flatten());
        let mut servers = Vec::new();
        for (node, mut loads) in fleet.nodes.iter().zip(by_node).filter(|(_, loads)| !loads.is_empty()) {
            loads.sort_by(worst_first);
            let (member, worst) = (&node.member, &loads[0]);
            let why = with_verdicts(usual[&worst.model.digest].explain(&worst.course), member);
            servers.push(Server { member, wait_seconds: wait(&worst.course), why, loads });
        }
        servers.sort_by(|a, b| worst_first(&a.loads[0], &b.loads[0]));
        let silent = [(&fleet.silent, "not answering"), (&fleet.stopped, "its agent is not running")];
        let silent =
            silent.into_iter().flat_map(|(members, why)| members.iter().map(move |member| (member, why)));
        Self {
            began_unix_seconds: began,
            now_unix_seconds: now,
            servers,
            silent: silent
                .map(|(member, why)| Silent { member, why: with_verdicts(why.into(), member) })
                .collect(),
            later_loads,
            registry_error: fleet.registry_error.as_deref(),
        }
    }

    /// From its first request to the last news of any load.
    pub fn seconds(&self) -> f64 {
        let ends = self.servers.iter().flat_map(|it| &it.loads).map(|it| self.start_of(it) + end(&it.course));
        ends.fold(0.0, f64::max)
    }

    pub fn start_of(&self, load: &LoadRecord) -> f64 {
        load.asked_unix_seconds - self.began_unix_seconds.unwrap_or_default()
    }
}

fn by_our_clock(fleet: &FleetStatus, now: f64) -> Vec<Load> {
    let mut loads = Vec::new();
    for (node, history) in
        fleet.nodes.iter().enumerate().filter_map(|(at, it)| Some((at, it.history.as_ref()?)))
    {
        let skew =
            Some(history.now_unix_seconds - now).filter(|it| it.abs() > MOST_SKEW_SECONDS).unwrap_or(0.0);
        let shift =
            |it: &LoadRecord| LoadRecord { asked_unix_seconds: it.asked_unix_seconds - skew, ..it.clone() };
        loads.extend(history.loads.iter().map(|it| (node, shift(it))));
    }
    loads.sort_by(|a, b| a.1.asked_unix_seconds.total_cmp(&b.1.asked_unix_seconds));
    loads
}

/// Loads that overlap form a wave. A wave belongs to the restart before it, unless that has been quiet for long, or most
/// of its nodes are starting again. Single servers restart all day, so one with under a tenth of the largest's nodes is passed over.
fn last_restart(loads: &[Load]) -> Range<usize> {
    let (asked, mut restarts) =
        (|at: usize| loads[at].1.asked_unix_seconds, Vec::<(Range<_>, HashSet<_>)>::new());
    let follows_soon = |at: usize| asked(at) - asked(at - 1) < QUIET_SECONDS;
    let mut next = 0;
    while next < loads.len() {
        let (first, mut busy_until, mut nodes) = (next, f64::MIN, HashSet::new());
        while next == first || next < loads.len() && asked(next) <= busy_until && follows_soon(next) {
            busy_until = busy_until.max(asked(next) + loads[next].1.course.last_seen_at.max(1.0));
            nodes.insert(loads[next].0);
            next += 1;
        }
        match restarts.last_mut() {
            Some((range, earlier))
                if follows_soon(first) && 2 * earlier.intersection(&nodes).count() <= earlier.len() =>
            {
                range.end = next;
                earlier.extend(nodes);
            }
            _ => restarts.push((first..next, nodes)),
        }
    }
    let most_nodes = restarts.iter().map(|(_, nodes)| nodes.len()).max().unwrap_or(0);
    restarts.into_iter().rfind(|(_, nodes)| 10 * nodes.len() >= most_nodes).map_or(0..0, |(range, _)| range)
}

/// A pause from before the restart can have kept no reader of it waiting.
fn forget_stalls_before(start: f64, course: &mut Course) {
    for stall in course.stalls.iter_mut().filter(|it| it.at < start) {
        (stall.at, stall.seconds) = (start, stall.seconds - (start - stall.at));
    }
    course.stalls.retain(|it| it.seconds > 0.0);
}

fn end(course: &Course) -> f64 {
    course.last_seen_at.max(course.engine_ready_at.unwrap_or(0.0))
}

fn wait(course: &Course) -> f64 {
    end(course) - course.stalls.iter().map(|it| it.at).fold(0.0, f64::min)
}

fn worst_first(
    LoadRecord { course: a, .. }: &LoadRecord,
    LoadRecord { course: b, .. }: &LoadRecord,
) -> std::cmp::Ordering {
    let progress = |it: &Course| (it.last_byte_at.is_some(), !it.awaits_engine());
    progress(a).cmp(&progress(b)).then(wait(b).total_cmp(&wait(a)))
}
