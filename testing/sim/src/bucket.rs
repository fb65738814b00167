//! Storage that answers as a bucket does: each read after a wait of its own, and a few after seconds.

use fastrand::Rng;

use crate::{Scenario, Time, calm::draw_churn, calm::draw_held, draw, ms};

#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    /// The least and the most that a read of a chunk usually waits for its first byte.
    pub first_byte: (Time, Time),
    /// This share of reads wait for as long as `tail` says instead. That is no failure.
    pub late_share: f64,
    pub tail: (Time, Time),
}

impl Bucket {
    pub const USUAL: Self =
        Self { first_byte: (ms(25), ms(200)), late_share: 0.01, tail: (ms(5000), ms(30_000)) };

    pub(crate) fn draw_wait(self, rng: &mut Rng) -> Time {
        let (least, most) = if rng.f64() < self.late_share { self.tail } else { self.first_byte };
        least + (most - least).mul_f64(rng.f64())
    }
}

/// Two seeds in three have no faults, and so hold every hedge to promise 5.
pub fn draw_bucket(seed: u64) -> Scenario {
    let mut scenario = [draw, draw_churn, draw_held][seed as usize % 3](seed);
    scenario.fleet.bucket = Some(Bucket { tail: (ms(1000), ms(20_000)), ..Bucket::USUAL });
    scenario
}
