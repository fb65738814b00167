//! Agents with a past. What they have measured, and their clocks, outlast a load, so new agents hide some bugs.

use fastrand::Rng;

use crate::{Family, Fault, Model, Scenario, Step, Time, When, Who, draw::pick, ms};

/// Long enough for every load of the past to end, and for every penalty to lapse.
const SETTLED: Time = ms(150_000);

#[derive(Clone, Copy, Debug)]
pub enum Past {
    /// They have loaded a little, and then done nothing for ten minutes.
    LongIdle,
    /// This one was frozen for some seconds, in the middle of a load.
    OncePaused(crate::HostId),
    /// They have loaded a model as fast as they could, and then one whose chunks came fifty times slower.
    FastThenSlow,
}

impl Scenario {
    /// Puts off the script until its agents have lived through this. Only without [`Memory`](crate::Memory).
    pub fn after(mut self, past: Past) -> Self {
        self.fleet.cold_agents = false;
        self.begins = SETTLED + if matches!(past, Past::LongIdle) { ms(600_000) } else { Time::ZERO };
        for (when, _) in &mut self.script {
            if let When::At(time) = when {
                *time += self.begins;
            }
        }
        let (first, link) = (self.models.len(), self.fleet.link);
        let model = |seconds: f64| {
            let chunk_bytes = (link * seconds / 32.0) as u32;
            Model { bytes: u64::from(chunk_bytes) * 32, files: 1, chunk_bytes }
        };
        self.models.push(model(1.0));
        let scenario = self.at(0.0, Step::Load(Who::All, first));
        match past {
            Past::LongIdle => scenario,
            Past::OncePaused(host) => {
                scenario.at(0.5, Step::Strike(Who::Host(host), Fault::Freeze, Some(ms(8000))))
            }
            Past::FastThenSlow => {
                let mut scenario =
                    scenario.at(59.0, Step::Strike(Who::All, Fault::SlowWork(0.02), Some(ms(60_000))));
                scenario.models.push(model(0.25));
                scenario
                    .at(60.0, Step::Load(Who::Host(0), first + 1))
                    .at(65.0, Step::Load(Who::All, first + 1))
            }
        }
    }
}

pub fn draw_aged(seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed.rotate_left(32) ^ 0x9a57);
    let scenario = pick(rng, [Family::Churn, Family::Tenth, Family::Held, Family::Lopsided]).draw(seed);
    let paused = Past::OncePaused(rng.usize(..scenario.fleet.hosts()));
    // Messages that are held up look like a queue, and beside slow chunks that still passes for a fall. R1 has its own test of that.
    let busy = if scenario.fleet.longest_hold.is_zero() { Past::FastThenSlow } else { paused };
    scenario.after(pick(rng, [Past::LongIdle, paused, busy]))
}
