//! The bytes that one agent moves, for all versions: how many, how fast, and which must wait. Every source and
//! destination of chunks reports here, and the planners and the operator read it. A crash loses only measurements.

mod background;
mod counters;
mod departure;
mod link;

use std::sync::Arc;

pub use background::{Awaited, Background, Pacer};
use chainload_cache::Cache;
pub use counters::{Count, Counters, Supplier};
pub use departure::Departure;
pub use link::Link;

pub struct NodeTraffic {
    pub counters: Arc<Counters>,
    pub link: Link,
    pub background: Arc<Background>,
    pub departure: Departure,
}

impl NodeTraffic {
    /// `send_cap` is in bytes a second. `card` names the network interface that peers use.
    pub fn new(send_cap: Option<u64>, card: Option<String>, cache: Cache) -> Self {
        let counters = Arc::<Counters>::default();
        let background = Background::new(cache, counters.clone()).into();
        Self { counters, link: Link::new(send_cap, card), background, departure: Departure::default() }
    }
}
