//! Each target's seeds, the inputs that once broke it, and a fixed run of blind mutations.

use std::{
    fs, panic,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use chainload_hostile::TARGETS;
use fastrand::Rng;

const MUTATIONS_PER_TARGET: usize = 500;

/// A panic in a spawned task would otherwise go unnoticed.
static PANICKED: AtomicBool = AtomicBool::new(false);

mod no_input_panics_hangs_or_exhausts_memory {
    #[test]
    fn first_third() {
        super::try_every_third_target(0);
    }

    #[test]
    fn second_third() {
        super::try_every_third_target(1);
    }

    #[test]
    fn last_third() {
        super::try_every_third_target(2);
    }
}

fn try_every_third_target(first: usize) {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        PANICKED.store(true, Relaxed);
        report(info);
    }));
    for target in TARGETS.iter().skip(first).step_by(3) {
        let (name, seeds) = (target.name, (target.seeds)());
        let survive = |input: &[u8]| {
            let outcome = panic::catch_unwind(|| (target.run)(input));
            assert!(!PANICKED.load(Relaxed), "{name} failed on {input:?}");
            outcome.unwrap()
        };
        for seed in &seeds {
            assert!(survive(seed), "{name} refuses its own seed {seed:?}");
        }
        let findings = Path::new(env!("CARGO_MANIFEST_DIR")).join("findings").join(name);
        for finding in fs::read_dir(findings).into_iter().flatten() {
            survive(&fs::read(finding.unwrap().path()).unwrap());
        }
        let mut rng = Rng::with_seed(1);
        for _ in 0..MUTATIONS_PER_TARGET {
            survive(&mutate(&seeds, &mut rng));
        }
    }
}

fn mutate(seeds: &[Vec<u8>], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = rng.choice(seeds).unwrap().clone();
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..=bytes.len());
        let replacement = match rng.u8(..5) {
            0 => vec![],
            1 => vec![rng.u8(..)],
            2 => vec![rng.u8(..16)],
            // A large number, where a small one was.
            3 => [vec![0xff; rng.usize(1..10)], vec![rng.u8(..16)]].concat(),
            _ => rng.choice(seeds).unwrap().clone(),
        };
        bytes.splice(at..(at + 1).min(bytes.len()), replacement);
    }
    bytes
}
