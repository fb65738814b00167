//! Real agent processes, on the lab's cluster. Set `LAB_LOG_DIR` to keep their logs.

mod access;
mod agent;
mod appearance;
mod backends;
mod bad_input;
mod caps;
mod catalog;
mod cli;
mod coding;
mod companions;
mod dashboard;
mod disk_copies;
mod doctor;
mod early;
mod fleet;
mod gc;
mod greedy_peer;
mod hanging_disk;
mod history;
mod hop;
mod local;
mod middleman;
mod monitoring;
mod node_faults;
mod packs;
mod pasts;
mod pressure;
mod prometheus;
mod protocol;
mod rdma;
mod registry;
mod relay;
mod rollouts;
mod rotation;
mod run;
mod shared_faults;
mod storage_trouble;
mod storage_views;
mod supervisor;
mod tiers;

use anyhow::Result;
use chainload_lab::{Cluster, Load, Model, NodeId, Rates, Spec, wait_until};

const BINARY: &str = env!("CARGO_BIN_EXE_chainload");
const MODEL_BYTES: u64 = 8_000_000;

/// Agents that are root mount gates, which must not be seen outside a test. This runs before there is a second thread.
#[used]
#[expect(unsafe_code, reason = "the test harness has no hook that runs before its threads")]
#[unsafe(link_section = ".init_array")]
static ISOLATE_MOUNTS: extern "C" fn() = {
    extern "C" fn isolate() {
        use rustix::{mount::MountPropagationFlags as Flags, thread::UnshareFlags};
        // SAFETY: this unshares no descriptors.
        if unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.is_ok() {
            rustix::mount::mount_change("/", Flags::PRIVATE | Flags::REC)
                .expect("mounts can be made private");
        }
    }
    isolate
};

/// Links on which [`MODEL_BYTES`] take two seconds: time enough to strike mid-load. No one node can
/// read storage fast enough for the rest.
fn spec(racks: &[usize]) -> Spec {
    let rates = Rates { node: Some(4_000_000), storage_per_node: Some(1_500_000), ..Rates::default() };
    Spec { rates, ..Spec::new(BINARY, racks) }
}

/// Waits for each load, and compares every byte.
fn all_served<'a>(loads: impl IntoIterator<Item = &'a Load<'a>>) -> Result<()> {
    loads.into_iter().try_for_each(|load| load.served().map(drop))
}

/// Waits until a node has taken in a quarter of the model.
fn under_way(cluster: &Cluster, node: NodeId, model: &Model) -> Result<()> {
    wait_until("the load is under way", || cluster.received_bytes(node) > model.bytes / 4)
}

/// Storage's own count says that each byte was read exactly once.
#[track_caller]
fn assert_read_once(cluster: &Cluster, model: &Model) {
    let reads = cluster.reads(model);
    assert_eq!((reads.bytes(), reads.repeated_bytes()), (model.bytes, 0), "bytes read, and read again");
}

/// A fault may lose the chunks in flight, but each group of nodes that can reach each other stays
/// nearer one copy than two.
#[track_caller]
fn assert_no_stampede(cluster: &Cluster, model: &Model, groups: u32) {
    let copies = cluster.reads(model).bytes() as f64 / model.bytes as f64;
    assert!(copies < f64::from(groups) + 0.5, "{groups} group(s) read {copies:.2} copies from storage");
}
