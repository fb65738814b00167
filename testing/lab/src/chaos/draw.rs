//! Draws a round's clients and faults from the seed.

use std::time::Duration;

use fastrand::Rng;

use crate::{Fault, NodeId, Planned, Registry, Spec, Victims};

/// Clients ask for the newest version, or one of this many before it.
const OLD_VERSIONS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Client {
    pub node: NodeId,
    /// Counted by the round that published it.
    pub version: usize,
    pub at: Duration,
    pub gives_up_after: Option<Duration>,
    pub holds_for: Duration,
}

/// `span` is about as long as a load takes, so that clients and faults overlap.
pub fn clients(random: &mut Rng, nodes: usize, round: usize, span: Duration) -> Vec<Client> {
    let mut clients = Vec::new();
    for node in 0..nodes {
        let old = |_| random.usize(round.saturating_sub(OLD_VERSIONS)..=round);
        let versions: Vec<_> = (0..2).map(old).chain([round]).collect();
        for version in versions {
            clients.push(Client {
                node,
                version,
                at: span.mul_f64(random.f64()),
                gives_up_after: (random.u8(..5) == 0).then(|| span.mul_f64(random.f64())),
                holds_for: span.mul_f64(random.f64()),
            });
        }
    }
    clients
}

/// Up to four faults. No node is struck twice, and nor is storage or etcd.
pub fn faults(random: &mut Rng, spec: &Spec, span: Duration) -> Vec<Planned> {
    let is_etcd = |fault| matches!(fault, Fault::NoEtcd | Fault::EtcdEmptied);
    // With a rotten source an error is the right answer, and promise 4 would say nothing.
    let mut kinds: Vec<_> = Fault::KINDS.iter().map(|&(_, fault)| fault).collect();
    kinds.retain(|&fault| fault != Fault::BadSource && (spec.registry == Registry::Etcd || !is_etcd(fault)));
    let mut spared: Vec<_> = (0..spec.node_count()).collect();
    random.shuffle(&mut spared);

    let mut faults = Vec::new();
    for _ in 0..random.usize(2..=4) {
        let fault = kinds[random.usize(..kinds.len())];
        let victims = if fault.is_shared() {
            kinds.retain(|&other| !other.is_shared() || is_etcd(other) != is_etcd(fault));
            Victims::All
        } else if spared.is_empty() {
            continue;
        } else {
            Victims::Nodes(spared.split_off(spared.len().saturating_sub(random.usize(1..=2))))
        };
        // Loads must end while the lasting faults are in force, so those may not stop or slow them all.
        let must_end = matches!(fault, Fault::NoStorage | Fault::StorageErrors | Fault::SlowUplink(_));
        let lasts = (must_end || random.bool()).then(|| span.mul_f64(3.0 * random.f64()));
        faults.push(Planned { fault, victims, at: span.mul_f64(1.5 * random.f64()), lasts });
    }
    faults
}
