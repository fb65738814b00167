//! Whether the agent can use the devices of `--rdma`, and may pin enough memory for them.

use chainload_client::doctor::Finding;
use rustix::{
    process::{Resource, getrlimit},
    thread::{CapabilitySet, capabilities},
};

use super::size;

const USUAL_CHUNK_BYTES: u32 = 4 << 20;

/// Blocks.
pub fn examine(devices: &[String]) -> Vec<Finding> {
    let of_device = |name: &String| match chainload_rdma::try_device(name) {
        Ok(address) => Finding::ok("RDMA", format!("{name} is up, at {address}")),
        Err(error) => Finding::fail(
            "RDMA",
            format!("{name} cannot be used: {error}"),
            "check `rdma link`, and that the agent may open /dev/infiniband; meanwhile it uses TCP",
        ),
    };
    let of_memory = (!devices.is_empty()).then(|| locked_memory(devices.len()));
    devices.iter().map(of_device).chain(of_memory).collect()
}

fn locked_memory(devices: usize) -> Finding {
    let is_exempt = capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::IPC_LOCK));
    let needed = chainload_rdma::pinned_bytes(devices, USUAL_CHUNK_BYTES);
    match getrlimit(Resource::Memlock).current.filter(|_| !is_exempt) {
        None => Finding::ok("locked memory", "no limit"),
        Some(limit) if limit >= needed => Finding::ok("locked memory", format!("up to {}", size(limit))),
        Some(limit) => Finding::fail(
            "locked memory",
            format!("up to {}, but RDMA may pin {} or more", size(limit), size(needed)),
            "set LimitMEMLOCK=infinity, or give the agent CAP_IPC_LOCK",
        ),
    }
}
