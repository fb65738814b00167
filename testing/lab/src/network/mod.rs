//! The cluster's network, in user space: which links lie between two ends, and who cannot hear whom.

mod link;
pub mod proxy;

use std::sync::{Arc, atomic::AtomicBool};

pub use link::{Flow, Link};
use tokio::sync::watch;

use crate::{NodeId, Spec};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Node(NodeId),
    Storage,
    Etcd,
}

/// Says whether bytes from one end to another are held back.
pub type Barrier = Arc<dyn Fn(End, End) -> bool + Send + Sync>;

pub struct Network {
    pub ports: Vec<Port>,
    pub uplinks: Vec<Duplex>,
    storage: Arc<Link>,
    max_piece_bytes: usize,
    barriers: watch::Sender<Vec<Barrier>>,
}

/// Where one node plugs in.
pub struct Port {
    pub rack: usize,
    pub link: Duplex,
    pub from_storage: Arc<Link>,
    /// Bulk bytes that it sends are damaged on the way.
    pub corrupts: AtomicBool,
    /// Or they never arrive, nor does anything behind them on that connection.
    pub loses_bulk: AtomicBool,
}

pub struct Duplex {
    pub inward: Arc<Link>,
    pub outward: Arc<Link>,
}

impl Network {
    pub fn new(spec: &Spec) -> Self {
        let rates = spec.rates;
        let racks = spec.racks.iter().enumerate().flat_map(|(rack, &nodes)| std::iter::repeat_n(rack, nodes));
        let port = |rack| Port {
            rack,
            link: Duplex::new(rates.node),
            from_storage: Link::new(rates.storage_per_node),
            corrupts: AtomicBool::new(false),
            loses_bulk: AtomicBool::new(false),
        };
        Self {
            ports: racks.map(port).collect(),
            uplinks: spec.racks.iter().map(|_| Duplex::new(rates.uplink)).collect(),
            storage: Link::new(rates.storage),
            // 2 ms of a node's link: short queues, yet few enough wake-ups for a small machine.
            max_piece_bytes: (rates.node.unwrap_or(u64::MAX) / 500).clamp(4 << 10, 256 << 10) as usize,
            barriers: watch::Sender::default(),
        }
    }

    pub fn flow(&self, from: End, to: End) -> Flow {
        let rack_of = |end| if let End::Node(node) = end { Some(self.ports[node].rack) } else { None };
        let leaves_rack = rack_of(from) != rack_of(to);
        let mut links = Vec::new();
        if let End::Node(node) = from {
            let port = &self.ports[node];
            links.push(&port.link.outward);
            links.extend(leaves_rack.then_some(&self.uplinks[port.rack].outward));
        }
        if let End::Node(node) = to {
            let port = &self.ports[node];
            links.push(&port.link.inward);
            links.extend(leaves_rack.then_some(&self.uplinks[port.rack].inward));
            if from == End::Storage {
                links.extend([&self.storage, &port.from_storage]);
            }
        }
        Flow::new(links.into_iter().cloned().collect(), self.max_piece_bytes)
    }

    /// Waits while a barrier stands in the way. As with TCP, a partition delays bytes and loses none.
    pub async fn passable(&self, from: End, to: End) {
        let is_open = |barriers: &Vec<Barrier>| !barriers.iter().any(|blocks| blocks(from, to));
        if !is_open(&self.barriers.borrow()) {
            let _ = self.barriers.subscribe().wait_for(is_open).await;
        }
    }

    pub fn raise(&self, barrier: Barrier) {
        self.barriers.send_modify(|barriers| barriers.push(barrier));
    }

    pub fn lower(&self, barrier: &Barrier) {
        self.barriers.send_modify(|barriers| barriers.retain(|other| !Arc::ptr_eq(other, barrier)));
    }
}

impl Duplex {
    fn new(rate: Option<u64>) -> Self {
        Self { inward: Link::new(rate), outward: Link::new(rate) }
    }
}
