use chainload_sim::{draw, failing_seeds, run};

#[test]
fn a_thousand_random_fleets_keep_the_promises() {
    let failures = failing_seeds(0..1000);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(run(&draw(seed), false), run(&draw(seed), false));
    }
}
