//! Nothing in the Kubernetes API expires, so one agent at a time deletes the members whose heartbeats have stopped.
//!
//! Whoever last wrote the pulse sweeps. Two that sweep at once do no harm, and one that is swept out registers again.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use futures::future::try_join_all;
use k8s_openapi::api::core::v1::ConfigMap;
use kube::{
    Api, ResourceExt,
    api::{DeleteParams, Preconditions},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use super::{
    EVERYONE, Kubernetes, Result, ask,
    entry::{self, Entry},
    heartbeat::FIRST_LIFE,
    stored_in, unavailable,
};
use crate::driver::LATELY;

pub const PULSE: &str = "pulse";
const EVERY: Duration = Duration::from_secs(3);
/// The most that counts of the time between two sweeps. That is one round trip, unless it is shorter than their period.
const LONGEST_GAP: Duration = Duration::from_secs(5);
/// Others wait for a pulse from once to twice this long, and longer while the server is slow.
const SILENCE: Duration = Duration::from_secs(6);
/// Of each kind. Each takes a connection.
const MOST_IN_A_SWEEP: usize = 64;

/// Each agent's last heartbeat, and for how long we have seen no other.
#[derive(Default)]
struct Seen {
    beats: HashMap<String, (Option<String>, Duration)>,
    at: Option<Instant>,
}

impl Seen {
    /// What holds up a sweep holds up heartbeats too, so a long gap counts for little.
    fn handle_sweep(&mut self, beats: impl Iterator<Item = (String, Option<String>)>, now: Instant) {
        let gap = self.at.replace(now).map_or(Duration::ZERO, |last| (now - last).min(LONGEST_GAP));
        let before = std::mem::take(&mut self.beats);
        for (name, beat) in beats {
            let silence = before.get(&name).filter(|it| it.0 == beat).map_or(Duration::ZERO, |it| it.1 + gap);
            self.beats.insert(name, (beat, silence));
        }
    }
}

/// It is sent again whenever the watch shows a change, which is a sign of life too.
#[derive(Clone, Default)]
pub struct Pulse {
    revision: String,
    /// By the sweeper's count, or by ours if that is higher.
    pub members: u64,
}

impl Pulse {
    pub fn hear(&mut self, map: Option<&ConfigMap>) {
        let stored = map.map(stored_in).unwrap_or_default();
        self.members = stored.text.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0);
        self.revision = stored.revision;
    }
}

/// What it has seen ends with the session, so that time in which the server was down counts against nobody.
pub async fn run(api: &Kubernetes, mut pulses: watch::Receiver<Pulse>) -> Result<Infallible> {
    let mut seen = Seen::default();
    loop {
        let pulse = pulses.borrow().clone();
        let silence = SILENCE + api.connection.patience.extra() / 2;
        let wait = match pulse.revision.is_empty() {
            true => (EVERY + api.connection.patience.extra()).mul_f64(turn(1000)),
            false => silence.mul_f64(1.0 + turn(pulse.members)),
        };
        if timeout(wait, pulses.wait_for(|it| it.revision != pulse.revision)).await.is_ok() {
            continue;
        }
        let Some(revision) = write(api, &mut pulses, &pulse).await? else { continue };
        let counts = watch::Sender::new(pulse.members);
        tokio::select! {
            outcome = hold_office(api, &mut pulses, revision, &counts) => outcome?,
            Err(error) = keep_sweeping(api, &mut seen, &counts) => return Err(error),
        }
    }
}

/// From 0 to 1, such that few of so many rivals come early. The first then spares the rest, even if it is heard late.
fn turn(rivals: u64) -> f64 {
    let rivals = rivals.max(2) as f64;
    (1.0 + fastrand::f64() * (rivals - 1.0)).log(rivals)
}

/// Returns once another has written the pulse. It does not wait for sweeps, which take longer in a larger fleet.
async fn hold_office(
    api: &Kubernetes,
    pulses: &mut watch::Receiver<Pulse>,
    mut revision: String,
    counts: &watch::Sender<u64>,
) -> Result<()> {
    let mut due = Instant::now() + EVERY.saturating_sub(api.connection.patience.extra());
    loop {
        sleep_until(due).await;
        due = Instant::now() + EVERY;
        let pulse = Pulse { revision, members: *counts.borrow() };
        let Some(next) = write(api, pulses, &pulse).await? else { return Ok(()) };
        revision = next;
    }
}

