//! Who is in the fleet, as far as the registry can tell.
//!
//! Membership lapses within seconds, so that nobody plans around a dead agent. But a live agent's lapses too,
//! whenever it or etcd is in trouble. So an agent also stays on a roster, until it is found gone.

use crate::{Peer, Rollouts};

/// The registry at one moment.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// By domain, then by seniority.
    pub registered: Vec<Peer>,
    /// Registered within the last ten minutes, and never left: dead, paused or cut off.
    pub lapsed: Vec<Peer>,
    /// Stopped, lapsed for longer, or succeeded by an agent with the same name or address. Gone, unless they answer.
    pub former: Vec<Peer>,
    /// Those of `former` whose name another has taken within the ten minutes. That one may be a mere namesake.
    pub succeeded: Vec<Peer>,
    pub rollouts: Rollouts,
    /// Why agents cannot register.
    pub alarm: Option<String>,
    /// Why these lists are not whole.
    pub cut: Option<String>,
}

impl Roster {
    /// Two agents that have registered one address, which can lead to only one of them.
    pub fn shared_addresses(&self) -> Vec<(&Peer, &Peer)> {
        let mut peers: Vec<_> = self.registered.iter().collect();
        peers.sort_by_key(|peer| peer.addr);
        peers.windows(2).map(|pair| (pair[0], pair[1])).filter(|(a, b)| a.addr == b.addr).collect()
    }
}
