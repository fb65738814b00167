//! A cluster of real agent processes on one machine, without root: throttled links, storage that counts
//! what each node reads, and faults. The demo, the benchmark and the end-to-end tests all run on it.
//!
//! ```no_run
//! # use chainload_lab::*;
//! # fn main() -> anyhow::Result<()> {
//! let cluster = Cluster::start(Spec::new("target/release/chainload", &[4, 4]))?;
//! let model = cluster.publish("llama", Shape::of(8_000_000))?;
//! let _frozen = cluster.strike(Fault::Freeze, &[3])?;
//! cluster.load(0, &model)?.served()?;
//! assert_eq!(cluster.reads(&model).repeated_bytes(), 0);
//! # Ok(())
//! # }
//! ```

mod address;
pub mod bench;
pub mod chaos;
mod cluster;
mod etcd;
mod fault;
mod janitor;
mod load;
mod model;
mod network;
mod node;
mod schedule;
mod spec;
mod storage;

use std::time::{Duration, Instant};

pub use cluster::Cluster;
pub use fault::{Fault, Strike};
pub use load::{Load, Outcome};
pub use model::{Data, Model, Shape};
pub use node::Node;
pub use schedule::{Blow, Planned, Victims};
pub use spec::{Rates, Registry, Spec, Tiers};
pub use storage::{Read, Reads};

/// A node's place in its cluster, counting through the racks from 0.
pub type NodeId = usize;

/// How long to wait for what must happen. It only tells "never" from "slowly, on a busy machine".
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Polls until `condition` holds, and fails, naming `what`, when [`PATIENCE`] runs out.
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) -> anyhow::Result<()> {
    let start = Instant::now();
    while !condition() {
        anyhow::ensure!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}
