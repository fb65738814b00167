//! Fleet planners that hang up.

use std::sync::Arc;

use chainload_chain::{
    Action, Addr, Budget, Command, Config, Directory, Event, Inventory, Level, Message, Node, Outcome,
    Request, Roll, Source, Time, Want,
};
use chainload_model::{Digest, FileEntry, Manifest};

/// It answers every knock, and hangs up on every `Join`. One does so when our allowance there is used up.
#[test]
fn a_planner_that_always_hangs_up_is_soon_passed_over() {
    let [senior, me] = [1, 2].map(|host| Addr::from(([10, 0, 0, host], 1)));
    let budget = Budget { readers: 1, bytes_per_second: None };
    let mut node = Node::new(Config { me, stealing: true, budget, spent: Default::default() }, Time::ZERO);
    let directory =
        Arc::new(Directory { members: vec![me], seats: vec![senior, me], ..Directory::default() });
    let inventory = Inventory { want: Want::Manifest, ..Inventory::default() };
    let mut events = vec![Event::Directory(directory.clone()), Event::Inventory(inventory)];
    let mut hang_ups = 0;
    // The manifest is read unbidden after 5 s, so this much sooner shows that a planner has sent for it.
    for tick in 1..80 {
        events.push(Event::Tick);
        events.drain(..).for_each(|event| node.handle(Node::TICK * tick, event));
        while let Some(action) = node.poll_action() {
            match action {
                Action::Send(conn, Message::Knock(Level::Fleet)) => {
                    events.push(Event::Message(conn, Message::Present(Default::default())));
                }
                Action::Send(conn, Message::Join { .. }) => {
                    hang_ups += 1;
                    events.push(Event::Closed(conn));
                }
                Action::Request(Request::Roll(ticket)) => {
                    events.push(Event::Roll(Roll::of_all(ticket, &directory)))
                }
                Action::FetchManifest(Source::Storage) => return assert!(hang_ups > 1, "it never joined"),
                _ => {}
            }
        }
    }
    panic!("it still follows {:?}", node.status().fleet_planner);
}

/// The node then plans for itself at both levels, and its domain planner must not think that it owes all that.
#[test]
fn a_planner_that_takes_back_billions_of_chunks_and_hangs_up_leaves_no_loop_behind() {
    let [stranger, me] = [1, 2].map(|host| Addr::from(([10, 0, 0, host], 1)));
    let budget = Budget { readers: 1, bytes_per_second: None };
    for strikes_at in 10..30 {
        let mut was_revoked = false;
        let mut node =
            Node::new(Config { me, stealing: true, budget, spent: Default::default() }, Time::ZERO);
        let files = vec![FileEntry { path: "weights".into(), size: 1000 }];
        let manifest = Some(Arc::new(Manifest::new(1, files, vec![Digest::of(b""); 1000]).unwrap()));
        let directory = Arc::new(Directory { members: vec![me], seats: vec![me], ..Directory::default() });
        let inventory = Inventory { manifest, want: Want::Chunks, ..Inventory::default() };
        let mut events = vec![Event::Directory(directory), Event::Inventory(inventory)];
        for tick in 1..40 {
            let now = Node::TICK * tick;
            if tick == strikes_at {
                let summons = Message::Summon { level: Level::Fleet, planner: stranger, is_senior: true };
                let conn = node.accept(now);
                events.extend(
                    [summons, Message::Present(Default::default())].map(|it| Event::Message(conn, it)),
                );
            }
            events.push(Event::Tick);
            events.drain(..).for_each(|event| node.handle(now, event));
            while let Some(action) = node.poll_action() {
                match action {
                    Action::Send(conn, Message::Join { .. }) => {
                        was_revoked = true;
                        let revoke = Message::Command(Command::Revoke(u32::MAX));
                        events.extend([Event::Message(conn, revoke), Event::Closed(conn)]);
                    }
                    Action::Fetch(source, chunk) => {
                        events.push(Event::Fetched(source, chunk, Outcome::Landed))
                    }
                    _ => {}
                }
            }
            assert!(!node.is_spinning(), "at tick {tick}, after a revocation at {strikes_at}");
        }
        assert!(was_revoked, "it ignored the summons at {strikes_at}");
    }
}
