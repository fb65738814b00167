//! Membership over one connection: register, mirror our part of etcd, and keep the lease alive.
//! Any failure ends the session, and the next one lists everything again.

use std::{convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration};

use chainload_chain::council::{self, Move};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::{Status, Streaming};

use super::{
    Etcd,
    client::{Client, RANGE, TXN, WATCH, ask, is_full},
    keys,
    liveness::{Leases, PROBE_EVERY},
    messages::*,
    mirror::{Mirror, is_cut_by_etcd},
};
use crate::{
    Peer, View,
    publisher::{Reporter, Term},
};

/// Changes come in bursts, and each new view costs time in proportion to its size.
const GATHER: Duration = Duration::from_millis(50);
/// Everyone hears of each move on the council, so in a mass start they must not chase every new seat.
const MOVE_EVERY: Duration = Duration::from_millis(250);
/// At most, while a list is too long to be kept whole.
const LIST_EVERY: Duration = Duration::from_secs(10);

type Parse = fn(&KeyValue) -> Option<Peer>;

pub struct Session<'a> {
    client: &'a Client,
    me: &'a Peer,
    etcd: &'a Etcd,
    lease: i64,
    long_lease: i64,
    /// Our entry among the members.
    entry: Put,
    /// Our domain's members, the councils, the record and, if we are on a council, its seats.
    mirror: Mirror,
    has_seat: bool,
    has_warned: bool,
}

impl<'a> Session<'a> {
    pub async fn run(
        etcd: &'a Etcd,
        client: &'a Client,
        me: &'a Peer,
        reporter: &Reporter,
    ) -> Result<Infallible, Status> {
        loop {
            let earlier = *etcd.leases.lock();
            let held = earlier.unwrap_or_else(Leases::draw);
            let mut session = Self::new(client, me, held, etcd);
            let following = async {
                if earlier.is_none() {
                    held.grant(client).await?;
                    *etcd.leases.lock() = Some(held);
                    reporter.answered();
                }
                let mut revision = session.register(reporter).await?;
                tracing::info!(rank = session.rank(), "registered in etcd");
                loop {
                    session.follow(revision, reporter).await?;
                    revision = session.register(reporter).await?;
                }
            };
            // To register may take longer than a lease lasts.
            let Err::<Infallible, _>(failure) = tokio::select! {
                failure = held.renew(client) => failure,
                failure = following => failure,
            };
            if !Leases::are_lost(&failure) {
                return Err(failure);
            }
            *etcd.leases.lock() = None;
            if etcd.created.load(Relaxed) != 0 {
                reporter.forgotten();
            }
            if earlier.is_none() || reporter.is_current() {
                return Err(failure);
            }
        }
    }

    fn new(
        client: &'a Client,
        me: &'a Peer,
        Leases { short: lease, long: long_lease }: Leases,
        etcd: &'a Etcd,
    ) -> Self {
        let entry = keys::put_member(me, lease);
        Self {
            client,
            me,
            etcd,
            lease,
            long_lease,
            entry,
            mirror: empty_mirror(me, lease),
            has_seat: false,
            has_warned: false,
        }
    }

    /// Joins and lists in one transaction, in which the first member of a domain also takes its seat and
    /// tries for a chair on the council. So the council of a new fleet is never seen empty.
    /// Writing over our own key keeps its creation revision, so a quick restart costs no seniority.
    async fn register(&mut self, reporter: &Reporter) -> Result<i64, Status> {
        let domain = keys::domain_prefix(&self.me.domain);
        let seat = keys::put_seat(self.me, self.lease).into();
        let chair = self.claim(keys::chair("", fastrand::usize(..council::SIZE)), 0).into();
        let lists: Vec<_> = prefixes(self.me).map(|prefix| Step::from(Range::under(&prefix))).collect();
        let join =
            [self.put_entry().into(), keys::put_mark(self.me, &reporter.labels, self.long_lease).into()];
        let txn = Txn {
            condition: Some(Compare::nothing_under(&domain)),
            then: [&join, &[seat, chair][..], &lists].concat(),
            otherwise: [&join[..], &lists].concat(),
        };
        let done: TxnDone = match self.client.call(TXN, txn).await {
            Err(full) if is_full(&full) => return self.carry_on(full).await,
            outcome => outcome?,
        };
        self.has_seat = done.succeeded;
        let revision = done.header.unwrap_or_default().revision;
        let lists = done.steps.into_iter().filter_map(|step| Some(step.ranged?.kvs)).collect();
        self.start_mirror(lists, revision).await?;
        Ok(revision)
    }

