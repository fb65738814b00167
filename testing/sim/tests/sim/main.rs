//! Every run checks the promises as it goes, so a scenario that only plays to its end has proved
//! something. What the tests assert is what they expect beyond that.

mod absent_helpers;
mod arrivals;
mod buckets;
mod budget;
mod busy;
mod collapses;
mod crawl;
mod denied;
mod found;
mod leases;
mod lenders;
mod line_rate;
mod lone_agents;
mod long_rings;
mod many_versions;
mod model;
mod neighbours;
mod orders;
mod parts;
mod pasts;
mod rereads;
mod returns;
mod rifts;
mod seeds;
mod sites;
mod slow_links;
mod slow_readers;
mod stalls;
mod storage;
mod storage_views;
mod successions;
mod tails;
mod thrift;
mod trickles;
mod unanswered;

use chainload_sim::{Fault, Fleet, Model, Report, Scenario, Step, Time, Who, run};

const LOAD_ALL: Step = Step::Load(Who::All, 0);

/// 12.5 MB/s links, and a model that takes them 4 s.
fn racks(sizes: &[usize]) -> Scenario {
    let model = Model { bytes: 50_000_000, files: 10, chunk_bytes: 125_000 };
    Scenario::new(Fleet::larkspur(sizes.to_vec(), 1000.0), model)
}

fn load(host: usize) -> Step {
    Step::Load(Who::Host(host), 0)
}

fn for_good(who: Who, fault: Fault) -> Step {
    Step::Strike(who, fault, None)
}

fn for_seconds(seconds: f64, who: Who, fault: Fault) -> Step {
    Step::Strike(who, fault, Some(Time::from_secs_f64(seconds)))
}

/// Plays it under several orders of seniority and of messages.
#[track_caller]
fn play(scenario: Scenario) -> Vec<Report> {
    let play =
        |seed| run(&Scenario { seed, ..scenario.clone() }, false).map_err(|v| format!("seed {seed}: {v}"));
    let first = orders::round() * 6;
    (first..first + 6).map(play).collect::<Result<_, _>>().unwrap()
}

#[track_caller]
fn assert_copies_at_most(limit: f64, scenario: Scenario) {
    for report in play(scenario) {
        assert!(report.storage_copies <= limit, "{report}");
    }
}
