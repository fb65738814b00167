//! Random histories of three agents and a registry that loses answers, applies writes late, and goes back to backups.

use proptest::{collection::vec, prelude::*};
use serde_json::json;

use super::*;

#[derive(Clone, Debug)]
enum Event {
    /// An agent reads, and plans to put or end a key.
    Plan(usize, u8, bool),
    /// Its write reaches the registry. The answer may be lost.
    Write(usize, bool),
    Hear(usize),
    Repair(usize),
    Restart(usize),
    /// It gets the state folder that it, or one that it is cloned from, had at the last backup.
    OldState(usize, usize),
    BackUp,
    Restore,
    Empty,
}

fn event() -> impl Strategy<Value = Event> {
    let who = || 0..3usize;
    prop_oneof![
        5 => (who(), 0..3u8, any::<bool>()).prop_map(|(who, key, puts)| Event::Plan(who, key, puts)),
        5 => (who(), any::<bool>()).prop_map(|(who, is_answered)| Event::Write(who, is_answered)),
        2 => who().prop_map(Event::Hear),
        1 => who().prop_map(Event::Repair),
        1 => who().prop_map(Event::Restart),
        1 => (who(), who()).prop_map(|(who, whose)| Event::OldState(who, whose)),
        3 => prop::sample::select(&[Event::BackUp, Event::Restore, Event::Empty]),
    ]
}

fn at(address: &str, memory: Option<Memory>) -> Replica {
    Replica::recall(&[address.into()], &["secret".into()], memory)
}

fn saved(agent: &Replica) -> Option<Memory> {
    agent.memory(vec!["secret".into()])
}

/// As the agent's one writer does, with nobody in between.
fn write(agent: &mut Replica, stored: &mut Option<Record>, date: u64, plan: impl FnOnce(&mut Edit)) {
    stored.iter().for_each(|it| agent.hear(it));
    let mut record = agent.proposal(Duration::from_millis(date), date as u32 * 256);
    let mut edit = record.begin_edit(Duration::from_millis(date));
    plan(&mut edit);
    record.apply(&edit);
    agent.hear(stored.insert(record));
}

fn has(record: &Record, key: &str, entry: &Entry) -> bool {
    record.entries.get(key).is_some_and(|it| !entry.beats(it))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_confirmed_edit_is_lost_or_undone_while_anyone_knows_it(
        history in vec(event(), 0..60),
        skews in [0..5000u64, 0..5000u64, 0..5000u64],
    ) {
        let mut agents = [(); 3].map(|()| at("etcd", None));
        let (mut stored, mut revision) = (None::<Record>, 0);
        let mut backup = (None, 0, [None::<Memory>, None, None]);
        let (mut plans, mut confirmed) = ([None, None, None], Vec::<(String, Entry)>::new());
        for (step, event) in (1..).zip(history) {
            let date = |who: usize| 1000 * step + skews[who];
            let before = agents.each_ref().map(|it| it.record().clone());
            let mut forgetful = None;
            match event {
                Event::Plan(who, key, puts) => {
                    stored.iter().for_each(|it| agents[who].hear(it));
                    let mut record = agents[who].proposal(Duration::from_millis(date(who)), 0);
                    let mut edit = record.begin_edit(Duration::from_millis(date(who)));
                    if puts { edit.put(key.to_string(), json!(step), None) } else { edit.end(key.to_string()) }
                    let entry = &edit.changes[&key.to_string()];
                    prop_assert!(record.entries.values().all(|it| entry.beats(it)), "it is no later than what it saw");
                    record.apply(&edit);
                    plans[who] = Some((revision, record, edit));
                }
                Event::Write(who, is_answered) => {
                    if let Some((_, record, edit)) = plans[who].take().filter(|it| it.0 == revision) {
                        (stored, revision) = (Some(record.clone()), revision + 1);
                        if is_answered {
                            agents[who].hear(&record);
                            confirmed.extend(edit.changes);
                        }
                    }
                }
                Event::Hear(who) => stored.iter().for_each(|it| agents[who].hear(it)),
                Event::Repair(who) => {
                    write(&mut agents[who], &mut stored, date(who), |_| {});
                    revision += 1;
                }
                Event::Restart(who) => agents[who] = at("etcd", saved(&agents[who])),
                Event::OldState(who, whose) => (agents[who], forgetful) = (at("etcd", backup.2[whose].clone()), Some(who)),
                Event::BackUp => backup = (stored.clone(), revision, agents.each_ref().map(saved)),
                Event::Restore => (stored, revision) = (backup.0.clone(), backup.1),
                Event::Empty => (stored, revision) = (None, 0),
            }
            for (who, old) in before.iter().enumerate().filter(|it| Some(it.0) != forgetful) {
                prop_assert!(old.entries.iter().all(|(key, it)| has(agents[who].record(), key, it)), "it was set back");
            }
            if forgetful.is_some() {
                confirmed.retain(|(key, entry)| agents.iter().any(|it| has(it.record(), key, entry)));
            }
        }
        for who in [0, 1, 2, 0, 1] {
            write(&mut agents[who], &mut stored, 0, |_| {});
        }
        let stored = stored.unwrap();
        prop_assert!(confirmed.iter().all(|(key, entry)| has(&stored, key, entry)));
        prop_assert!(agents.iter().all(|it| *it.record() == stored && !it.record().is_ahead_of(&stored)));
    }
}

