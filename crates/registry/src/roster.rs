//! Who is in the fleet, as far as the registry can tell.
//!
//! Membership lapses within seconds, so that nobody plans around a dead agent. But a live agent's lapses too,
//! whenever it or etcd is in trouble. So an agent also stays on a roster, until an operator forgets it.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use crate::{Peer, Rollouts};

/// For this long, an agent that has fallen silent fails listings too. It outlasts a reboot, or a switch's.
pub(crate) const LATELY: Duration = Duration::from_secs(600);

pub type Labels = BTreeMap<String, String>;

/// The registry at one moment.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// By domain, then by seniority.
    pub registered: Vec<Peer>,
    /// The others on the roster.
    pub absent: Vec<(Peer, Trace)>,
    /// Those, registered or not, that have run beside another of their name. Neither of the two is the other's successor.
    pub namesakes: HashSet<Peer>,
    /// Agents of one name are one node only if these are the same. Some may be unknown.
    pub homes: HashMap<Peer, String>,
    /// As each last registered them. Nobody else can vouch for an agent's labels, so some may be unknown.
    pub labels: HashMap<Peer, Labels>,
    pub rollouts: Rollouts,
    /// Why agents cannot register.
    pub alarm: Option<String>,
    /// Why these lists are not whole.
    pub cut: Option<String>,
}

/// What the registry knows of an agent that is not registered. The first two were, within the last ten minutes.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Trace {
    /// Dead, paused or cut off.
    Lapsed,
    /// Its process is known to have ended.
    Stopped,
    /// For longer than that.
    Away,
    /// It counts only while it answers.
    Forgotten,
}

impl Roster {
    /// Two agents that have registered one address, which can lead to only one of them.
    pub fn shared_addresses(&self) -> Vec<(&Peer, &Peer)> {
        let mut peers: Vec<_> = self.registered.iter().collect();
        peers.sort_by_key(|peer| peer.addr);
        peers.windows(2).map(|pair| (pair[0], pair[1])).filter(|(a, b)| a.addr == b.addr).collect()
    }
}
