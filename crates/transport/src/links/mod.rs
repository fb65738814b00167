//! Fetching from one peer over several links, each a pair of cards with a [`Pipe`] of its own.
//!
//! `pairing` finds the links, and `pace` shares the chunks among them. A link that fails or is stuck is closed, its chunks are
//! asked for on the others, and it is tried again. Until a link has delivered, it gets one chunk at a time, and none that
//! was given back: a card may pass a handshake and drop larger packets. What no link takes comes from the peer's own address.

pub mod numa;
mod pace;
mod pairing;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use chainload_model::Digest;
use chainload_wire::Pair;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use self::{pace::Pace, pairing::Pairing};
use crate::{Job, Pipe, Tcp, Transport};

const TICK: Duration = Duration::from_millis(25);
const IDLE: Duration = Duration::from_secs(5);
/// After this, TCP would wait ever longer to try again.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Dropping it aborts its fetches.
pub struct Spread {
    source: (SocketAddr, Digest, Arc<Tcp>),
    task: Option<(mpsc::UnboundedSender<Input>, AbortOnDropHandle<()>)>,
}

enum Input {
    Fetch(Job, bool),
    /// The link of this number is done with a chunk of this length.
    Ended(u64, u32),
    /// It has given the job back, which a link had failed before, or not.
    Returned(u64, Job, bool),
}

struct Links {
    source: (SocketAddr, Digest, Arc<Tcp>),
    inputs: mpsc::UnboundedSender<Input>,
    links: Vec<Link>,
    pairing: Pairing,
    opened: u64,
    is_contested: bool,
    /// The last speed that was known of the best link.
    best: Option<f64>,
}

struct Link {
    number: u64,
    /// `None` for the way to the peer's own address.
    pair: Option<Pair>,
    pipe: Pipe,
    pace: Pace,
    has_delivered: bool,
}

impl Spread {
    pub fn new(peer: SocketAddr, version: Digest, tcp: Arc<Tcp>) -> Self {
        Self { source: (peer, version, tcp), task: None }
    }
}

impl Transport for Spread {
    fn fetch(&mut self, job: Job, is_contested: bool) {
        self.task.take_if(|(inputs, _)| inputs.is_closed());
        let (inputs, _) = self.task.get_or_insert_with(|| {
            let (inputs, taken) = mpsc::unbounded_channel();
            let (source, (links, pairing, opened, best)) = (self.source.clone(), Default::default());
            let links = Links { source, inputs: inputs.clone(), links, pairing, opened, is_contested, best };
            (inputs, AbortOnDropHandle::new(tokio::spawn(links.run(taken))))
        });
        _ = inputs.send(Input::Fetch(job, is_contested));
    }

    fn is_closed(&self) -> bool {
        self.task.as_ref().is_none_or(|(inputs, _)| inputs.is_closed())
    }
}

