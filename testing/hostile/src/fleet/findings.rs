//! What fuzzing has found here, as typed messages. Saved bytes would mean something else whenever `Message` changed.

use chainload_chain::Report;
use chainload_model::ChunkSet;

use super::*;

/// From before the first grant until the load is nearly over.
const TICKS_TRIED: std::ops::Range<u8> = 0..30;
const ABSENT_CHUNKS: u32 = 2_000_000;

/// A loader that does not exist joins node 0, which plans for its domain and for the fleet.
fn join(tick: u8, level: Level, follower: usize, state: FollowerState, permit: ChunkSet) -> Forgery {
    let state = Box::new(FollowerState { want: Want::Chunks, since: Some(0), loaders: 1, ..state });
    let (follower, (have, spent)) = (addr(follower), Default::default());
    let message = Some(Message::Join { level, follower, state, have, permit, spent });
    Forgery { tick, node: 0, line: None, message }
}

/// The test does not know which of a node's connections is which.
fn ticks_and_lines() -> impl Iterator<Item = (u8, Option<u8>)> {
    TICKS_TRIED.flat_map(|tick| (0..12).map(move |line| (tick, Some(line))))
}

fn commands(fleet: &Fleet) -> impl Iterator<Item = &Command> {
    fleet.heard.iter().filter_map(|heard| match &heard.message {
        Some(Message::Command(command)) => Some(command),
        _ => None,
    })
}

#[track_caller]
fn assert_grants_only_what_exists(fleet: &Fleet) {
    let all = ChunkSet::all(fleet.manifest.chunk_count());
    for command in commands(fleet) {
        assert!(
            !matches!(command, Command::Grant(chunks) if !chunks.without(&all).is_empty()),
            "{command:?}"
        );
    }
}

#[test]
fn a_planner_does_not_pass_on_a_grant_of_absent_chunks() {
    for (tick, line) in ticks_and_lines() {
        let message = Some(Message::Command(Command::Grant(ChunkSet::all(ABSENT_CHUNKS))));
        assert_grants_only_what_exists(&Fleet::run(CALM, &[Forgery { tick, node: 3, line, message }]));
    }
}

/// In parts, since the whole takes minutes on a busy machine.
mod a_planner_does_not_grant_absent_chunks_that_a_follower_claimed_to_be_reading {
    #[test]
    fn first_third() {
        super::claim_absent_chunks(0);
    }

    #[test]
    fn second_third() {
        super::claim_absent_chunks(1);
    }

    #[test]
    fn last_third() {
        super::claim_absent_chunks(2);
    }
}

fn claim_absent_chunks(third: usize) {
    for (tick, line) in ticks_and_lines().skip(third).step_by(3) {
        let mut report = Box::<Report>::default();
        report.returned = ChunkSet::all(ABSENT_CHUNKS);
        let giving_back = Forgery { tick, node: 0, line, message: Some(Message::Report(report)) };
        let claim = join(tick, Level::Domain, NODES, FollowerState::default(), ChunkSet::all(ABSENT_CHUNKS));
        assert_grants_only_what_exists(&Fleet::run(CALM, &[claim, giving_back]));
    }
}

/// A quarantined domain's answer once counted as a loss, which began the next census.
#[test]
fn a_fleet_planner_that_quarantines_a_domain_ends_its_census() {
    let censuses = |tick, accused| {
        let state = FollowerState { accused: vec![addr(accused)], ..FollowerState::default() };
        let accusers =
            [NODES, NODES + 1].map(|it| join(tick, Level::Fleet, it, state.clone(), ChunkSet::default()));
        commands(&Fleet::run(CALM, &accusers)).filter(|command| matches!(command, Command::Census(_))).count()
    };
    let most = TICKS_TRIED.flat_map(|tick| [0, 3].map(|accused| censuses(tick, accused))).max();
    // One for each tick would be endless too.
    assert!(matches!(most, Some(1..30)), "{most:?} censuses");
}

#[test]
fn a_wrong_count_of_chunks_neither_spins_a_planner_nor_stalls_its_load() {
    let is_join = |forgery: &Forgery| matches!(forgery.message, Some(Message::Join { .. }));
    assert!(CALM.exaggerations().any(|it| is_join(&it)));
    for forgery in CALM.exaggerations().filter(is_join) {
        let what = format!("{:?} at tick {}", forgery.message, forgery.tick);
        assert!(Fleet::run(CALM, &[forgery]).is_loaded(), "{what}");
    }
}
