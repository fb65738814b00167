//! A planner that ties up a load's own reads of storage, which are its last resort.

use std::sync::Arc;

use chainload_abilities::known_bug;
use chainload_chain::{
    Action, Addr, Budget, Command, Config, Directory, Event, Inventory, Message, Node, Outcome, Source, Time,
    Want,
};
use chainload_model::{ChunkSet, Digest, FileEntry, Manifest};

const CHUNKS: u32 = 100;
const CHUNK_BYTES: u32 = 64 << 20;
/// The backstop waits this long at most, and then every read takes a tick.
const LIMIT: Time = Time::from_secs(330 + 10);

/// Storage delivers at once, and lenders never do.
struct Loader {
    node: Node,
    now: Time,
    landed: u32,
}

fn addr(host: u8) -> Addr {
    ([10, 0, 0, host], 1).into()
}

fn plan(lenders: Vec<Addr>) -> Command {
    let Command::Plan(mut plan) = Command::Plan(Default::default()) else { unreachable!() };
    (plan.permit.heads, plan.permit.lenders) = (1, lenders);
    Command::Plan(plan)
}

fn grant(chunks: std::ops::Range<u32>) -> Command {
    Command::Grant(chunks.collect())
}

/// The planner answers everything, and gives the commands for each whole second since it was joined.
fn load(own_cap: Option<u64>, limit: Time, commands: impl Fn(u32) -> Vec<Command>) -> Loader {
    let budget = Budget { readers: 1, bytes_per_second: own_cap };
    let config = Config { me: addr(2), stealing: true, budget, spent: ChunkSet::default() };
    let mut it = Loader { node: Node::new(config, Time::ZERO), now: Time::ZERO, landed: 0 };
    let files = vec![FileEntry { path: "weights".into(), size: u64::from(CHUNKS) * u64::from(CHUNK_BYTES) }];
    let manifest = Manifest::new(CHUNK_BYTES, files, vec![Digest::of(b""); CHUNKS as usize]).unwrap();
    let directory = Directory { members: vec![addr(1), addr(2)], ..Directory::default() };
    let inventory =
        Inventory { manifest: Some(Arc::new(manifest)), want: Want::Chunks, ..Default::default() };
    let mut events = vec![Event::Directory(directory.into()), Event::Inventory(inventory)];
    let (mut joined, mut seconds, mut borrowed) = (None, 0, Vec::new());
    while it.landed < CHUNKS && it.now < limit {
        it.now += Node::TICK;
        if let Some((conn, _)) = joined.filter(|&(_, at)| at + Time::from_secs(seconds.into()) <= it.now) {
            events.extend(commands(seconds).into_iter().map(|it| Event::Message(conn, Message::Command(it))));
            seconds += 1;
        }
        events.push(Event::Tick);
        events.drain(..).for_each(|event| it.node.handle(it.now, event));
        while let Some(action) = it.node.poll_action() {
            match action {
                Action::Send(conn, Message::Join { .. }) => joined = Some((conn, it.now)),
                Action::Send(conn, Message::Ping) => events.push(Event::Message(conn, Message::Pong)),
                Action::Send(conn, _) => {
                    events.push(Event::Message(conn, Message::Present(Default::default())))
                }
                Action::Fetch(Source::Storage, chunk) => {
                    it.landed += 1;
                    events.push(Event::Fetched(Source::Storage, chunk, Outcome::Landed));
                }
                Action::Read(run) => {
                    it.landed += run.len() as u32;
                    events.extend(run.map(|chunk| Event::Fetched(Source::Storage, chunk, Outcome::Landed)));
                }
                Action::Fetch(lender, chunk) => borrowed.push((lender, chunk)),
                Action::Abort(source) => {
                    let aborted = borrowed.extract_if(.., |(lender, _)| *lender == source);
                    events.extend(aborted.map(|(_, chunk)| Event::Fetched(source, chunk, Outcome::Failed)));
                }
                _ => {}
            }
        }
    }
    assert_eq!(it.node.status().domain_planner, Some(addr(1)));
    it
}

/// As under a cap of a byte a second.
fn only_wait(second: u32) -> Vec<Command> {
    if second == 0 { vec![plan(Vec::new())] } else { vec![Command::Wait] }
}

#[test]
fn a_planners_cap_is_not_owed_under_the_next_plan() {
    let commands = |second| if second == 5 { vec![grant(0..CHUNKS)] } else { only_wait(second) };
    assert_eq!(load(None, Time::from_secs(4), commands).landed, 0);
    assert_eq!(load(None, Time::from_secs(15), commands).landed, CHUNKS);
}

#[test]
fn a_starved_load_keeps_to_its_own_cap_and_not_to_its_planners() {
    let uncapped = load(None, LIMIT, only_wait);
    assert_eq!(uncapped.landed, CHUNKS);
    let capped = load(Some(CHUNK_BYTES.into()), LIMIT * 2, only_wait);
    assert_eq!(capped.landed, CHUNKS);
    assert!(capped.now > uncapped.now + Time::from_secs(90), "{:?}, {:?}", capped.now, uncapped.now);
}

#[test]
fn lenders_that_never_end_their_reads_do_not_keep_a_load_from_storage() {
    let commands = |second| match second {
        0 => vec![plan((10..20).map(addr).collect()), grant(0..CHUNKS)],
        _ => Vec::new(),
    };
    assert_eq!(load(None, LIMIT, commands).landed, CHUNKS);
}

#[test]
fn a_planner_that_grants_a_chunk_now_and_then_does_not_set_the_pace() {
    let commands = |second: u32| match second % 20 {
        0 => vec![plan(Vec::new()), grant(second / 20..second / 20 + 1)],
        _ => Vec::new(),
    };
    known_bug("P3b", "it is fed drop by drop", || {
        assert_eq!(load(None, LIMIT, commands).landed, CHUNKS, "it is fed drop by drop");
    });
}