    /// A full etcd still answers reads and renewals, so an entry that we have can be kept.
    async fn carry_on(&mut self, full: Status) -> Result<i64, Status> {
        let prefixes: Vec<_> = prefixes(self.me).collect();
        let (revision, lists) =
            self.client.list(&Vec::from_iter(prefixes.iter().map(String::as_str))).await?;
        self.has_seat = false;
        self.start_mirror(lists, revision).await?;
        if self.own_entry().is_none_or(|entry| entry.lease != self.lease) {
            return Err(full);
        }
        self.warn_of_fullness();
        Ok(revision)
    }

    async fn start_mirror(&mut self, lists: Vec<Vec<KeyValue>>, revision: i64) -> Result<(), Status> {
        self.mirror = empty_mirror(self.me, self.lease);
        let may_lack_ours = lists.iter().any(|list| is_cut_by_etcd(list));
        lists.into_iter().for_each(|list| self.mirror.copy(list));
        if may_lack_ours {
            for key in self.mirror.own_keys() {
                let own: Ranged = self.client.call(RANGE, Range::only(&key).at(revision)).await?;
                self.mirror.copy(own.kvs);
            }
        }
        let namesake = keys::put_namesake(self.me, self.lease);
        if self.mirror.get(&namesake.key).is_some() {
            self.entry = namesake;
        }
        Ok(())
    }