impl Links {
    async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        let (began, mut ticks, mut probes) = (Instant::now(), interval(TICK), JoinSet::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut last_input, mut next_search) = (began, began);
        loop {
            let is_busy = self.links.iter().any(|link| !link.pace.is_idle());
            tokio::select! {
                biased;
                Some(input) = inputs.recv() => {
                    last_input = Instant::now();
                    self.handle(input, began.elapsed());
                }
                Some(Ok((pair, is_reached))) = probes.join_next() => match is_reached {
                    true => self.open(Some(pair)),
                    false => self.pairing.handle_unreachable(pair, began.elapsed()),
                },
                _ = ticks.tick(), if is_busy => self.close_stuck(began.elapsed()),
                () = tokio::time::sleep_until(last_input + IDLE), if !is_busy => return,
            }
            if next_search <= Instant::now() {
                next_search = Instant::now() + TICK;
                let (peer, _, tcp) = &self.source;
                for pair in self.pairing.poll(tcp.caller.dialer.cards().pairs(*peer), began.elapsed()) {
                    probes.spawn(probe(tcp.clone(), *peer, pair));
                }
            }
        }
    }

    fn handle(&mut self, input: Input, now: Duration) {
        let place = |number| self.links.iter().position(|link| link.number == number);
        match input {
            Input::Fetch(job, is_contested) => {
                self.is_contested = is_contested;
                self.ask(job, None, now);
            }
            Input::Ended(number, len) => {
                let Some(place) = place(number) else { return };
                let Link { pace, pair, has_delivered, .. } = &mut self.links[place];
                *has_delivered = true;
                pace.handle_delivered(len, now);
                if let Some(pair) = pair {
                    self.source.2.caller.dialer.cards().own()[pair.ours]
                        .received_bytes
                        .fetch_add(len.into(), Relaxed);
                }
            }
            // We closed it, so nothing is known against the peer.
            Input::Returned(number, job, has_failed) if place(number).is_none() => {
                self.ask(job, Some(has_failed), now)
            }
            // If a second link fails the job, or the only one does, the trouble is the peer's, and the session is told.
            Input::Returned(number, job, has_failed) => {
                let place = place(number).expect("it is open");
                if self.links[place].pair.is_some() {
                    self.close(place, now);
                } else {
                    self.links[place].pace.handle_withdrawn(job.chunk.len);
                    if !self.has_sound_pair() {
                        return;
                    }
                }
                if !has_failed {
                    self.ask(job, Some(true), now);
                }
            }
        }
    }

    /// A job that was `returned` comes with whether a link had failed it.
    fn ask(&mut self, mut job: Job, returned: Option<bool>, now: Duration) {
        let is_fit = |link: &Link| link.has_delivered || link.pace.is_idle() && returned.is_none();
        let fit = self.links.iter().enumerate().filter(|(_, link)| is_fit(link));
        let paired = Vec::from_iter(fit.filter_map(|(at, it)| Some((at, it.pair?))));
        // Every node gives a chunk the same home, so a relay sends it on by a card beside its pages.
        let nodes = BTreeSet::from_iter(paired.iter().map(|(_, pair)| pair.theirs.numa_node));
        let home = nodes.iter().nth(job.id as usize % nodes.len().max(1));
        let paces =
            paired.iter().map(|(at, pair)| (self.links[*at].pace, Some(&pair.theirs.numa_node) == home));
        let chosen = pace::soonest(&Vec::from_iter(paces), job.chunk.len, now).map(|it| paired[it].0);
        let chosen =
            chosen.or_else(|| self.links.iter().position(|it| it.pair.is_none())).unwrap_or_else(|| {
                self.open(None);
                self.links.len() - 1
            });
        let (link, inputs) = (&mut self.links[chosen], self.inputs.clone());
        let (number, len, has_failed) = (link.number, job.chunk.len, returned == Some(true));
        job.watch(move |returned| {
            _ = inputs.send(
                returned.map_or(Input::Ended(number, len), |job| Input::Returned(number, job, has_failed)),
            );
        });
        link.pace.handle_asked(len, now);
        link.pipe.fetch(job, self.is_contested);
    }

    fn open(&mut self, pair: Option<Pair>) {
        let (peer, version, tcp) = self.source.clone();
        self.opened += 1;
        let pipe = Pipe::new(peer, version, tcp).by(pair);
        self.links.push(Link {
            number: self.opened,
            pair,
            pipe,
            pace: Pace::default(),
            has_delivered: false,
        });
    }

    fn has_sound_pair(&self) -> bool {
        self.links.iter().any(|link| link.pair.is_some() && link.has_delivered)
    }

    /// The last way to a peer is left to the patience of its pipe.
    fn close_stuck(&mut self, now: Duration) {
        self.best = pace::best_speed(self.links.iter().map(|link| link.pace), now).or(self.best);
        for place in (0..self.links.len()).rev() {
            let link = &self.links[place];
            if link.pace.is_stuck(self.best, now) && (link.pair.is_some() || self.has_sound_pair()) {
                self.close(place, now);
            }
        }
    }

    /// Its jobs come back as its streams end.
    fn close(&mut self, place: usize, now: Duration) {
        let Some(pair) = self.links.remove(place).pair else { return };
        let (peer, _, tcp) = &self.source;
        let card = &tcp.caller.dialer.cards().own()[pair.ours];
        tracing::debug!(%peer, from = card.name, to = %pair.theirs.addr, "giving up a link for now");
        card.losses.fetch_add(1, Relaxed);
        self.pairing.handle_lost(pair, now);
    }
}

async fn probe(tcp: Arc<Tcp>, peer: SocketAddr, pair: Pair) -> (Pair, bool) {
    let Ok(_room) = tcp.caller.room_for_stream(1) else { return (pair, false) };
    (pair, matches!(timeout(PROBE_TIMEOUT, tcp.caller.dialer.dial_by(pair, peer)).await, Ok(Ok(_))))
}
