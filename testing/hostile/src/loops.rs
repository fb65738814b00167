//! Finding loops that a number in a message feeds.
//!
//! Mutation seldom makes a small number huge, and in a frame it would have to change the length too. Nor does such
//! a loop hang: four billion turns take seconds.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::Target;

const LARGEST_U32: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];
/// Longer ones are ballast.
const LONGEST_SEED: usize = 1024;
/// Of CPU time, which a busy machine does not stretch. An input usually takes a few milliseconds.
const MOST_WORK: Duration = Duration::from_secs(1);

impl Target {
    /// The seeds of a target that acts on messages, each with one of its zeros or small numbers made huge.
    pub fn exaggerated_seeds(&self) -> Vec<Vec<u8>> {
        let exaggerate = match self.name {
            "fleet" | "late-lenders" | "indexes" => exaggerate,
            "relay" => exaggerate_last_frame,
            _ => return Vec::new(),
        };
        (self.seeds)()
            .iter()
            .filter(|seed| seed.len() < LONGEST_SEED)
            .flat_map(|seed| exaggerate(seed))
            .collect()
    }

    /// Only for an optimised build.
    pub fn run_briefly(&self, bytes: &[u8]) {
        let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let before = worked();
        (self.run)(bytes);
        let work = worked() - before;
        assert!(work < MOST_WORK, "it worked for {work:?} on one input");
    }
}

fn exaggerate(bytes: &[u8]) -> Vec<Vec<u8>> {
    let small = (0..bytes.len()).filter(|&at| bytes[at] < 0x80);
    small.map(|at| [&bytes[..at], &LARGEST_U32, &bytes[at + 1..]].concat()).collect()
}

fn exaggerate_last_frame(seed: &[u8]) -> Vec<Vec<u8>> {
    let mut rest = seed;
    while let Ok((body, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
        if after.is_empty() {
            let before = &seed[..seed.len() - rest.len()];
            let reframe =
                |body| [before, &postcard::to_stdvec(body).expect("a Vec takes any length")].concat();
            return exaggerate(body).iter().map(reframe).collect();
        }
        rest = after;
    }
    Vec::new()
}

#[test]
fn a_number_in_a_frame_is_made_huge_and_the_frame_still_fits() {
    use chainload_relay::Hello;
    let rotten = |chunk| crate::decoders::framed(&Hello::Rotten(crate::sample::manifest().digest(), chunk));
    assert!(crate::sockets::RELAY.exaggerated_seeds().contains(&rotten(u32::MAX)));
}
