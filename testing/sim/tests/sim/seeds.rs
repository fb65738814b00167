use chainload_sim::{Family, Scenario, run};

use crate::orders::{in_every_round, known_bug_in_rounds, known_bug_in_some_round, round};

/// Four tests for each family, since a thousand seeds of one can take minutes on a busy machine.
mod a_thousand_random_fleets_keep_the_promises {
    use super::*;

    macro_rules! tests {
        ($($name:ident: $family:ident,)*) => {
            $(mod $name {
                use super::*;
                #[test] fn from_0() { check(Family::$family, 0..250) }
                #[test] fn from_250() { check(Family::$family, 250..500) }
                #[test] fn from_500() { check(Family::$family, 500..750) }
                #[test] fn from_750() { check(Family::$family, 750..1000) }
            })*
            // A family that is left out does not compile.
            const _: fn(Family) = |family| match family { $(Family::$family)|* | Family::Long => {} };
        };
    }

    tests! {
        roomy: Roomy,
        crowded: Crowded,
        wide: Wide,
        uneven: Uneven,
        sited: Sited,
        views: Views,
        delayed: Delayed,
        churn: Churn,
        tenth: Tenth,
        held: Held,
        relayed: Relayed,
        lopsided: Lopsided,
        region: Region,
        bucket: Bucket,
        parts: Parts,
        aged: Aged,
    }

    /// Fewer, since each takes 10 CPU-seconds.
    #[test]
    fn long() {
        check(Family::Long, 0..40);
    }

    fn check(family: Family, seeds: std::ops::Range<u64>) {
        let failures = family.failing_seeds(seeds);
        assert!(failures.is_empty(), "{}", failures.join("\n"));
    }
}

#[track_caller]
fn assert_pass(seeds: &[(Family, u64)]) {
    for &(family, seed) in seeds {
        assert_pass_in_order(family, seed, round());
    }
}

/// The seed's scenario, under another order of messages than its own.
#[track_caller]
fn assert_pass_in_order(family: Family, seed: u64, order: u64) {
    if let Err(breach) = run(&family.draw_in_order(seed, order), false) {
        panic!("{family:?} {seed}, in order {order}: {breach}");
    }
}

/// Some order must show this bug. These scenarios are harsh, and other orders may meet another open bug first.
fn expect_failure(bug: &str, reason: &str, family: Family, seed: u64) {
    known_bug_in_some_round(bug, reason, || {
        let breach = run(&family.draw_in_order(seed, round()), false).err();
        breach.filter(|it| it.to_string().contains(reason)).inspect(|breach| panic!("{breach}"));
    });
}

#[test]
fn seeds_that_once_read_a_chunk_twice_pass() {
    use Family::{Churn, Delayed, Held, Relayed, Roomy, Sited, Tenth, Uneven};
    // A fall that was none, and a member that registered late.
    assert_pass(&[(Uneven, 1_002_763), (Tenth, 4631), (Roomy, 1_050_406), (Sited, 1_016_490), (Churn, 1865)]);
    // A lent read that was reported late, and a census that missed a chunk.
    assert_pass(&[(Delayed, 1_030_371), (Held, 1620), (Relayed, 3_000_044)]);
    // Another domain's lender, an abandoned read, and silence on one line.
    assert_pass(&[(Tenth, 20), (Tenth, 8077), (Tenth, 3398), (Uneven, 1_059_004)]);
    // A loader whose own link was swamped, and who blamed its mate's.
    assert_pass(&[(Uneven, 20_007_480)]);
    // An agent that was yet to be announced.
    assert_pass(&[(Churn, 5_000_684)]);
    // Falls that were none: a short queue at a lender, one that had only just come, a holder that was busy receiving,
    // and a loader that was busy lending.
    assert_pass(&[(Tenth, 5_003_545), (Tenth, 5_000_185), (Tenth, 5_002_059), (Tenth, 5_003_300)]);
}

#[test]
fn a_lender_does_not_take_the_reads_that_it_cannot_see_for_a_fall() {
    assert_pass(&[(Family::Tenth, 20_006_331)]);
}

#[test]
fn a_domain_does_not_go_alone_while_its_own_chunks_fill_its_uplink() {
    assert_pass(&[(Family::Tenth, 5_004_847), (Family::Tenth, 20_006_315)]);
    run(&Scenario { seed: 8, ..Family::Tenth.draw(20_006_315) }, false).unwrap();
}

