//! Thousands of followers, all of one member's making. A planner's steps cannot be interrupted, so none may cost
//! as much as all the pairs among them.

use chainload_chain::{
    Action, Addr, Budget, Config, Directory, Event, FollowerState, Level, Message, Node, Report, Time, Want,
};
use chainload_model::ChunkSet;
use rustix::time::{ClockId, clock_gettime};

/// As many as one address may have.
const FOLLOWERS: usize = 8000;

#[derive(Default)]
struct Follower {
    state: FollowerState,
    report: Report,
    /// It then answers each summons, and does not join.
    hangs_up: bool,
}

/// The most that any step took.
#[derive(Debug, Default)]
struct Cost {
    cpu: Time,
    /// Addresses in the messages that it made.
    listed: usize,
}

fn addr(number: usize) -> Addr {
    (std::net::Ipv4Addr::from_bits(0x0a00_0001 + number as u32), 1).into()
}

fn cpu() -> Time {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn crowd(level: Level, count: usize, ticks: u32, follower: &impl Fn(usize) -> Follower) -> Cost {
    let budget = Budget { readers: 16, bytes_per_second: None };
    let config = Config { me: addr(0), stealing: true, budget, spent: ChunkSet::default() };
    let (mut node, mut cost, mut summoned) = (Node::new(config, Time::ZERO), Cost::default(), Vec::new());
    let directory = Directory { members: vec![addr(0)], seats: vec![addr(0)], ..Directory::default() };
    let (mut events, beat) =
        (vec![Event::Directory(directory.into())], Message::Heartbeat { every_ms: u16::MAX });
    for number in 1..=count {
        let (it, conn, (have, permit, spent)) =
            (follower(number), node.accept(Time::ZERO), Default::default());
        let join =
            Message::Join { level, follower: addr(number), state: it.state.into(), have, permit, spent };
        events.extend(
            [beat.clone(), join, Message::Report(it.report.into())].map(|it| Event::Message(conn, it)),
        );
        events.extend(it.hangs_up.then_some(Event::Closed(conn)));
    }
    for tick in 0..ticks {
        let now = Node::TICK * tick;
        if tick % 20 == 0 {
            events.extend(summoned.iter().map(|&conn| Event::Message(conn, beat.clone())));
        }
        events.drain(..).for_each(|event| node.handle(now, event));
        let (began, mut listed) = (cpu(), 0);
        node.handle(now, Event::Tick);
        while let Some(action) = node.poll_action() {
            match action {
                Action::Send(conn, Message::Summon { .. }) => {
                    summoned.push(conn);
                    events.push(Event::Message(conn, beat.clone()));
                }
                Action::Send(_, message) => listed += message.listed(),
                _ => {}
            }
        }
        cost = Cost { cpu: cost.cpu.max(cpu() - began), listed: cost.listed.max(listed) };
    }
    cost
}

#[track_caller]
fn assert_cheap(count: usize, ticks: u32, follower: impl Fn(usize) -> Follower) {
    for level in [Level::Domain, Level::Fleet] {
        let cost = crowd(level, count, ticks, &follower);
        assert!(cost.listed < 100 * count, "{level:?}: {cost:?}");
        assert!(cost.cpu < Time::from_secs(1), "a step takes seconds at {level:?}: {cost:?}");
    }
}

fn loader() -> Follower {
    let (want, since, chunk_count) = (Want::Chunks, Some(1), Some(100));
    Follower {
        state: FollowerState { want, loaders: 1, since, chunk_count, ..Default::default() },
        ..Default::default()
    }
}

#[test]
fn seekers_of_a_manifest_are_paired_with_its_holders_quickly() {
    assert_cheap(FOLLOWERS / 2, 3, |number| {
        let state = match number % 2 {
            0 => FollowerState { want: Want::Manifest, ..FollowerState::default() },
            _ => FollowerState { manifest_at: Some(addr(number)), ..FollowerState::default() },
        };
        Follower { state, ..Follower::default() }
    });
}

#[test]
fn not_all_who_have_fallen_are_named_in_every_plan() {
    assert_cheap(FOLLOWERS / 2, 3, |_| {
        let mut it = loader();
        it.report.stats.get_or_insert_default().has_fallen = true;
        it
    });
}

#[test]
fn loaders_that_all_crawl_and_cannot_read_storage_are_judged_quickly() {
    assert_cheap(FOLLOWERS, 3, |number| {
        let mut it = loader();
        let stats = it.report.stats.get_or_insert_default();
        let crawl = postcard::to_stdvec(&(addr(number), false, 9u8, Some(0u64), Some(0u64), 0u64)).unwrap();
        (stats.is_trickling, stats.crawl) = (true, postcard::from_bytes(&crawl).ok());
        it.state.storage_failures = 1;
        it
    });
}

#[test]
fn followers_that_are_heard_and_keep_away_are_forgotten_quickly() {
    assert_cheap(FOLLOWERS / 2, 340, |number| Follower { hangs_up: number > 1, ..loader() });
}
