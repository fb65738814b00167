//! The agent's one [`Index`], and the task that feeds it and carries out its actions.

pub mod shared_cap;

use std::{collections::HashMap, sync::Arc, time::Instant};

use chainload_chain::{Action, Event, Index, Node};
use chainload_model::Digest;
use tokio::{
    sync::{mpsc, watch},
    time::MissedTickBehavior,
};

use crate::{
    context::Context,
    control::{hearing::SLICE, lines::Lines},
    input::{Inbox, Input},
};

struct Indexer {
    context: Arc<Context>,
    began: Instant,
    index: Index,
    lines: Lines,
    /// Those that are involved in their versions.
    sessions: HashMap<Digest, Inbox>,
    /// Our versions may have changed since the index was told them.
    is_stale: bool,
}

/// Runs for as long as the agent does, and sleeps while no version is being planned.
pub async fn run(context: Arc<Context>, mut inputs: mpsc::UnboundedReceiver<Input>) {
    let (mut view, mut losses) = (context.membership.view.clone(), context.cache.losses());
    let ((reads, asked), (counted, mut domains)) = (watch::channel(false), watch::channel(1));
    if !context.config.cross_domain && context.config.max_storage_rate.is_some() {
        tokio::spawn(shared_cap::count(context.caller.clone(), context.membership.clone(), asked, counted));
    }
    let mut it = Indexer {
        began: Instant::now(),
        index: Index::new(context.caller.me, context.config.budget(), Default::default()),
        lines: Lines::new(context.switchboard.clone(), context.index.clone(), None),
        sessions: HashMap::new(),
        is_stale: true,
        context,
    };
    let (mut ticker, mut batch) = (tokio::time::interval(Node::TICK), Vec::new());
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    view.mark_changed();
    loop {
        let mut is_tick = false;
        tokio::select! {
            _ = inputs.recv_many(&mut batch, 256) => {}
            Ok(()) = view.changed(), if !it.index.is_idle() => view.mark_changed(),
            Ok(()) = domains.changed() => it.index.set_reading_domains(*domains.borrow()),
            _ = losses.recv() => it.is_stale = true,
            _ = ticker.tick(), if !it.index.is_idle() => is_tick = true,
            () = std::future::ready(()), if it.lines.hearing.is_behind => {}
        }
        // We may be about to answer for a mate that has only just started.
        if let Some(refresher) = it.context.membership.refresher.get()
            && it.index.is_idle()
            && batch.iter().any(|input| matches!(input, Input::Accepted(..)))
        {
            refresher.refresh().await;
        }
        // A roll must not be made from an older view than its caller has seen.
        let directory = Some(view.borrow_and_update())
            .filter(|view| view.has_changed())
            .and_then(|view| view.as_ref().map(|view| it.context.membership.directory_of(view)));
        directory.into_iter().for_each(|directory| it.tell(Event::Directory(directory)));
        let began = Instant::now();
        batch.drain(..).for_each(|input| it.handle_input(input));
        it.take_turn(is_tick);
        let is_reading = it.index.is_reading();
        reads.send_if_modified(|was| std::mem::replace(was, is_reading) != is_reading);
        if began.elapsed() >= SLICE {
            tokio::task::yield_now().await;
        }
    }
}

impl Indexer {
    fn tell(&mut self, event: Event) {
        self.index.handle(self.began.elapsed(), event);
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Event(event) => self.tell(event),
            Input::Heard(heard) => self.lines.hearing.push(heard),
            Input::Accepted(peer, carrier, share) => {
                self.lines.accept(self.index.accept(self.began.elapsed()), peer, carrier, share);
                self.is_stale = true;
            }
            Input::Involved(version, session) => {
                self.sessions.insert(version, session);
                self.index.forget(version);
                self.is_stale = true;
            }
            Input::Request(version, _) if !self.sessions.contains_key(&version) => {}
            Input::Request(version, request) => {
                self.index.handle_request(self.began.elapsed(), version, request)
            }
            _ => unreachable!("that is for a version's session"),
        }
    }

    fn take_turn(&mut self, is_tick: bool) {
        let context = self.context.clone();
        let (cache, link, debts) = (&context.cache, &context.traffic.link, &context.switchboard.debts);
        if is_tick || self.is_stale {
            for (version, _) in self.sessions.extract_if(|_, session| session.is_closed()) {
                self.index.forget(version);
                self.is_stale = true;
            }
        }
        if self.index.is_watched() && std::mem::take(&mut self.is_stale) {
            self.index
                .set_versions(self.sessions.keys().copied().chain(link.remembered()).chain(cache.digests()));
        }
        let mut watch = None;
        let speakers = self.lines.hear(&mut watch, |event| self.index.handle(self.began.elapsed(), event));
        if is_tick {
            link.inform(&mut self.index);
            self.tell(Event::Tick);
        }
        while let Some(action) = self.index.poll_action() {
            match action {
                Action::Open(conn, peer) => self.lines.open(conn, peer, None),
                Action::Send(conn, message) if !self.lines.send(conn, &message) => {
                    self.tell(Event::Closed(conn))
                }
                Action::Send(..) => {}
                Action::Close(conn) => self.lines.close(conn),
                other => unreachable!("an index does not {other:?}"),
            }
        }
        for (version, answer) in self.index.take_answers() {
            _ = self.sessions[&version].send(Input::Event(answer));
        }
        if let Some(mut watch) = watch.filter(|_| !is_tick) {
            debts.charge(speakers.into_iter(), watch.lap());
        }
    }
}
