use proptest::{collection::vec, prelude::*, sample::select};
use serde_json::json;

use super::{log::MOST_ENDED, *};

#[derive(Clone, Debug)]
enum Event {
    /// Under this key, through an agent that remembers nothing.
    Start(usize),
    /// It only deletes, as in a full etcd, through an earlier build, or when a lease runs out.
    End(usize),
    /// An agent lists etcd, and this many of its repair's writes land.
    Look(usize, usize),
    /// The same, but a start that had looked before then writes over the log.
    LookWithoutLog(usize, usize),
    /// An agent gets the state folder that it, or one that it is cloned from, had at the last backup.
    OldState(usize, usize),
    Date(u64),
    BackUp,
    Restore,
    Empty,
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        3 => (0..3usize).prop_map(Event::Start),
        2 => (0..3usize).prop_map(Event::End),
        5 => (0..3usize, 0..6usize).prop_map(|(who, writes)| Event::Look(who, writes)),
        2 => (0..3usize, 0..4usize).prop_map(|(who, writes)| Event::LookWithoutLog(who, writes)),
        1 => (0..3usize, 0..3usize).prop_map(|(who, whose)| Event::OldState(who, whose)),
        1 => (0..100u64).prop_map(Event::Date),
        4 => select(&[Event::BackUp, Event::Restore, Event::Empty]),
    ]
}

fn rollout(number: usize) -> Value {
    json!({"id": number, "expires_unix_seconds": u32::MAX})
}

fn started_at(number: usize, date: Duration) -> Value {
    json!({"id": number, "expires_unix_seconds": date.as_secs() + 9999, "lifetime_seconds": 9999})
}

