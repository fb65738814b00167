//! Which records an agent keeps, and which it tells. Hundreds of adapters crowd a model out of neither.

use std::collections::HashMap;

use chainload_client::history::{Course, LoadRecord};

/// At about 500 bytes each, and 3 kB at most.
pub const MOST_KEPT: usize = 128;
/// Each may bring a companion. So 2,400 nodes answer with about 22 MB at most, before that is packed.
const MOST_TOLD: usize = 8;
/// Twice a kubelet's.
const LONGEST_BACKOFF_SECONDS: f64 = 600.0;

/// Drops the oldest records of whichever size is commonest.
pub fn trim(records: &mut Vec<LoadRecord>) {
    let size = |it: &LoadRecord| it.course.total_bytes.checked_ilog10();
    while records.len() > MOST_KEPT {
        let mut counts = HashMap::<_, usize>::new();
        records.iter().for_each(|it| *counts.entry(size(it)).or_default() += 1);
        let oldest = (0..records.len()).rev().max_by_key(|&at| counts[&size(&records[at])]);
        records.remove(oldest.expect("there are some"));
    }
}

/// The latest loads of the named model. With no name, those that are no companions, and for each the companion that
/// came along with it and ended last, if that was after it. Of those asked for `since` a time, none is left out.
pub fn told(mut records: Vec<LoadRecord>, name: Option<&str>, since: Option<f64>) -> Vec<LoadRecord> {
    records.sort_by(|a, b| a.asked_unix_seconds.total_cmp(&b.asked_unix_seconds));
    if since.is_none() {
        fold_repeated_failures(&mut records);
    }
    mark_those_beside_larger_loads(&mut records);
    let ended = |at: usize| records[at].asked_unix_seconds + records[at].course.last_seen_at;
    let is_meant =
        |&at: &usize| name.map_or(!records[at].course.is_companion, |it| it == records[at].model.name);
    let is_recent = |&(count, at): &(usize, usize)| {
        count < MOST_TOLD || since.is_some_and(|since| since <= records[at].asked_unix_seconds)
    };
    let latest = (0..records.len()).rev().filter(is_meant).enumerate().take_while(is_recent);
    let mut chosen = Vec::from_iter(latest.map(|(_, at)| at));
    for main in chosen.clone().into_iter().filter(|_| name.is_none()) {
        let meanwhile = records[main].asked_unix_seconds - 1.0..=ended(main);
        let outlasts = |&at: &usize| {
            records[at].course.is_companion
                && meanwhile.contains(&records[at].asked_unix_seconds)
                && ended(at) > ended(main)
        };
        chosen.extend((0..records.len()).filter(outlasts).max_by(|&a, &b| ended(a).total_cmp(&ended(b))));
    }
    records.into_iter().enumerate().filter(|(at, _)| chosen.contains(at)).map(|(_, it)| it).collect()
}

/// One whose size is not known yet may be a server's model.
pub fn is_companion(course: &Course, largest_bytes: u64) -> bool {
    (1..largest_bytes / 10).contains(&course.total_bytes)
}

/// Of a version that keeps failing, the first and the latest try are left. The first ties it to its restart.
fn fold_repeated_failures(records: &mut Vec<LoadRecord>) {
    let repeats = |earlier: &LoadRecord, later: &LoadRecord| {
        earlier.model == later.model
            && earlier.course.failure.is_some()
            && later.course.failure.is_some()
            && later.asked_unix_seconds - earlier.asked_unix_seconds - earlier.course.last_seen_at
                < LONGEST_BACKOFF_SECONDS
    };
    let between =
        Vec::from_iter(records.windows(3).map(|it| repeats(&it[0], &it[1]) && repeats(&it[1], &it[2])));
    let mut is_between = [false].into_iter().chain(between);
    records.retain(|_| is_between.next() != Some(true));
}

/// An adapter may have been whole before the size of its server's model was known.
fn mark_those_beside_larger_loads(records: &mut [LoadRecord]) {
    let span = |it: &LoadRecord| (it.asked_unix_seconds, it.asked_unix_seconds + it.course.last_seen_at);
    let all = Vec::from_iter(records.iter().map(|it| (span(it), it.course.total_bytes)));
    for record in records {
        let (asked, ended) = span(record);
        let beside = all.iter().filter(|((from, until), _)| *from <= ended && asked <= *until);
        record.course.is_companion |= is_companion(&record.course, beside.map(|it| it.1).max().unwrap_or(0));
    }
}

#[test]
fn a_thousand_adapters_hide_neither_a_model_nor_the_one_that_held_its_server_up() {
    let record = |name: &str, asked: u32, last_seen_at, total_bytes| LoadRecord {
        model: format!("{name}@{}", "0".repeat(64)).parse().unwrap(),
        asked_unix_seconds: asked.into(),
        course: Course { total_bytes, last_seen_at, is_companion: name == "adapter", ..Course::default() },
    };
    let names = |records: &Vec<_>, name| {
        Vec::from_iter(told(records.clone(), name, None).into_iter().map(|it| it.model.name))
    };
    let mut records = vec![
        record("model", 0, 5.0, 1 << 39),
        record("quick", 0, 1.0, 1 << 20),
        record("late", 0, 9.0, 1 << 30),
    ];
    for asked in 10..1010 {
        records.push(record("adapter", asked, 1.0, 1 << 20));
        trim(&mut records);
    }
    assert_eq!((records.len(), records[MOST_KEPT - 1].asked_unix_seconds), (MOST_KEPT, 1009.0));
    assert_eq!(names(&records, None), ["model", "late"]);
    assert_eq!(names(&records, Some("adapter")), ["adapter"; MOST_TOLD]);
}

#[test]
fn a_server_that_keeps_failing_still_tells_of_its_first_try() {
    let record = |asked: u32| LoadRecord {
        model: format!("m@{}", "0".repeat(64)).parse().unwrap(),
        asked_unix_seconds: asked.into(),
        course: Course { failure: Some("it is too large".into()), ..Course::default() },
    };
    let told = told((0..50).chain([5000]).map(record).collect(), None, None);
    assert_eq!(Vec::from_iter(told.iter().map(|it| it.asked_unix_seconds)), [0.0, 49.0, 5000.0]);
}
