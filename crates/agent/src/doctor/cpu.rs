//! How fast this node's cores could take in a version while passing it on. Hashing and decoding are timed.
//! The kernel's share cannot be without a peer, so it is what we measured: see `docs/sizing.md`.

use std::{
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use chainload_client::doctor::Finding;
use chainload_codec::synthetic::{Format, Weights};
use chainload_model::Digest;

use super::size;

/// In CPU-seconds a byte, for a thread that has a core to itself: TCP both ways, and zeroing pages.
const MOVING: f64 = 0.35e-9;
/// What coded bytes add to that, since they cannot leave by `sendfile`.
const COPYING: f64 = 0.1e-9;
/// What each byte on an encrypted link adds, in the middle of a chain. A relay opens it, and keeps the ciphertext to send on.
const ENCRYPTING: f64 = 0.35e-9;
/// What coding leaves of BF16.
const CODED_SIZE: f64 = 0.68;
/// The share of its cores that a load keeps busy at best, since its threads also wait for each other.
const BUSY: f64 = 0.8;
/// A load starts no more threads than would keep this many busy.
const MAX_CORES: f64 = 64.0;
const PIECE_BYTES: usize = 256 << 10;
/// One period of a CPU quota, and little enough to run on a node that is serving.
const TRIAL: Duration = Duration::from_millis(100);

/// Raw bytes a second.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub cores: f64,
    pub bare: f64,
    pub coded: f64,
}

impl Capacity {
    /// Blocks. It uses all cores at once, so that cores that are shared, or busy, count for what they give.
    pub fn measure(cpu_limit: Option<f64>, is_encrypted: bool) -> Self {
        let threads = thread::available_parallelism().map_or(1.0, |it| it.get() as f64).min(MAX_CORES);
        let cores = cpu_limit.map_or(threads, |limit| limit.min(threads));
        let piece = Weights::new(Format::Bf16).draw(PIECE_BYTES, 1);
        let hash = |threads| seconds_a_byte(threads, |_| _ = black_box(Digest::of(&piece)));
        let hashing = hash(threads as usize);
        // Threads that share a core slow each other in the kernel too.
        let crowding = (hashing / hash(1)).max(1.0);
        let mut coded = Vec::new();
        chainload_codec::best().encode(&piece, &mut coded);
        let coding = seconds_a_byte(threads as usize, |raw| {
            _ = black_box(chainload_codec::best().decode(&coded, raw))
        });
        let bare = hashing + crowding * (MOVING + if is_encrypted { ENCRYPTING } else { 0.0 });
        let extra = if is_encrypted { (CODED_SIZE - 1.0) * ENCRYPTING } else { COPYING };
        let coded = bare + (coding + crowding * extra).max(0.0);
        Self { cores, bare: BUSY * cores / bare, coded: BUSY * cores / coded }
    }

    /// The speed of a load over `link`, if coding leaves `size` of its bytes, and whether the link is what limits it.
    /// Between the two limits, as much is coded as the cores have time for.
    pub fn over(self, link: f64, size: f64) -> (f64, bool) {
        if self.bare <= link {
            (self.bare, false)
        } else if size >= 1.0 || self.coded >= link / size {
            (link / size.min(1.0), true)
        } else {
            let cost_of_saving = (1.0 / self.coded - 1.0 / self.bare) / (1.0 - size);
            ((1.0 + link * cost_of_saving) / (1.0 / self.bare + cost_of_saving), false)
        }
    }

    pub fn judge(self, link: Option<u64>) -> Finding {
        let (bare, coded) = (size(self.bare as u64), size(self.coded as u64));
        let found = format!("{:.1} cores can relay about {bare}/s, or {coded}/s of coded BF16", self.cores);
        if link.is_some_and(|link| self.bare < link as f64) {
            return Finding::warn("cpu", found, "give the agent more cores, since the link is faster");
        }
        Finding::ok("cpu", found)
    }
}

/// What coding would leave of a chunk, judged by a piece from its middle.
pub fn coded_size(chunk: &[u8]) -> f64 {
    let piece = &chunk[chunk.len().saturating_sub(PIECE_BYTES) / 2..][..chunk.len().min(PIECE_BYTES)];
    let mut coded = Vec::new();
    chainload_codec::best().encode(piece, &mut coded);
    (coded.len() as f64 / piece.len() as f64).min(1.0)
}

/// For one thread, while all do `work` on a piece, over and over. It is lent a buffer.
fn seconds_a_byte(threads: usize, work: impl Fn(&mut [u8]) + Sync) -> f64 {
    let began = Instant::now();
    let repeat = || {
        let (mut raw, mut pieces) = (vec![0; PIECE_BYTES], 0);
        while pieces == 0 || began.elapsed() < TRIAL {
            work(&mut raw);
            pieces += 1;
        }
        pieces
    };
    let pieces: usize = thread::scope(|scope| {
        let others: Vec<_> =
            (1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, repeat)).collect();
        repeat() + others.into_iter().flat_map(|other| other.join()).sum::<usize>()
    });
    began.elapsed().as_secs_f64() * threads as f64 / (pieces * PIECE_BYTES) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_codes_as_much_as_its_cores_have_time_for() {
        let over = |link, size| Capacity { cores: 1.0, bare: 24.0, coded: 12.0 }.over(link, size);
        assert_eq!(
            [over(30.0, 0.5), over(4.0, 0.5), over(20.0, 1.0)],
            [(24.0, false), (8.0, true), (20.0, true)]
        );
        // Half of 16 is coded, so the wire carries 8 + 4, and the cores spend 8/24 + 8/12 of their time.
        assert!((over(12.0, 0.5).0 - 16.0).abs() < 1e-9);
    }

    #[test]
    fn a_quota_of_part_of_a_core_bounds_the_capacity() {
        let capacity = Capacity::measure(Some(0.25), false);
        assert!(capacity.coded < capacity.bare && capacity.bare < 0.25 / MOVING);
    }

    #[test]
    fn weights_are_found_to_shrink_and_noise_is_not() {
        let mut noise = vec![0; 1000];
        fastrand::fill(&mut noise);
        assert_eq!(coded_size(&noise), 1.0);
        assert!((0.66..0.69).contains(&coded_size(&Weights::new(Format::Bf16).draw(1 << 20, 1))));
    }
}