#[test]
fn a_load_keeps_hoping_while_its_exits_change_faster_than_calls_get_through() {
    assert_pass(&[(Family::Tenth, 20_005_091)]);
    assert_pass_in_order(Family::Tenth, 20_005_091, 43);
}

#[test]
fn a_chunk_does_not_stay_unread_with_a_head_that_is_far_behind() {
    assert_pass(&[(Family::Delayed, 20_004_533)]);
    assert_pass_in_order(Family::Delayed, 20_004_533, 4);
}

#[test]
fn seeds_that_once_stalled_or_failed_a_load_pass() {
    use Family::{Crowded, Lopsided, Roomy, Views};
    assert_pass(&[(Lopsided, 2_004_448), (Lopsided, 2_000_892), (Crowded, 1_107_308), (Roomy, 1_029_441)]);
    assert_pass(&[
        (Roomy, 1_022_007),
        (Roomy, 1_108_647),
        (Views, 1_017_568),
        (Views, 1_000_757),
        (Lopsided, 2_036_175),
        (Family::Wide, 842),
    ]);
}

#[test]
fn a_slow_holder_leaves_no_load_a_minute_without_a_chunk() {
    in_every_round(32, || assert_pass(&[(Family::Roomy, 1_022_007)]));
}

#[test]
fn a_long_queue_makes_nobody_read_what_peers_hold() {
    in_every_round(32, || assert_pass(&[(Family::Tenth, 5_004_847)]));
}

#[test]
fn seeds_that_once_waited_minutes_for_a_pausing_mate_that_accepts_no_calls_pass() {
    assert_pass(&[20_000_272, 20_054_842, 20_066_984].map(|seed| (Family::Lopsided, seed)));
}

#[test]
fn seeds_that_once_hung_pass() {
    use Family::{Crowded, Roomy};
    assert_pass(&[(Roomy, 20_319), (Crowded, 1918), (Crowded, 46_801), (Crowded, 70_938)]);
}

#[test]
fn a_join_that_comes_late_on_an_old_line_frees_no_chunk_for_a_second_read() {
    assert_pass(&[(Family::Tenth, 23_002_523)]);
}

#[test]
fn offers_of_large_versions_are_no_flood_in_a_small_one() {
    assert_pass(&[(Family::Uneven, 22_002_152)]);
}

#[test]
fn no_seed_reads_a_chunk_twice() {
    expect_failure("R1", "all but stopped", Family::Uneven, 1_047_938);
    expect_failure("R7", "proof: Silent", Family::Uneven, 1_050_739);
}

#[test]
fn no_seed_goes_a_minute_without_a_chunk() {
    expect_failure("P12", "promise 4 broken", Family::Crowded, 1_033_535);
    in_every_round(32, || assert_pass(&[(Family::Lopsided, 8_159_124)]));
}

/// One for each cause that a sweep of fresh seeds has shown. The bugs' files tell them apart.
mod no_fresh_seed {
    use Family::{Crowded, Delayed, Held, Lopsided, Tenth, Views};

    use super::*;

    #[test]
    fn takes_over_a_minute_to_fail_beside_two_corrupt_mates() {
        expect_failure("P12", "promise 4 broken", Views, 1928);
    }

    #[test]
    fn reads_a_chunk_twice_after_a_false_fall() {
        in_every_round(16, || assert_pass(&[(Tenth, 20_007_653)]));
        expect_failure("R1", "all but stopped", Tenth, 22_003_935);
    }

    #[test]
    fn reads_a_chunk_twice_because_a_busy_link_looks_stalled() {
        expect_failure("R1", "proof: Fallen", Family::Uneven, 23_007_556);
    }

    #[test]
    fn reads_a_chunk_twice_because_a_slow_node_blames_its_mates() {
        in_every_round(16, || assert_pass(&[(Family::Uneven, 23_011_651)]));
    }

    #[test]
    fn reads_a_chunk_twice_because_messages_fill_its_planners_link() {
        expect_failure("R7", "promise 5 broken", Family::Uneven, 22_001_295);
    }

    #[test]
    fn goes_a_minute_without_a_chunk() {
        in_every_round(32, || assert_pass(&[(Lopsided, 20_071_187)]));
        expect_failure("P12", "promise 4 broken", Views, 20_004_371);
    }

    #[test]
    fn waits_minutes_for_mates_that_go_by_another_order() {
        in_every_round(20, || assert_pass(&[(Crowded, 21_007_013)]));
    }

