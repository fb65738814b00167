//! Some bugs show in only some orders of messages, and any new message changes every order. A test of one plays many rounds.
//!
//! Each round has the same scenario and limits, and orders of its own. Round 0 is what a test plays outside this module.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

use chainload_abilities::known_bug;
use rayon::prelude::*;

/// The rarest of our bugs shows in about one round of fifty.
const MOST_ROUNDS: u64 = 400;
const ROUNDS_AT_ONCE: u64 = 4;

thread_local!(static ROUND: Cell<u64> = const { Cell::new(0) });

pub fn round() -> u64 {
    ROUND.get()
}

/// Like [`known_bug`], but plays on until a round fails. That must be for the stated reason.
pub fn known_bug_in_some_round(bug: &str, reason: &str, test: impl Fn() + Sync) {
    let batch = |number| number * ROUNDS_AT_ONCE..(number + 1) * ROUNDS_AT_ONCE;
    let first = (0..MOST_ROUNDS / ROUNDS_AT_ONCE)
        .find_map(|number| batch(number).into_par_iter().find_map_first(|round| failure(round, &test)));
    known_bug(bug, reason, || assert!(first.is_none(), "{}", first.unwrap_or_default()));
}

/// Not one of so many `rounds` may fail.
#[track_caller]
pub fn in_every_round(rounds: u64, test: impl Fn() + Sync) {
    let failures = failures(rounds, test);
    assert!(failures.is_empty(), "{} of {rounds} rounds failed:\n{}", failures.len(), failures.join("\n"));
}

/// [`in_every_round`], for an open bug. Some round must fail, and none for another reason.
#[track_caller]
pub fn known_bug_in_rounds(rounds: u64, bug: &str, reason: &str, test: impl Fn() + Sync) {
    let failures = failures(rounds, test);
    let (count, said) = (failures.len(), failures.join("\n"));
    assert!(failures.iter().all(|it| it.contains(reason)), "not all of these are {bug}:\n{said}");
    known_bug(bug, reason, || assert!(count == 0, "{count} of {rounds} rounds failed:\n{said}"));
}

fn failures(rounds: u64, test: impl Fn() + Sync) -> Vec<String> {
    (0..rounds).into_par_iter().filter_map(|round| failure(round, &test)).collect()
}

fn failure(round: u64, test: impl Fn()) -> Option<String> {
    let outer = ROUND.replace(round);
    let outcome = catch_unwind(AssertUnwindSafe(test));
    ROUND.set(outer);
    let panic = outcome.err()?;
    let said = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    Some(format!("round {round}: {}", said.unwrap_or("a panic")))
}

#[test]
#[should_panic = "1 of 4 rounds"]
fn one_failure_fails_the_test() {
    in_every_round(4, || assert!(round() < 3));
}

#[test]
#[should_panic = "not all of these are X1"]
fn a_bug_excuses_no_other_failure() {
    known_bug_in_rounds(4, "X1", "held up", || assert!(round() < 3, "wrong bytes"));
}
