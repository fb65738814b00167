//! Storage behind a link that others flood. The simulator's links lose no packets, so it cannot show this.

use std::sync::Arc;

use chainload_abilities::known_bug;
use chainload_chain::{Action, Addr, Budget, Config, Directory, Event, Inventory, Node, Outcome, Time, Want};
use chainload_model::{Digest, FileEntry, Manifest};

const CHUNK_BYTES: u32 = 32 << 10;
const CHUNKS: usize = 126;
/// Seconds for each read in turn, as seen on a real link with a full queue of 1 s. Lost packets make the difference,
/// and how many reads we have in flight makes none.
const READS: [u64; 6] = [1, 4, 2, 6, 3, 4];
/// A plain download got 400 kB/s there. We should get a third of that, after 10 s of grace.
const LIMIT: Time = Time::from_secs(10 + 3 * CHUNKS as u64 * CHUNK_BYTES as u64 / 400_000);

#[test]
fn a_load_gets_a_third_of_its_share_of_a_flooded_link() {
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

    let (mut now, mut landed, mut due, mut reads) =
        (Time::ZERO, 0, Vec::<(Time, _, _)>::new(), READS.into_iter().cycle());
    while landed < CHUNKS {
        now += Node::TICK;
        assert!(now < LIMIT * 20, "the load does not even end");
        node.handle(now, Event::Tick);
        for (_, source, chunk) in due.extract_if(.., |(at, ..)| *at <= now) {
            node.handle(now, Event::Fetched(source, chunk, Outcome::Landed));
            landed += 1;
        }
        while let Some(action) = node.poll_action() {
            if let Action::Fetch(source, chunk) = action {
                due.push((now + Time::from_secs(reads.next().unwrap()), source, chunk));
            }
        }
    }
    known_bug("P13", "is too slow", || assert!(now <= LIMIT, "{now:?} is too slow"));
}
