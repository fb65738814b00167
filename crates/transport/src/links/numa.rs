//! Keeping a stream's thread beside its card. The pages that it fills follow, since Linux places them where they are first touched.

use std::fs;

use chainload_wire::Card;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// For a thread that has just begun. It stays as it is if it may use none of that node's cores.
pub fn move_beside(card: &Card) {
    let (Some(node), Ok(allowed)) = (card.endpoint.numa_node, sched_getaffinity(None)) else { return };
    // The count is taken once, and must be the whole agent's.
    chainload_hop::threads::cores();
    let list = fs::read_to_string(format!("/sys/devices/system/node/node{node}/cpulist")).unwrap_or_default();
    let mut near = CpuSet::new();
    cores_in(&list)
        .filter(|&core| core < CpuSet::MAX_CPU && allowed.is_set(core))
        .for_each(|it| near.set(it));
    _ = sched_setaffinity(None, &near);
}

fn cores_in(list: &str) -> impl Iterator<Item = usize> {
    let range = |part: &str| {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    list.trim().split(',').filter_map(range).flatten()
}

#[test]
fn the_kernels_lists_of_cores_are_read() {
    assert_eq!(Vec::from_iter(cores_in("0-2,7,96-97\n")), [0, 1, 2, 7, 96, 97]);
    assert_eq!(cores_in("\n").count(), 0);
}
