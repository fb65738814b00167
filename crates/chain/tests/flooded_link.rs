//! Storage behind a link that others flood. The simulator's links lose no packets, so it cannot show this.

use std::sync::Arc;

use chainload_chain::{
    Action, Addr, Budget, Config, Directory, Event, Inventory, Meter, Node, Outcome, Time, Want, Way,
};
use chainload_model::{Digest, FileEntry, Manifest};

const CHUNK_BYTES: u32 = 32 << 10;
const CHUNKS: usize = 126;
const PEAK: u64 = 4_000_000;
/// Seconds for each read in turn, as seen on a real link with a full queue of 1 s. Lost packets make the difference,
/// and how many reads we have in flight makes none.
const READS: [u64; 6] = [1, 4, 2, 6, 3, 4];
/// A plain download got 400 kB/s there. We should get a third of that, after 10 s of grace.
const LIMIT: Time = Time::from_secs(10 + 3 * CHUNKS as u64 * CHUNK_BYTES as u64 / 400_000);

/// `path` says when a read that begins now will end. Returns how long the load took, and the most reads in flight.
fn load(peak: u64, mut path: impl FnMut(Time) -> Time) -> (Time, usize) {
    let (me, budget) = (Addr::from(([10, 0, 0, 1], 1)), Budget { readers: 1, bytes_per_second: None });
    let mut node = Node::new(Config { me, stealing: true, budget, spent: Default::default() }, Time::ZERO);
    let files = vec![FileEntry { path: "weights".into(), size: CHUNKS as u64 * u64::from(CHUNK_BYTES) }];
    let manifest = Some(Arc::new(Manifest::new(CHUNK_BYTES, files, vec![Digest::of(b""); CHUNKS]).unwrap()));
    let directory = Directory { members: vec![me], seats: vec![me], ..Directory::default() };
    node.handle(Time::ZERO, Event::Directory(directory.into()));
    node.handle(
        Time::ZERO,
        Event::Inventory(Inventory { manifest, want: Want::Chunks, ..Default::default() }),
    );
    let mut meter = Meter::default();
    meter.peaks.link = peak;

    let (mut now, mut landed, mut most, mut due) = (Time::ZERO, 0, 0, Vec::<(Time, _, _)>::new());
    while landed < CHUNKS {
        now += Node::TICK;
        assert!(now < LIMIT * 20, "the load does not even end");
        for (_, source, chunk) in due.extract_if(.., |(at, ..)| *at <= now) {
            meter.end_fetch(CHUNK_BYTES, Way::Far, true, now);
            node.handle(now, Event::Fetched(source, chunk, Outcome::Landed));
            landed += 1;
        }
        meter.note_arrived(landed as u64 * u64::from(CHUNK_BYTES), now);
        node.handle(now, Event::Traffic(node.consult(&mut meter, Digest::of(b""), now)));
        node.handle(now, Event::Tick);
        while let Some(action) = node.poll_action() {
            if let Action::Fetch(source, chunk) = action {
                meter.begin_fetch(CHUNK_BYTES, Way::Far, now);
                due.push((path(now), source, chunk));
            }
        }
        most = most.max(due.len());
    }
    (now, most)
}

#[test]
fn a_load_gets_a_third_of_its_share_of_a_flooded_link() {
    let mut reads = READS.into_iter().cycle().map(Time::from_secs);
    let (took, _) = load(PEAK, |now| now + reads.next().unwrap());
    assert!(took <= LIMIT, "{took:?} is too slow");
}

#[test]
fn an_agent_that_has_never_seen_its_link_free_gets_as_much() {
    let mut reads = READS.into_iter().cycle().map(Time::from_secs);
    let (took, _) = load(0, |now| now + reads.next().unwrap());
    assert!(took <= LIMIT, "{took:?} is too slow");
}

/// It passes the test above by the luck of its first reads.
#[test]
fn such_an_agent_gets_as_much_in_whatever_order_the_delays_come() {
    let play = |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        load(0, |now| now + Time::from_secs(READS[rng.usize(..READS.len())])).0
    };
    let worst = (0..40).map(play).max().unwrap();
    chainload_abilities::known_bug("P13", "is too slow", || assert!(worst <= LIMIT, "{worst:?} is too slow"));
}

#[test]
fn a_flood_is_noticed_if_it_begins_in_the_middle_of_a_load() {
    let mut reads = [Node::TICK; 10].into_iter().chain(READS.into_iter().cycle().map(Time::from_secs));
    let (took, _) = load(PEAK, |now| now + reads.next().unwrap());
    assert!(took <= LIMIT * 3 / 2, "{took:?} is too slow");
}

#[test]
fn a_link_that_has_fallen_is_not_taken_for_a_flooded_one() {
    let mut free = Time::ZERO;
    let (_, most) = load(PEAK, |now| {
        free = free.max(now) + Time::from_secs(CHUNK_BYTES.into()) / 125_000;
        free
    });
    assert!(most <= 3, "{most} reads were in flight");
}
