//! Every seed draws one scenario of each family.

use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
};

use clap::ValueEnum;
use rayon::prelude::*;

use crate::{
    Scenario,
    bucket::draw_bucket,
    calm::{draw_churn, draw_held, draw_relayed, draw_tenth},
    crowded::draw_crowded,
    delayed::draw_delayed,
    draw,
    draw::{draw_long, draw_wide},
    lopsided::draw_lopsided,
    parts::draw_parts,
    past::draw_aged,
    region::draw_region,
    run,
    sites::draw_sited,
    uneven::draw_uneven,
    views::draw_views,
};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Family {
    /// Every host has room for every model.
    Roomy,
    /// Models compete for memory, and readers hold leases.
    Crowded,
    /// Roomy, with so many racks that most agents do not know every seat.
    Wide,
    /// Roomy, at any scale, with deep queues, slower links and chunks of mixed sizes.
    Uneven,
    /// Roomy, with racks in sites, and sites in larger ones.
    Sited,
    /// Roomy, with hosts that see storage or the time differently.
    Views,
    /// Roomy, with long and jittery delays and no faults, so that every run is held to promise 5.
    Delayed,
    /// No faults. Agents start late, and loads are cancelled, evicted and begun again.
    Churn,
    /// No failures. Links drop to a tenth while several versions share them.
    Tenth,
    /// No faults. Heads borrow from lenders while their messages are held up.
    Held,
    /// No faults. Two racks drop a version while a third is fetching it.
    Relayed,
    /// Small and roomy, with lasting partitions, regular pauses and lies together.
    Lopsided,
    /// Roomy, with many small versions besides, and planning takes time.
    Region,
    /// Roomy, churn or held, with storage that jitters and has a long tail.
    Bucket,
    /// Most of the above, with loads of parts that overlap, widen and narrow.
    Parts,
    /// Churn, tenth, held or lopsided, on agents that have long been idle, were once paused, or have loaded fast and slowly.
    Aged,
    /// Roomy, with a ring of racks so long that it has shortcuts.
    Long,
}

impl Family {
    pub const ALL: [Self; 17] = [
        Self::Roomy,
        Self::Crowded,
        Self::Wide,
        Self::Uneven,
        Self::Sited,
        Self::Views,
        Self::Delayed,
        Self::Churn,
        Self::Tenth,
        Self::Held,
        Self::Relayed,
        Self::Lopsided,
        Self::Region,
        Self::Bucket,
        Self::Parts,
        Self::Aged,
        Self::Long,
    ];

    pub fn draw(self, seed: u64) -> Scenario {
        match self {
            Self::Roomy => draw(seed),
            Self::Crowded => draw_crowded(seed),
            Self::Wide => draw_wide(seed),
            Self::Uneven => draw_uneven(seed),
            Self::Sited => draw_sited(seed),
            Self::Views => draw_views(seed),
            Self::Delayed => draw_delayed(seed),
            Self::Churn => draw_churn(seed),
            Self::Tenth => draw_tenth(seed),
            Self::Held => draw_held(seed),
            Self::Relayed => draw_relayed(seed),
            Self::Lopsided => draw_lopsided(seed),
            Self::Region => draw_region(seed),
            Self::Bucket => draw_bucket(seed),
            Self::Parts => draw_parts(seed),
            Self::Aged => draw_aged(seed),
            Self::Long => draw_long(seed),
        }
    }

    /// The seed's scenario, under another order of seniority and of messages. Order 0 is its own.
    pub fn draw_in_order(self, seed: u64, order: u64) -> Scenario {
        Scenario { seed: seed + order, ..self.draw(seed) }
    }

    /// Prints a line for each seed, with tabs: its slowest waits, copies read, false proofs, and the rule that it broke.
    pub fn survey(self, seeds: Range<u64>) {
        seeds.par_bridge().for_each(|seed| match run(&self.draw(seed), false) {
            Ok(report) => {
                let (healthy, struck) = (report.slowest(false), report.slowest(true));
                let (copies, proofs) = (report.storage_copies, report.false_proofs.join(", "));
                println!("{self:?}\t{seed}\tok\t{healthy:.2}\t{struck:.2}\t{copies:.3}\t{proofs}");
            }
            Err(violation) => println!("{self:?}\t{seed}\tbroken\t{violation}"),
        });
    }

    /// Plays these seeds on every core, and says what went wrong with each that failed.
    pub fn failing_seeds(self, seeds: Range<u64>) -> Vec<String> {
        let name = format!("{self:?}").to_lowercase();
        let play = |seed| {
            let problem = match catch_unwind(AssertUnwindSafe(|| run(&self.draw(seed), false))) {
                Ok(result) => result.err()?.to_string(),
                Err(_) => "a panic".to_owned(),
            };
            let replay = format!("cargo run -p chainload-sim -- replay {seed} --family {name}");
            Some(format!("seed {seed}: {problem}; replay it with `{replay}`"))
        };
        seeds.into_par_iter().filter_map(play).collect()
    }
}
