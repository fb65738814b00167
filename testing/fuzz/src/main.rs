//! libFuzzer over one target of `chainload-hostile`. `scripts/fuzz` runs it.

#![no_main]

use std::{env, fs, path::PathBuf, sync::LazyLock};

use chainload_hostile::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    chainload_hostile::target(&env::var("FUZZ_TARGET").unwrap_or_default()).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        std::process::exit(2)
    })
});

fn plant_seeds() {
    let target = *TARGET;
    if let Some(corpus) = env::var_os("FUZZ_CORPUS").map(PathBuf::from) {
        for (number, seed) in (target.seeds)().iter().chain(&target.exaggerated_seeds()).enumerate() {
            fs::write(corpus.join(format!("seed-{number}")), seed).expect("the corpus is writable");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: plant_seeds(), |bytes: &[u8]| {
    TARGET.run_briefly(bytes);
});