/// Replaces this pulse. Returns the new revision, unless another was quicker.
async fn write(api: &Kubernetes, pulses: &mut watch::Receiver<Pulse>, old: &Pulse) -> Result<Option<String>> {
    // The server ignores a write that changes nothing.
    let text = format!("{} members after revision {}", old.members, old.revision);
    let before = pulses.borrow().revision.clone();
    let (began, patience) = (Instant::now(), api.connection.patience.get());
    let ours = match api.put(&api.map(&api.name(PULSE), EVERYONE, &old.revision, text)).await {
        Err(error) if began.elapsed() < patience => return Err(error),
        ours => ours,
    };
    // Ours or another's is on its way.
    while pulses.borrow_and_update().revision == before {
        let news =
            timeout(if ours.is_ok() { api.connection.patience.get() } else { EVERY }, pulses.changed()).await;
        _ = news.map_err(|_| unavailable("its watch is silent"))?;
    }
    // A server that has just become slow may have taken the write that we gave up on.
    Ok(ours.map_or_else(|_| Some(pulses.borrow().revision.clone()), |it| it?.resource_version()))
}

async fn keep_sweeping(api: &Kubernetes, seen: &mut Seen, counts: &watch::Sender<u64>) -> Result<Infallible> {
    loop {
        let began = Instant::now();
        // The second try has more patience.
        let count = match sweep(api, seen).await {
            Ok(count) => count,
            Err(_) => sweep(api, seen).await?,
        };
        counts.send_replace(count);
        sleep_until(began + EVERY).await;
    }
}

/// Returns how many members there are.
async fn sweep(api: &Kubernetes, seen: &mut Seen) -> Result<u64> {
    let (mut maps, leases) = tokio::try_join!(api.list_members(), api.list_heartbeats())?;
    maps.retain(|it| Entry::of(it).is_some());
    let beats = HashMap::<_, _>::from_iter(leases.iter().map(|it| (it.name_any(), it)));
    let names = maps.iter().map(|it| it.name_any()).chain(beats.keys().cloned());
    let beat_of = |name: &String| beats.get(name).and_then(|it| it.resource_version());
    seen.handle_sweep(names.map(|name| (name.clone(), beat_of(&name))), Instant::now());
    let is_older = |name: &str, life| seen.beats[name].1 > life;
    // What keeps us waiting delays heartbeats too.
    let delay = api.connection.delay();
    let life = |name: &str| beats.get(name).and_then(|it| entry::life_of(it)).unwrap_or(FIRST_LIFE) + delay;
    delete(&api.maps, maps.iter().filter(|it| is_older(&it.name_any(), life(&it.name_any())))).await?;
    delete(&api.leases, leases.iter().filter(|it| is_older(&it.name_any(), LATELY))).await?;
    Ok(maps.len() as u64)
}

/// Those that are still as they were listed.
async fn delete<'a, K>(api: &Api<K>, objects: impl Iterator<Item = &'a K>) -> Result<()>
where
    K: kube::Resource + Clone + serde::de::DeserializeOwned + std::fmt::Debug + 'a,
{
    let delete = |it: &K| {
        let preconditions = Preconditions { resource_version: it.resource_version(), uid: it.uid() };
        let (name, params) = (it.name_any(), DeleteParams::default().preconditions(preconditions));
        ask(async move {
            match api.delete_opt(&name, &params).await {
                Err(kube::Error::Api(status)) if status.is_conflict() => Ok(()),
                outcome => outcome.map(drop),
            }
        })
    };
    try_join_all(Vec::from_iter(objects.take(MOST_IN_A_SWEEP).map(delete))).await.map(drop)
}

#[test]
fn time_in_which_the_server_held_everybody_up_counts_for_little() {
    let (mut seen, start) = (Seen::default(), Instant::now());
    let silences = [(0, "1"), (3, "1"), (43, "1"), (46, "1"), (49, "2")].map(|(at, beat)| {
        seen.handle_sweep([("a".into(), Some(beat.into()))].into_iter(), start + Duration::from_secs(at));
        seen.beats["a"].1.as_secs()
    });
    assert_eq!(silences, [0, 3, 8, 11, 0]);
}
