//! A planner that answers and is of no use, as a faulty one would be, cannot keep a load from its storage.

use std::sync::Arc;

use chainload_chain::{
    Action, Addr, Budget, Config, Directory, Event, Inventory, Message, Node, Source, Time, Want,
};
use chainload_model::{ChunkSet, Digest, FileEntry, Manifest};

/// `Message::Present(Standing::Ready)`, which a node says in answer to a knock.
fn present(config: Config) -> Message {
    let mut node = Node::new(config, Time::ZERO);
    let conn = node.accept(Time::ZERO);
    node.handle(Time::ZERO, Event::Message(conn, Message::Knock(Default::default())));
    let Some(Action::Send(_, present)) = node.poll_action() else { panic!("no answer") };
    present
}

#[test]
fn a_load_whose_planner_names_no_source_reads_storage() {
    let [planner, me] = [1, 2].map(|host| Addr::from(([10, 0, 0, host], 1)));
    let budget = Budget { readers: 1, bytes_per_second: None };
    let config = Config { me, stealing: true, budget, spent: ChunkSet::default() };
    let (present, mut node) = (present(config.clone()), Node::new(config, Time::ZERO));
    let files = vec![FileEntry { path: "weights".into(), size: 1024 }];
    let manifest = Some(Arc::new(Manifest::new(1024, files, vec![Digest::of(b"")]).unwrap()));
    let directory = Directory { members: vec![planner, me], ..Directory::default() };
    node.handle(Time::ZERO, Event::Directory(directory.into()));
    node.handle(
        Time::ZERO,
        Event::Inventory(Inventory { manifest, want: Want::Chunks, ..Default::default() }),
    );

    for now in (0..60 * 20).map(|ticks| Node::TICK * ticks) {
        node.handle(now, Event::Tick);
        while let Some(action) = node.poll_action() {
            match action {
                Action::Send(conn, Message::Ping) => node.handle(now, Event::Message(conn, Message::Pong)),
                Action::Send(conn, _) => node.handle(now, Event::Message(conn, present.clone())),
                Action::Fetch(Source::Storage, 0) => return,
                _ => {}
            }
        }
        assert_eq!(node.status().domain_planner, Some(planner));
    }
    panic!("it has read nothing in a minute");
}
