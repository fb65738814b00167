//! Turns what a driver hears, or fails to hear, into the view that the agent acts on.

use std::{
    collections::HashSet,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep_until},
};

use crate::{MAX_PEERS, Peer, View, departures::Departures, memory};

/// Remembered peers are nearly always right, so there is little to gain by waiting for better.
const WAIT_WITH_MEMORY: Duration = Duration::from_secs(1);
/// Each agent that thinks itself alone reads a copy from storage. So this outlasts a registry that is restarting, or
/// short of CPU in a mass start. It begins again with each sign of life.
const WAIT_WITHOUT: Duration = Duration::from_secs(30);
/// No load may go a minute without a chunk, whatever the registry does.
const LONGEST_WAIT: Duration = Duration::from_secs(50);
/// From this many members on, a domain is a crowd by itself.
const CROWD: usize = 64;
/// After the registry has forgotten everyone, peers get three leases' time to come back.
const LINGER: Duration = Duration::from_secs(30);

/// A driver's way to tell the publisher.
#[derive(Clone)]
pub struct Reporter {
    /// Unbounded, because its reader never waits for anything else and a backend waits between reports.
    reports: mpsc::UnboundedSender<Report>,
    /// The text of the record, once the registry has answered.
    stored: watch::Sender<Option<String>>,
    pub labels: crate::Labels,
    current: Arc<AtomicBool>,
    /// We are registered, but hear no news.
    stalled: Arc<AtomicBool>,
    /// It lists a whole council of domains, or a crowd in ours.
    large: Arc<AtomicBool>,
    /// When we last found that the registry had dropped us.
    forgotten: watch::Sender<Option<Instant>>,
    /// The peers of our last life, and until when they may be slower to register than we were.
    remembered: Arc<(View, Instant)>,
    departures: Arc<Mutex<Departures>>,
}

enum Report {
    Failed,
    Answered,
    Listed {
        view: View,
        term: Term,
    },
    /// Answered once every earlier report shows in the view.
    Flush(oneshot::Sender<()>),
}

/// Changes whenever we have had to register anew. Others may then be missing for the same reason.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Term {
    pub lease: i64,
    pub entry: i64,
}

pub fn start(
    me: Peer,
    labels: crate::Labels,
    state_dir: Option<PathBuf>,
) -> (Reporter, watch::Receiver<Option<View>>) {
    let (reports, inbox) = mpsc::unbounded_channel();
    let (views, view) = watch::channel(None);
    let remembered = state_dir.as_deref().and_then(|dir| memory::recall(dir, &me));
    if let Some(dir) = state_dir {
        tokio::spawn(memory::keep(dir, view.clone()));
    }
    tokio::spawn(run(Publisher::new(me, remembered.clone(), Instant::now()), inbox, views));
    let remembered = Arc::new((remembered.unwrap_or_default(), Instant::now() + LINGER));
    let (stored, current, stalled, large, forgotten) = Default::default();
    let departures = Arc::<Mutex<Departures>>::default();
    departures.lock().handle_view(&remembered.0, Instant::now());
    (Reporter { labels, reports, stored, current, stalled, large, forgotten, remembered, departures }, view)
}

async fn run(
    mut publisher: Publisher,
    mut inbox: mpsc::UnboundedReceiver<Report>,
    views: watch::Sender<Option<View>>,
) {
    loop {
        let deadline = publisher.deadline();
        tokio::select! {
            biased;
            report = inbox.recv() => match report {
                Some(report) => publisher.handle_report(report, Instant::now()),
                None => return,
            },
            () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                publisher.handle_time(Instant::now());
            }
        }
        let view = publisher.view();
        if *views.borrow() != view {
            views.send_replace(view);
        }
    }
}

impl Reporter {
    pub fn failed(&self) {
        self.current.store(false, Relaxed);
        self.set_stalled(false);
        _ = self.reports.send(Report::Failed);
    }

    /// The registry is at work, though it has yet to give a view.
    pub fn answered(&self) {
        if !self.is_current() {
            _ = self.reports.send(Report::Answered);
        }
    }

    /// Returns what it was before.
    pub fn set_stalled(&self, is_stalled: bool) -> bool {
        self.stalled.swap(is_stalled, Relaxed)
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled.load(Relaxed)
    }