    fn warn_of_fullness(&mut self) {
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::error!(
                "etcd is full: no agent can join, and no fleet command be recorded, until it is compacted"
            );
        }
    }

    /// Once we have made way for a namesake, we never take the key back.
    fn put_entry(&self) -> Txn {
        let namesake = keys::put_namesake(self.me, self.lease);
        if self.entry.key == namesake.key {
            return Txn::always(vec![namesake.into()]);
        }
        Txn::only_if(Compare::leased(&namesake.key, 0), vec![self.entry.clone().into()])
    }

    /// Returns when we should register again, or be watching other seats than we are.
    async fn follow(&mut self, revision: i64, reporter: &Reporter) -> Result<(), Status> {
        self.check_entry(reporter);
        let (watches, requests) = unbounded();
        prefixes(self.me).for_each(|prefix| ask(&watches, Watch::under(&prefix, revision)));
        let mut watched = self.take_office(None, &watches).await?;
        self.report(reporter);

        let mut changes: Streaming<Watched> = self.client.stream(WATCH, requests).await?;
        let (mut move_at, list_at) = (Instant::now() + MOVE_EVERY, Instant::now() + LIST_EVERY);
        loop {
            let next_move = self.me.scopes().find_map(|scope| self.next_move(scope));
            tokio::select! {
                change = changes.message() => {
                    self.apply(change?)?;
                    let until = Instant::now() + GATHER;
                    while let Ok(change) = timeout_at(until, changes.message()).await {
                        self.apply(change?)?;
                    }
                }
                () = sleep_until(move_at), if next_move.is_some() => {
                    let moved = self.try_for(next_move.unwrap_or_default()).await?.succeeded;
                    move_at = Instant::now() + if moved { MOVE_EVERY } else { MOVE_EVERY * 4 };
                }
                // To try again for what a full etcd refused.
                () = sleep(PROBE_EVERY) => {}
            }
            self.check_entry(reporter);
            let entry = self.own_entry().ok_or_else(|| Status::not_found("our entry is gone"))?;
            if entry.lease != self.lease {
                let (node, addr) = (&self.me.node, String::from_utf8_lossy(&entry.value));
                tracing::error!(node, %addr, "another agent has taken this node's name; give each its own");
                self.entry = keys::put_namesake(self.me, self.lease);
                self.etcd.created.store(0, Relaxed);
                return Ok(());
            }
            watched = self.take_office(watched, &watches).await?;
            if watched != self.widest_office() || (self.mirror.is_stale() && Instant::now() >= list_at) {
                return Ok(());
            }
            self.report(reporter);
        }
    }

    /// If ours is gone, or has had to be created anew, those of others may have been deleted with it.
    fn check_entry(&self, reporter: &Reporter) {
        let now = self.own_entry().map_or(0, |entry| entry.create_revision);
        if ![0, now].contains(&self.etcd.created.load(Relaxed)) {
            reporter.forgotten();
        }
        // While it is gone the last one stands, so that the doubt lasts from our return.
        if now != 0 {
            self.etcd.created.store(now, Relaxed);
        }
    }

    /// Takes the seat and the chairs that are due to us. A councillor may be chosen to plan as soon as it
    /// has a view, so it lists the seats first. Returns the scope whose seats we are watching.
    async fn take_office(
        &mut self,
        watched: Option<&'a str>,
        watches: &UnboundedSender<Watch>,
    ) -> Result<Option<&'a str>, Status> {
        let is_senior = self.rank() == 0 && self.own_entry().is_some_and(|entry| entry.lease == self.lease);
        if is_senior && !self.has_seat {
            // A seat shares its holder's lease, so it goes when the holder's membership does.
            let is_member = Compare::leased(&self.entry.key, self.lease);
            let take = Txn::only_if(is_member, vec![keys::put_seat(self.me, self.lease).into()]);
            self.has_seat = self.try_for(take).await?.succeeded;
        }
        for scope in self.me.scopes().filter(|_| is_senior) {
            let Some(mut claim) = self.next_claim(scope) else { continue };
            // If another is quicker, the watch says so, and we come here again.
            claim.then.push(Range::under(&keys::council_prefix(scope)).into());
            let done = self.try_for(claim).await?;
            done.steps.into_iter().filter_map(|step| step.ranged).for_each(|list| self.mirror.copy(list.kvs));
        }
        let Some(scope) = self.widest_office().filter(|_| watched.is_none()) else { return Ok(watched) };
        let prefix = keys::seats_prefix(scope);
        let seats: Ranged = self.client.call(RANGE, Range::under(&prefix)).await?;
        ask(watches, Watch::under(&prefix, seats.header.unwrap_or_default().revision));
        self.mirror.copy(seats.kvs);
        Ok(Some(scope))
    }

    /// A full etcd refuses an office. That is not worth our membership.
    async fn try_for(&mut self, office: Txn) -> Result<TxnDone, Status> {
        match self.client.call(TXN, office).await {
            Err(status) if is_full(&status) => {
                self.warn_of_fullness();
                Ok(TxnDone::default())
            }
            outcome => outcome,
        }
    }

    /// For the chair of our earlier life, or else any that is vacant.
    fn next_claim(&self, scope: &str) -> Option<Txn> {
        if self.is_councillor(scope) {
            return None;
        }
        let chairs = (0..council::SIZE).map(|number| keys::chair(scope, number));
        let chairs = chairs.map(|key| (self.mirror.get(&key), key));
        let (taken, vacant): (Vec<_>, Vec<_>) = chairs.partition(|(entry, _)| entry.is_some());
        let is_ours = |peer: Peer| peer.domain == self.me.domain;
        let earlier =
            taken.into_iter().find(|(entry, _)| entry.and_then(keys::councillor).is_some_and(is_ours));
        let (entry, chair) = earlier.or_else(|| fastrand::choice(vacant))?;
        Some(self.claim(chair, entry.map_or(0, |entry| entry.lease)))
    }

    fn claim(&self, chair: String, from_lease: i64) -> Txn {
        let is_unchanged = Compare::leased(&chair, from_lease);
        Txn::only_if(is_unchanged, vec![keys::put_councillor(chair, self.me, self.lease).into()])
    }

    /// The first councillor's duty. A chair that is written over keeps its place in the order.
    fn next_move(&self, scope: &str) -> Option<Txn> {
        let council = self.council(scope);
        council.first().filter(|(_, entry)| entry.lease == self.lease)?;
        let seats = self.by_seniority(&keys::seats_prefix(scope), keys::seat);
        let leases = |list: &[(Peer, &KeyValue)]| Vec::from_iter(list.iter().map(|(_, entry)| entry.lease));
        let Move { place, seat } = council::next_move(&leases(&council), &leases(&seats))?;
        let (chair, (peer, seat)) = (String::from_utf8(council[place].1.key.clone()).ok()?, &seats[seat]);
        let is_seated = Compare::leased(&keys::put_seat(peer, seat.lease).key, seat.lease);
        Some(Txn::only_if(is_seated, vec![keys::put_councillor(chair, peer, seat.lease).into()]))
    }

    fn apply(&mut self, change: Option<Watched>) -> Result<(), Status> {
        let change = change.ok_or_else(|| Status::unavailable("the watch ended"))?;
        if change.canceled {
            return Err(Status::aborted(format!("the watch was cancelled: {}", change.cancel_reason)));
        }
        for Event { deleted, kv } in change.events {
            let entry = kv.unwrap_or_default();
            if deleted {
                self.mirror.remove(&entry.key);
                continue;
            }
            self.mirror.insert(entry);
        }
        Ok(())
    }

    fn council(&self, scope: &str) -> Vec<(Peer, &KeyValue)> {
        let mut council = self.by_seniority(&keys::council_prefix(scope), keys::councillor);
        council.truncate(council::SIZE);
        council
    }

    fn is_councillor(&self, scope: &str) -> bool {
        self.council(scope).iter().any(|(_, entry)| entry.lease == self.lease)
    }

    /// The widest scope on whose council we sit. Its seats include those of the narrower ones.
    fn widest_office(&self) -> Option<&'a str> {
        self.me.scopes().find(|scope| self.is_councillor(scope))
    }

    fn own_entry(&self) -> Option<&KeyValue> {
        self.mirror.get(&self.entry.key)
    }

    /// How many members are senior to us.
    fn rank(&self) -> usize {
        let members = self.by_seniority("", keys::member);
        members.iter().take_while(|(_, entry)| entry.key != self.entry.key.as_bytes()).count()
    }

    fn by_seniority(&self, prefix: &str, parse: Parse) -> Vec<(Peer, &KeyValue)> {
        let entries = self.mirror.values().filter(|entry| entry.key.starts_with(prefix.as_bytes()));
        let mut peers: Vec<_> = entries.filter_map(|entry| Some((parse(entry)?, entry))).collect();
        peers.sort_by_key(|(_, entry)| entry.create_revision);
        peers
    }

    fn report(&self, reporter: &Reporter) {
        let peers = |parse: Parse| self.by_seniority("", parse).into_iter().map(|(peer, _)| peer);
        // The publisher drops the second mention of each councillor.
        let councils = self.me.scopes().flat_map(|scope| self.council(scope)).map(|(peer, _)| peer);
        let seats = councils.chain(peers(keys::seat)).collect();
        let view = View::new(peers(keys::member).collect(), seats);
        let entry = self.own_entry().map_or(0, |entry| entry.create_revision);
        reporter.listed(view, Term { lease: self.lease, entry });
        reporter.stored(
            &self.mirror.get(keys::RECORD).map(|it| String::from_utf8_lossy(&it.value)).unwrap_or_default(),
        );
    }
}

/// What every agent of this domain follows.
fn prefixes(me: &Peer) -> impl Iterator<Item = String> {
    me.scopes().map(keys::council_prefix).chain([keys::domain_prefix(&me.domain), keys::RECORD.into()])
}

fn empty_mirror(me: &Peer, lease: i64) -> Mirror {
    let own = [keys::put_member(me, lease).key, keys::put_namesake(me, lease).key];
    Mirror::new(prefixes(me).chain([keys::SEATS.to_owned()]), own)
}