#[test]
fn an_ended_entry_stays_so_after_it_has_been_dropped_and_a_live_one_is_never_dropped() {
    let (mut agent, mut stored) = (at("etcd", None), None);
    write(&mut agent, &mut stored, 1, |it| {
        ["ended", "live"].map(|key| it.put(key.into(), json!(1), None)).into_iter().collect()
    });
    let (backup, mut absent) = (stored.clone(), at("etcd", saved(&agent)));
    write(&mut agent, &mut stored, 2, |it| it.end("ended".into()));
    (0..2 * MOST_ENDED).for_each(|key| write(&mut agent, &mut stored, 3, |it| it.end(key.to_string())));
    assert_eq!(agent.record().entries.len(), MOST_ENDED + 1);
    write(&mut absent, &mut stored, 4, |_| {});
    write(&mut agent, &mut backup.clone(), 4, |_| {});
    assert!([agent, absent].iter().all(|it| json!(it.record().wishes()) == json!({"live": 1})));
}

#[test]
fn a_lifetime_is_counted_once_however_many_count_it_and_a_backup_does_not_renew_it() {
    let ([mut one, mut other], mut stored) = ([(); 2].map(|()| at("etcd", None)), None);
    write(&mut one, &mut stored, 1, |it| it.put("m".into(), json!(1), Some(MOST_LAG * 3)));
    let backup = stored.clone().unwrap();
    other.hear(&backup);
    for is_last in [false, false, true] {
        assert_eq!([one.pass(MOST_LAG), other.pass(MOST_LAG)], [is_last; 2]);
        assert!(one.record().is_ahead_of(stored.as_ref().unwrap()));
        write(&mut one, &mut stored, 1, |_| {});
        [stored.as_ref().unwrap(), &backup].into_iter().for_each(|it| other.hear(it));
        assert_eq!(other.record().wishes().is_empty(), is_last);
    }
}

#[test]
fn edits_follow_an_agent_to_a_restored_registry_but_not_from_a_drill_or_to_another_fleet() {
    let (mut agent, mut real, mut foreign) = (at("real", None), None, None);
    write(&mut at("foreign", None), &mut foreign, 1, |_| {});
    write(&mut agent, &mut real, 2, |it| it.put("before".into(), json!(1), None));
    let [mut copy, mut second] = [real.clone(), real.clone()];
    write(&mut agent, &mut real, 3, |it| it.end("before".into()));
    let mut moved = at("copy", saved(&agent));
    write(&mut moved, &mut copy, 4, |it| it.put("drill".into(), json!(1), None));
    assert_eq!(json!(moved.record().wishes()), json!({"drill": 1}));
    write(&mut at("second", saved(&moved)), &mut second, 5, |_| {});
    assert_eq!(second.unwrap().wishes(), moved.record().wishes());
    for (address, stored) in [("real", &mut real), ("foreign", &mut foreign), ("new", &mut None)] {
        write(&mut at(address, saved(&moved)), stored, 5, |_| {});
        assert_eq!(stored.as_ref().unwrap().wishes(), Wishes::new(), "{address}");
    }
}

#[test]
fn edits_follow_an_agent_to_a_new_secret_only_within_their_fleet() {
    let (mut agent, mut ours, mut theirs) = (at("etcd", None), None, None);
    write(&mut at("etcd", None), &mut theirs, 1, |_| {});
    write(&mut agent, &mut ours, 2, |it| it.put("m".into(), json!(1), None));
    // What the registry has under other secrets, and under the new one.
    for (other, mut stored, count) in [
        (&None, theirs.clone(), 0),
        (&theirs, None, 0),
        (&None, None, 0),
        (&ours, None, 1),
        (&ours, theirs.clone(), 1),
        (&None, ours.clone(), 1),
    ] {
        let mut moved = Replica::recall(&["etcd".into()], &["new".into()], saved(&agent));
        other.iter().for_each(|it| moved.glimpse(it, stored.as_ref()));
        write(&mut moved, &mut stored, 3, |_| {});
        assert_eq!(stored.unwrap().wishes().len(), count);
    }
}

#[test]
fn a_record_that_was_begun_afresh_drops_nothing_of_the_real_one_however_much_it_has_ended() {
    let ([mut old, mut new], mut stored) = ([(); 2].map(|()| at("etcd", None)), None);
    write(&mut old, &mut None, 1, |it| it.put("pin".into(), json!(1), None));
    (0..2 * MOST_ENDED).for_each(|key| write(&mut new, &mut stored, 5000, |it| it.end(key.to_string())));
    write(&mut old, &mut stored, 6000, |_| {});
    new.hear(stored.as_ref().unwrap());
    assert!([old, new].iter().all(|it| json!(it.record().wishes()) == json!({"pin": 1})));
}

/// Whether an entry that a restore has lost comes back, once the restored record has dropped many others.
fn comes_back(key: &str) -> bool {
    let (mut witness, mut stored) = (at("etcd", None), None);
    write(&mut witness, &mut stored, 1000, |it| it.put("first".into(), json!(1), None));
    let (backup, mut other) = (stored.clone(), at("etcd", saved(&witness)));
    write(&mut witness, &mut stored, 5000, |it| it.put(key.into(), json!(1), None));
    stored = backup;
    (0..2 * MOST_ENDED).for_each(|key| write(&mut other, &mut stored, 9000, |it| it.end(key.to_string())));
    write(&mut witness, &mut stored, 50_000, |_| {});
    stored.unwrap().wishes().contains_key(key)
}

#[test]
fn a_declaration_that_a_restore_has_lost_comes_back_however_many_entries_have_ended_since() {
    assert!(comes_back("declared") && comes_back("tag/m:prod"));
}

#[test]
fn so_does_a_rollout() {
    chainload_abilities::known_bug("F306", "it is lost", || assert!(comes_back("rollout/1"), "it is lost"));
}