    pub fn forgotten(&self) {
        self.forgotten.send_replace(Some(Instant::now()));
        self.emptied();
    }

    /// The registry has lost data, though perhaps before this agent started.
    pub fn emptied(&self) {
        self.departures.lock().handle_loss(Instant::now());
    }

    pub fn was_lately_forgotten(&self) -> bool {
        self.forgotten.borrow().is_some_and(|at| at.elapsed() < LINGER)
    }

    pub fn lately_remembered(&self) -> Option<&View> {
        let (view, until) = &*self.remembered;
        (Instant::now() < *until).then_some(view)
    }

    pub fn missing_since_a_loss(&self) -> Vec<Peer> {
        self.departures.lock().since_a_loss(Instant::now())
    }

    pub fn listed(&self, view: View, term: Term) {
        self.departures.lock().handle_view(&view, Instant::now());
        self.current.store(true, Relaxed);
        self.large.store(
            view.seats.len() >= chainload_chain::council::SIZE || view.members.len() >= CROWD,
            Relaxed,
        );
        _ = self.reports.send(Report::Listed { view, term });
    }

    pub fn flush(&self, done: oneshot::Sender<()>) {
        _ = self.reports.send(Report::Flush(done));
    }

    pub fn is_current(&self) -> bool {
        self.current.load(Relaxed)
    }

    pub fn is_fleet_large(&self) -> bool {
        self.large.load(Relaxed)
    }

    pub fn watch_stored(&self) -> watch::Receiver<Option<String>> {
        self.stored.subscribe()
    }

    /// Takes the stored record's text, which is empty if there is none.
    pub fn stored(&self, text: &str) {
        if self.stored.borrow().as_deref() != Some(text) {
            self.stored.send_replace(Some(text.into()));
        }
    }
}

struct Publisher {
    me: Peer,
    /// What to publish if nothing has been listed by `give_up`.
    remembered: Option<View>,
    give_up: Instant,
    began: Instant,
    listed: Option<View>,
    term: Option<Term>,
    /// Known before the last rejoin, and not listed since.
    lingering: View,
    linger_until: Option<Instant>,
}

impl Publisher {
    fn new(me: Peer, remembered: Option<View>, now: Instant) -> Self {
        let give_up = now + if remembered.is_some() { WAIT_WITH_MEMORY } else { WAIT_WITHOUT };
        Self {
            me,
            remembered,
            give_up,
            began: now,
            listed: None,
            term: None,
            lingering: View::default(),
            linger_until: None,
        }
    }

    fn handle_report(&mut self, report: Report, now: Instant) {
        match report {
            Report::Failed if self.remembered.is_some() => self.give_up = now,
            Report::Answered if self.remembered.is_none() => {
                self.give_up = (now + WAIT_WITHOUT).min(self.began + LONGEST_WAIT);
            }
            Report::Failed | Report::Answered => {}
            Report::Flush(done) => _ = done.send(()),
            Report::Listed { view, term } => {
                let rejoined = self.term.replace(term) != Some(term);
                if let Some(before) = self.view().filter(|_| rejoined) {
                    (self.lingering, self.linger_until) = (before, Some(now + LINGER));
                }
                let nodes: HashSet<_> = view.members.iter().map(|peer| &peer.node).collect();
                let domains: HashSet<_> = view.seats.iter().map(|peer| &peer.domain).collect();
                self.lingering.members.retain(|old| !nodes.contains(&old.node));
                self.lingering.seats.retain(|old| !domains.contains(&old.domain));
                // Or each rejoin could add a whole list.
                self.lingering.members.truncate(MAX_PEERS.saturating_sub(view.members.len()));
                self.lingering.seats.truncate(MAX_PEERS.saturating_sub(view.seats.len()));
                // Our own domain's seat follows from its members, and needs no guess.
                self.lingering.seats.retain(|old| old.domain != self.me.domain);
                self.listed = Some(view);
            }
        }
    }

    fn deadline(&self) -> Option<Instant> {
        if self.listed.is_none() { Some(self.give_up) } else { self.linger_until }
    }

    fn handle_time(&mut self, now: Instant) {
        if self.listed.is_none() && now >= self.give_up {
            let view =
                self.remembered.take().unwrap_or_else(|| View { is_guess: true, ..View::alone(&self.me) });
            let (members, seats) = (view.members.len(), view.seats.len());
            tracing::warn!(members, seats, "no answer from the registry; going on with the peers last known");
            self.listed = Some(view);
        }
        if self.linger_until.take_if(|until| now >= *until).is_some() {
            self.lingering = View::default();
        }
    }

