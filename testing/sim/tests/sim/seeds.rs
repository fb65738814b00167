use chainload_sim::{Family, run};

#[test]
fn a_thousand_random_fleets_keep_the_promises() {
    let failures = Family::ALL.map(|family| family.failing_seeds(0..1000)).concat();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Each of these once broke promise 4 or 5, in a way of its own.
#[test]
fn seeds_that_once_failed_pass() {
    let uneven =
        [1593, 10_109, 10_467, 20_467, 60_446, 61_095, 70_328, 80_186].map(|seed| (Family::Uneven, seed));
    let others = [
        (Family::Crowded, 61_410),
        (Family::Crowded, 181_979),
        (Family::Crowded, 191_762),
        (Family::Views, 90_891),
    ];
    let failures: Vec<_> = uneven
        .into_iter()
        .chain(others)
        .flat_map(|(family, seed)| family.failing_seeds(seed..seed + 1))
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_replays_exactly() {
    for family in Family::ALL {
        for seed in 0..20 {
            assert_eq!(run(&family.draw(seed), false), run(&family.draw(seed), false));
        }
    }
}

#[test]
fn crowded_seeds_reach_every_turn_of_the_cache() {
    let mut unseen = vec![
        "cache: eviction",
        "cache: demotion",
        "cache: refusal",
        "cache: a load had to wait",
        "cache: a prefetch gave way",
        "cache: a lease outlived its agent",
        "cache: a reader had to ask again",
    ];
    for seed in 0..100 {
        let report = run(&Family::Crowded.draw(seed), false).unwrap();
        unseen.retain(|&kind| !report.notes.contains_key(kind));
    }
    assert_eq!(unseen, [""; 0]);
}
