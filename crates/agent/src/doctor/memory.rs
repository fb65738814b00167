//! The memory tiers are charged to the agent's cgroup. A load beyond its limit would get the agent killed, and one beyond
//! its reservation would take memory that a scheduler has promised to servers. So the caps are lowered to fit, and such
//! a load is refused or queued like any other.

use chainload_cache::{Buffers, Cache, OpenError, Parts, TierConfig};
use chainload_client::doctor::Finding;

use super::{
    probe::{Machine, own_limits},
    size,
};
use crate::Config;

/// Beside the tiers: buffers, page tables and the disk's write-back. Small tiers need only a quarter of their size.
const OWN_BYTES: u64 = 2 << 30;

/// Bytes, and the words that go before them.
type Bound = (u64, &'static str);

pub fn open_cache_that_fits(config: &Config) -> Result<Cache, OpenError> {
    let (mut tiers, mut parts) = (config.tiers.clone(), Parts::default());
    if let Some(bound @ (limit, _)) = tighter(own_limits().0, config.reserved_bytes) {
        parts.slack_bytes = Some(lower([&mut tiers.accel, &mut tiers.ram].into_iter().flatten(), bound));
        let own_bytes = limit - room_for_tiers(limit);
        parts.buffers = Buffers::within(own_bytes / 2);
        if own_bytes < OWN_BYTES {
            keep_no_large_blocks();
        }
    }
    Cache::open_with(tiers, parts)
}

/// glibc keeps freed blocks of up to 32 MiB for each thread. That saves page faults, but takes 3 MB for each stream.
#[allow(unsafe_code, reason = "no safe wrapper tunes the allocator")]
fn keep_no_large_blocks() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes two numbers, and the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10);
    }
}

/// A quarter of the memory that the agent may use, which leaves the rest to an engine in the same container.
pub fn default_ram_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    (machine.totalram * u64::from(machine.mem_unit)).min(own_limits().0.unwrap_or(u64::MAX)) / 4
}

fn tighter(limit: Option<u64>, reserved: Option<u64>) -> Option<Bound> {
    let bounds =
        [(limit, "the agent's cgroup allows"), (reserved, "the agent's request (--reserved-memory) is")];
    bounds.into_iter().filter_map(|(bytes, what)| Some((bytes?, what))).min()
}

/// Returns the room that the caps leave.
fn lower<'a>(tiers: impl Iterator<Item = &'a mut TierConfig>, (limit, what): Bound) -> u64 {
    let mut room = room_for_tiers(limit);
    for tier in tiers {
        if tier.cap_bytes > room {
            let (limit, dir, asked, left) =
                (size(limit), tier.dir.display(), size(tier.cap_bytes), size(room));
            tracing::warn!("{what} {limit}, so {dir} gets {left}, not {asked}; raise that limit");
            // A cap of 0 would turn it off, with whatever is leased or pinned there.
            tier.cap_bytes = room.max(1);
        }
        room = room.saturating_sub(tier.cap_bytes);
    }
    room
}

pub fn judge(machine: &Machine) -> Finding {
    let bound = tighter(machine.memory_limit, machine.reserved_bytes);
    let (all, what, remedy) = match bound.filter(|&(limit, _)| limit < machine.memory_bytes) {
        Some((limit, what)) => {
            (limit, what, "raise that limit and restart it; until then its tiers are smaller")
        }
        None => {
            (machine.memory_bytes, "the machine has", "lower the caps, or the agent is killed in mid-load")
        }
    };
    let needed = needed_for(machine.asked_bytes);
    let found = format!("{what} {}, and the tiers and the agent need {}", size(all), size(needed));
    if all < needed { Finding::fail("memory", found, remedy) } else { Finding::ok("memory", found) }
}

fn needed_for(caps: u64) -> u64 {
    caps.saturating_add(OWN_BYTES.min(caps / 4))
}

fn room_for_tiers(limit: u64) -> u64 {
    limit - OWN_BYTES.min((limit + 1) / 5)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tier_for_which_nothing_is_left_stays_on() {
        let mut tiers = ["accel", "ram"].map(|dir| TierConfig { dir: dir.into(), cap_bytes: 1000 });
        lower(tiers.iter_mut(), (1000, ""));
        assert_eq!(tiers.map(|it| it.cap_bytes), [800, 1]);
    }

    #[test]
    fn the_tiers_get_the_most_that_the_doctor_would_pass() {
        for limit in (0..60).flat_map(|shift| (0..10).map(move |more| (1u64 << shift) + more)) {
            let room = room_for_tiers(limit);
            assert!(needed_for(room) <= limit && limit < needed_for(room + 1), "{limit}");
        }
    }
}