    fn view(&self) -> Option<View> {
        let listed = self.listed.as_ref()?;
        let me = &self.me;
        // An entry with our name or our address is us, or is left from an earlier life, unless both are listed.
        let named: HashSet<_> = listed.members.iter().filter(|peer| peer.node == me.node).collect();
        let is_namesake = |peer: &Peer| named.contains(me) && named.contains(peer);
        let is_me = |peer: &Peer| {
            peer.domain == me.domain && (peer.addr == me.addr || (peer.node == me.node && !is_namesake(peer)))
        };
        let tidy = |lists: [&[Peer]; 3]| {
            let mut seen = HashSet::new();
            let peers = lists.into_iter().flatten().map(|peer| if is_me(peer) { me } else { peer });
            peers
                .filter(|peer| (*peer == me || peer.addr != me.addr) && seen.insert(peer.addr))
                .cloned()
                .collect()
        };
        Some(View {
            members: tidy([&listed.members, &self.lingering.members, std::slice::from_ref(me)]),
            seats: tidy([&listed.seats, &self.lingering.seats, &[]]),
            is_guess: listed.is_guess,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(number: u8) -> Peer {
        Peer { node: number.to_string(), domain: "rack".into(), addr: ([10, 0, 0, number], 1).into() }
    }

    fn listing(members: &[Peer], lease: i64) -> Report {
        Report::Listed { view: View::new(members.into(), vec![]), term: Term { lease, entry: 1 } }
    }

    #[test]
    fn a_slow_or_unreachable_registry_is_awaited_for_half_a_minute_unless_peers_are_remembered() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let wait = |remembered: bool, reports: Vec<Report>| {
            let mut publisher = Publisher::new(peer(1), remembered.then(View::default), start);
            reports.into_iter().for_each(|report| publisher.handle_report(report, start + second / 2));
            (publisher.deadline().unwrap() - start).as_secs_f64()
        };
        assert_eq!(wait(false, vec![Report::Failed]), 30.0);
        assert_eq!(wait(false, vec![]), 30.0);
        assert_eq!(wait(true, vec![]), 1.0);
        assert_eq!(wait(true, vec![Report::Failed]), 0.5);
    }

    #[test]
    fn a_registry_that_is_answering_is_awaited_for_longer_but_not_for_a_minute() {
        let start = Instant::now();
        let wait = |remembered: bool, at| {
            let mut publisher = Publisher::new(peer(1), remembered.then(View::default), start);
            publisher.handle_report(Report::Answered, start + Duration::from_millis(at));
            (publisher.deadline().unwrap() - start).as_secs()
        };
        assert_eq!([wait(false, 10_000), wait(false, 29_000), wait(true, 500)], [40, 50, 1]);
    }

    #[test]
    fn peers_linger_only_after_a_rejoin_and_only_until_they_are_seen_or_time_is_up() {
        let now = Instant::now();
        let mut publisher = Publisher::new(peer(1), None, now);
        let mut step = |members: &[u8], lease| {
            publisher.handle_report(listing(&Vec::from_iter(members.iter().copied().map(peer)), lease), now);
            publisher.view().unwrap().members
        };
        step(&[4, 3, 2, 1], 1);
        assert_eq!(step(&[3, 2, 1], 1), [3, 2, 1].map(peer));
        assert_eq!(step(&[1], 2), [1, 3, 2].map(peer));
        assert_eq!(step(&[1, 2], 2), [1, 2, 3].map(peer));
        assert_eq!(step(&[1], 2), [1, 3].map(peer));
        publisher.handle_time(publisher.deadline().unwrap());
        assert_eq!((publisher.view().unwrap().members, publisher.deadline()), (vec![peer(1)], None));
    }

    #[test]
    fn an_earlier_life_under_another_name_is_not_a_peer() {
        let mut publisher = Publisher::new(peer(1), None, Instant::now());
        let earlier = Peer { node: "old".into(), ..peer(1) };
        publisher.handle_report(listing(&[earlier, peer(2), peer(1)], 1), Instant::now());
        assert_eq!(publisher.view().unwrap().members, [1, 2].map(peer));
    }
}