fn look(agent: &mut Wishes, etcd: &mut Wishes, writes: usize, date: Duration) {
    if !agent.join(etcd, date) {
        return;
    }
    for key in ["0", "1", "2"].into_iter().take(writes) {
        etcd.rollouts.remove(key);
        etcd.rollouts.extend(agent.rollouts.get(key).map(|it| (key.to_owned(), it.clone())));
    }
    if writes > 0 {
        etcd.log = agent.log_beside(etcd);
    }
    if writes > 3 {
        etcd.clone_from(agent);
        etcd.complete_the_log(date);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn whatever_start_or_end_anyone_knows_of_holds_in_whatever_order_agents_return(
        history in vec(event(), 0..40),
        order in Just([0, 1, 2]).prop_shuffle(),
        tick in 0..2u64,
    ) {
        let (mut agents, mut etcd, mut date) = <([Wishes; 3], Wishes, Duration)>::default();
        let mut backup = (agents.clone(), etcd.clone());
        let (mut started, mut ended) = (Vec::new(), Vec::new());
        // By key: the last start, and whether it saw each one before it, and has a later date than that one.
        let (mut last, mut has_lost_a_log) = (BTreeMap::new(), false);
        for (number, event) in history.into_iter().enumerate() {
            date += Duration::from_secs(tick);
            match event {
                Event::Start(key) => {
                    let (key, value) = (key.to_string(), started_at(number, date));
                    etcd.start(&key, value.clone(), date);
                    etcd.has_turn = true;
                    let end = |it: &Value| it["expires_unix_seconds"].as_u64();
                    let rivals = started.iter().filter(|it: &&(String, Value)| it.0 == key).map(|(_, it)| {
                        (etcd.log.get(&id_of(&key, it)).is_some(), end(&value) > end(it))
                    });
                    last.insert(key.clone(), (value.clone(), Vec::from_iter(rivals)));
                    started.push((key, value));
                }
                Event::End(key) => ended.extend(etcd.rollouts.remove(&key.to_string())),
                Event::Look(who, writes) => look(&mut agents[who], &mut etcd, writes, date),
                Event::OldState(who, whose) => agents[who].clone_from(&backup.0[whose]),
                Event::LookWithoutLog(who, writes) => {
                    let log = etcd.log.clone();
                    look(&mut agents[who], &mut etcd, writes, date);
                    (etcd.log, has_lost_a_log) = (log, true);
                }
                Event::Date(seconds) => date = Duration::from_secs(seconds),
                Event::BackUp => backup = (agents.clone(), etcd.clone()),
                Event::Restore => etcd.clone_from(&backup.1),
                Event::Empty => etcd = Wishes::default(),
            }
        }
        let before = Vec::from_iter(agents.iter().chain([&etcd]).cloned());
        order.into_iter().for_each(|who: usize| look(&mut agents[who], &mut etcd, usize::MAX, date));
        for (key, value) in &started {
            let has = |it: &Wishes| it.rollouts.get(key) == Some(value);
            let outdoes_its_rivals = last[key].0 == *value && last[key].1.iter().all(|&(saw, is_later)| is_later || saw && !has_lost_a_log);
            let logs = |it: &Wishes| it.log.get(&id_of(key, value)).is_some();
            if before.iter().any(|it| logs(it) && !has(it)) {
                prop_assert!(!has(&etcd), "{value} is back");
            }
            if before.iter().any(|it| logs(it) && has(it)) && outdoes_its_rivals && !ended.contains(value) {
                prop_assert!(has(&etcd), "{value} is lost");
            }
        }
        for agent in &mut agents {
            prop_assert!(!agent.join(&etcd, date) && agent.rollouts == etcd.rollouts, "they never agree");
        }
    }
}

#[test]
fn the_log_stops_growing_and_neither_an_old_backup_nor_a_long_absent_agent_revives_anything() {
    let (mut etcd, date) = (Wishes::default(), Duration::ZERO);
    etcd.start("0", rollout(0), date);
    etcd.start("1", rollout(1), date);
    let old = etcd.clone();
    etcd.rollouts.remove("0");
    (2..2 * MOST_ENDED).for_each(|number| etcd.start("2", rollout(number), date));
    assert!(etcd.log.ids().count() <= MOST_ENDED + 3);
    for (mut agent, mut found) in [(old.clone(), etcd.clone()), (etcd.clone(), old)] {
        look(&mut agent, &mut found, usize::MAX, date);
        assert_eq!(found.rollouts, etcd.rollouts);
    }
}

#[test]
fn of_two_starts_under_one_key_that_never_met_the_later_holds() {
    let [early, late] = [1, 2].map(|number| {
        let mut wishes = Wishes::default();
        wishes.start("0", rollout(number), Duration::from_secs(number as u64));
        wishes
    });
    for (mut agent, mut etcd) in [(early.clone(), late.clone()), (late.clone(), early)] {
        look(&mut agent, &mut etcd, usize::MAX, Duration::ZERO);
        assert_eq!(etcd.rollouts, late.rollouts);
    }
}

#[test]
fn a_fast_clock_does_not_shorten_a_rollout_that_is_put_back() {
    let ([mut agent, mut etcd], at) = (<[Wishes; 2]>::default(), Duration::from_secs);
    let value = json!({"expires_unix_seconds": 100, "lifetime_seconds": 100});
    etcd.start("0", value.clone(), at(0));
    agent.join(&etcd, at(1000));
    assert!(agent.join(&Wishes::default(), at(1010)) && agent.seconds_left("0", &value, at(1010)) == 90);
}

#[test]
fn an_earlier_builds_start_that_never_met_ours_holds_if_it_began_later_whenever_it_ends_and_whoever_logs_it()
{
    for (start, lifetime) in [(49, 10), (49, 99_999), (51, 10), (51, 99_999)] {
        for is_logged_first in [false, true] {
            let ([mut agent, mut etcd], at) = (<[Wishes; 2]>::default(), Duration::from_secs);
            let (ours, theirs) = (started_at(0, at(50)), json!({"expires_unix_seconds": start + lifetime}));
            agent.start("0", ours.clone(), at(50));
            etcd.rollouts.insert("0".into(), theirs.clone());
            assert_eq!(agent.undated_rivals(&etcd), ["0"]);
            etcd.set_lifetime("0".into(), lifetime);
            if is_logged_first {
                look(&mut Wishes::default(), &mut etcd, usize::MAX, at(55));
            }
            look(&mut agent, &mut etcd, usize::MAX, at(56));
            assert_eq!(etcd.rollouts["0"], if start > 50 { theirs } else { ours });
        }
    }
}

#[test]
fn a_cancellation_ends_the_lost_rollouts_of_its_version_and_of_no_other() {
    let ([mut agent, mut etcd], at) = (<[Wishes; 2]>::default(), Duration::from_secs);
    let of = |model| json!({"model": model, "expires_unix_seconds": 100});
    etcd.start("0", of("old"), at(0));
    agent.clone_from(&etcd);
    agent.start("0", of("new"), at(1));
    agent.start("1", of("old"), at(1));
    etcd.rollouts.clear();
    etcd.log.cancel(&json!("old"), at(2));
    look(&mut agent, &mut etcd, usize::MAX, at(3));
    assert_eq!(Vec::from_iter(etcd.rollouts.into_values()), [of("new")]);
}

#[test]
fn one_fast_clock_spoils_no_later_start_or_cancellation_that_follows_a_loss() {
    let (mut backup, at) = (Wishes::default(), Duration::from_secs);
    let of = |model, id| json!({"model": model, "id": id, "expires_unix_seconds": 100});
    backup.start("fast", of("other", 0), at(u32::MAX.into()));
    let mut agent = backup.clone();
    (0..2 * MOST_ENDED).for_each(|id| agent.start("0", of("old", id), at(1)));
    for (mut etcd, cancels) in [(backup.clone(), false), (backup, true), (Wishes::default(), false)] {
        match cancels {
            true => etcd.log.cancel(&json!("old"), at(2)),
            false => etcd.start("0", of("new", 0), at(2)),
        }
        look(&mut agent.clone(), &mut etcd, usize::MAX, at(3));
        assert_eq!(etcd.rollouts.remove("0"), (!cancels).then(|| of("new", 0)));
    }
}

#[test]
fn a_long_absent_agent_revives_nothing_whichever_clocks_were_wrong() {
    for dates in [[9000, 1000, 1000], [1000, 1000, 1], [1000, 1, 1], [1, 9000, 1000]] {
        let (mut etcd, [first, most, last]) = (Wishes::default(), dates.map(Duration::from_secs));
        etcd.start("0", rollout(0), first);
        let old = etcd.clone();
        etcd.rollouts.clear();
        (1..3 * MOST_ENDED).for_each(|number| etcd.start("1", rollout(number), most));
        etcd.start("2", rollout(0), last);
        assert!(etcd.log.ids().count() <= 2 * MOST_ENDED + 3);
        for (mut agent, mut found) in [(old.clone(), etcd.clone()), (etcd.clone(), old)] {
            look(&mut agent, &mut found, usize::MAX, most);
            assert_eq!(found.rollouts, etcd.rollouts, "{dates:?}");
            assert!(!agent.join(&found, most));
        }
    }
}
