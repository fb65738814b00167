//! A planner that answers every knock, and hangs up on every `Join`. One does so when our allowance there is used up.

use std::sync::Arc;

use chainload_chain::{
    Action, Addr, Budget, Config, Directory, Event, Inventory, Level, Message, Node, Source, Time, Want,
};

#[test]
fn a_planner_that_always_hangs_up_is_soon_passed_over() {
    let [senior, me] = [1, 2].map(|host| Addr::from(([10, 0, 0, host], 1)));
    let budget = Budget { readers: 1, bytes_per_second: None };
    let mut node = Node::new(Config { me, stealing: true, budget, spent: Default::default() }, Time::ZERO);
    let directory = Arc::new(Directory { members: vec![me], seats: vec![senior, me], site: Vec::new() });
    let inventory = Inventory { want: Want::Manifest, ..Inventory::default() };
    let mut events = vec![Event::Directory(directory), Event::Inventory(inventory)];
    // The manifest is read unbidden after 5 s, so this much sooner shows that a planner has sent for it.
    for tick in 1..80 {
        events.push(Event::Tick);
        events.drain(..).for_each(|event| node.handle(Node::TICK * tick, event));
        while let Some(action) = node.poll_action() {
            match action {
                Action::Send(conn, Message::Knock(Level::Fleet)) => {
                    events.push(Event::Message(conn, Message::Present(Default::default())));
                }
                Action::Send(conn, Message::Join { .. }) => events.push(Event::Closed(conn)),
                Action::FetchManifest(Source::Storage) => return,
                _ => {}
            }
        }
    }
    panic!("it still follows {:?}", node.status().fleet_planner);
}
