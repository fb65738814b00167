//! Who else is in the fleet, as the state machines are told it.

use std::sync::{Arc, OnceLock};

use chainload_chain::{Directory, Mates};
use chainload_registry::{Peer, Refresher, View};
use parking_lot::Mutex;
use tokio::sync::watch;

pub struct Membership {
    pub view: watch::Receiver<Option<View>>,
    pub refresher: OnceLock<Refresher>,
    pub mates: Mutex<Mates>,
    cross_domain: bool,
}

impl Membership {
    pub fn new(view: watch::Receiver<Option<View>>, cross_domain: bool) -> Self {
        Self { view, refresher: OnceLock::new(), mates: Mutex::default(), cross_domain }
    }

    pub fn directory_of(&self, view: &View) -> Arc<Directory> {
        let addrs = |peers: &[Peer]| peers.iter().map(|peer| peer.addr).collect();
        let (all, none) = (addrs(&view.seats), Vec::new());
        let (seats, unsought_seats) = if self.cross_domain { (all, none) } else { (none, all) };
        let site = view.members.first().map(Peer::site).unwrap_or_default();
        Arc::new(Directory {
            members: addrs(&view.members),
            seats,
            unsought_seats,
            site,
            is_guess: view.is_guess,
        })
    }

    /// Mates leave while no session runs, too.
    pub async fn watch_mates(self: Arc<Self>) {
        let mut view = self.view.clone();
        view.mark_changed();
        while view.changed().await.is_ok() {
            if let Some(view) = &*view.borrow_and_update() {
                self.mates.lock().handle_members(view.members.iter().map(|it| it.addr));
            }
        }
    }
}