    #[test]
    fn stays_busy_among_far_nodes() {
        in_every_round(64, || assert_pass(&[(Delayed, 91_000_624)]));
        in_every_round(16, || assert_pass(&[(Delayed, 91_001_321)]));
    }

    #[test]
    fn reads_a_chunk_twice_because_three_versions_share_a_slow_link() {
        in_every_round(16, || assert_pass(&[(Tenth, 91_000_032)]));
    }

    #[test]
    fn goes_a_minute_without_a_chunk_that_others_hold() {
        in_every_round(16, || assert_pass(&[(Family::Sited, 95_000_177)]));
    }

    #[test]
    fn wastes_work() {
        expect_failure("R9", "crossing once broken", Delayed, 91_000_016);
        expect_failure("R9", "crossing once broken", Held, 20_003_959);
    }
}

#[test]
fn a_refused_load_waits_for_the_only_holder_although_that_is_judged_slow() {
    (0..32).for_each(|order| assert_pass_in_order(Family::Views, 25_002_125, order));
}

#[test]
fn planning_ends_soon_after_the_last_load() {
    (0..400).for_each(|order| assert_pass_in_order(Family::Lopsided, 20_004_718, order));
}

#[test]
fn seeds_that_once_wasted_work_pass() {
    // Distance taken for slowness, and a roll call that was over before a far holder could answer.
    assert_pass(&[1_098_502, 5_000_021, 5_000_862, 413].map(|seed| (Family::Delayed, seed)));
    assert_pass(&[(Family::Wide, 1_022_815)]);
}

#[test]
fn latecomers_need_not_bring_a_version_into_a_site_twice() {
    known_bug_in_rounds(32, "R9", "crossing once broken", || assert_pass(&[(Family::Sited, 1_004_763)]));
}

#[test]
fn loads_of_a_bad_source_behind_a_slow_uplink_can_end_within_a_minute() {
    known_bug_in_rounds(32, "P12", "[] hold chunk", || assert_pass(&[(Family::Crowded, 191_762)]));
}

/// In about a third of the orders, the faults leave one host 6 KB/s for three versions.
#[test]
fn three_loads_on_a_crawling_link_can_end() {
    in_every_round(32, || assert_pass(&[(Family::Uneven, 3303)]));
}

/// The fleet's planner has no etcd, and summons a node that has since lost its seat.
#[test]
fn a_domain_answers_for_a_member_that_is_summoned_by_an_old_list_of_seats() {
    (0..8).for_each(|order| assert_pass_in_order(Family::Parts, 2461, order));
}

#[test]
fn orders_that_once_read_what_peers_held_pass() {
    for seed in [20_000_745, 57, 65, 82] {
        run(&Scenario { seed, ..Family::Tenth.draw(20_000_745) }, false).unwrap();
    }
}

/// Each of these once broke promise 4 or 5, in a way of its own.
#[test]
fn seeds_that_once_failed_pass() {
    let uneven =
        [1593, 10_109, 10_467, 20_467, 60_446, 61_095, 70_328, 80_186].map(|seed| (Family::Uneven, seed));
    let others = [(Family::Crowded, 61_410), (Family::Crowded, 181_979), (Family::Views, 90_891)];
    let failures: Vec<_> = uneven
        .into_iter()
        .chain(others)
        .flat_map(|(family, seed)| family.failing_seeds(seed..seed + 1))
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_replays_exactly() {
    std::thread::scope(|scope| {
        for family in Family::ALL {
            scope.spawn(move || {
                for seed in 0..if matches!(family, Family::Long) { 1 } else { 20 } {
                    assert_eq!(run(&family.draw(seed), false), run(&family.draw(seed), false));
                }
            });
        }
    });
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

#[test]
fn a_planner_that_has_yet_to_hear_its_far_fleet_does_not_read_what_that_holds() {
    in_every_round(4, || assert_pass(&[91_000_155, 91_001_748, 20_003_667].map(|it| (Family::Delayed, it))));
}

#[test]
fn an_incumbent_waits_for_its_far_members() {
    in_every_round(12, || assert_pass(&[91_001_346, 91_000_226].map(|it| (Family::Delayed, it))));
}

#[test]
fn a_planner_that_cannot_call_ends_its_roll_call_although_it_hears_the_absent() {
    in_every_round(4, || assert_pass(&[(Family::Region, 91_001_351)]));
}
