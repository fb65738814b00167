//! Other families' scenarios, in which each load is of a part.

use chainload_model::ChunkSet;
use fastrand::Rng;

use crate::{Family, Scenario, Step, Time, When, Who, draw::pick};

/// How a version is divided among classes of hosts.
#[derive(Clone, Copy, Debug)]
pub enum Split {
    /// Each class has a stretch to itself, and all share the first tenth.
    Stages,
    /// Each has a few chunks of every so many. It shares one with its neighbour, and some with all.
    Experts,
    /// Each has one stretch, anywhere.
    Ranges,
    /// Each has any chunks at all.
    Scattered,
}

impl Split {
    /// The part of one class of so many, in a version of `count` chunks.
    pub fn part(self, (class, classes): (u32, u32), count: u32) -> ChunkSet {
        let rng = &mut Rng::with_seed(u64::from(class) << 32 | u64::from(count));
        let (first, share) = (rng.u32(..count), rng.f64());
        let mut is_ours = |&chunk: &u32| match self {
            Self::Stages => {
                chunk.checked_sub(count / 10).is_none_or(|it| it * classes / (count - count / 10) == class)
            }
            Self::Experts => {
                let place = (chunk % (classes * 5 + 3)).checked_sub(2);
                place.is_none_or(|place| (class * 5..=class * 5 + 5).contains(&place))
            }
            Self::Ranges => f64::from((chunk + first) % count) <= f64::from(count) * share,
            Self::Scattered => rng.f64() < share,
        };
        (0..count).filter(&mut is_ours).collect()
    }
}

pub fn draw_parts(seed: u64) -> Scenario {
    use Family::*;
    let rng = &mut Rng::with_seed(seed.rotate_left(32));
    let mut scenario = pick(
        rng,
        [Roomy, Roomy, Roomy, Crowded, Crowded, Crowded, Wide, Sited, Views, Churn, Churn, Held, Lopsided],
    )
    .draw(seed);
    let split = pick(rng, [Split::Stages, Split::Experts, Split::Ranges, Split::Scattered]);
    let (classes, whole) = (pick(rng, [2, 3, 4, 6, 16, 64]), pick(rng, [0.0, 0.0, 0.1, 0.5]));
    let (second_readers, floor) = (pick(rng, [0.0, 0.2, 0.7]), scenario.floor());
    let mut script = Vec::new();
    for (when, mut step) in std::mem::take(&mut scenario.script) {
        if let Step::Run(_, _, reader) = &mut step
            && rng.f64() >= whole
        {
            reader.files = Rng::with_seed(rng.u64(..u64::from(classes))).u64(..);
        }
        let (When::At(at), Step::Load(who, model)) = (when, &step) else {
            script.push((when, step));
            continue;
        };
        let count = scenario.models[*model].manifest(*model, scenario.skewed_files).chunk_count();
        let each = match who {
            Who::All => (0..scenario.fleet.hosts()).map(Who::Host).collect(),
            other => vec![other.clone()],
        };
        for who in each {
            let load = |rng: &mut Rng| match rng.f64() < whole {
                true => Step::Load(who.clone(), *model),
                false => {
                    Step::LoadPart(who.clone(), *model, split.part((rng.u32(..classes), classes), count))
                }
            };
            let later = |rng: &mut Rng| Time::from_secs_f64(rng.f64() * floor / 2.0);
            script.push((when, load(rng)));
            if rng.f64() < second_readers {
                let second = at + later(rng);
                script.push((When::At(second), load(rng)));
                script.extend(rng.bool().then(|| (When::At(second + later(rng)), Step::Leave(who, *model))));
            }
        }
    }
    Scenario { script, ..scenario }
}
