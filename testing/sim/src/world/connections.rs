//! Control connections, as TCP gives them: in order, held up by partitions, and reset by the dead.

use std::{collections::VecDeque, mem};

use chainload_chain::{ConnId, Event, Message, Node};
use rustc_hash::FxHashMap;

use super::{Due, INDEX, Task, World, addr_of, cpu::Work};
use crate::{HostId, ModelId, Time, ms, network::Payload};

const FIRST_RETRY: Time = ms(200);
const FIRST_SYN_RETRY: Time = ms(1000);
/// A real caller goes on trying for this long after it hangs up.
const FAREWELL: Time = ms(1000);
const MAX_JITTER: Time = ms(300);
/// Then TCP gives up.
const LAST_RETRY: Time = ms(60_000);

pub struct Connection {
    model: ModelId,
    /// The dialler is first.
    ends: [End; 2],
    /// The dialler gave up well before it was accepted, and has had no answer since.
    was_abandoned: bool,
    /// When the dialler hung up.
    hung_up: Option<Time>,
}

struct End {
    host: HostId,
    state: State,
    /// What is on its way here, and when it is due. `None` is the end of the connection.
    inbound: VecDeque<(Time, Option<Message>)>,
    is_scheduled: bool,
    retry: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unaccepted,
    Open(ConnId),
    Closed,
}

impl World<'_> {
    /// Those of a node, or of the index, if it is there.
    fn lines(&mut self, host: HostId, model: ModelId) -> Option<&mut FxHashMap<ConnId, (u64, usize)>> {
        let agent = &mut self.hosts[host];
        match model {
            INDEX => agent.indexer.as_mut().map(|it| &mut it.connections),
            _ => agent.copies[model].transfer.as_mut().map(|it| &mut it.connections),
        }
    }

    fn open_lines(&mut self, host: HostId, model: ModelId) -> &mut FxHashMap<ConnId, (u64, usize)> {
        self.lines(host, model).expect("it is awake")
    }

    pub(super) fn hang_up(&mut self, host: HostId, model: ModelId, id: ConnId) {
        if let Some((number, side)) = self.open_lines(host, model).remove(&id) {
            self.close(number, side, true);
        }
    }

    pub(super) fn open(&mut self, host: HostId, model: ModelId, id: ConnId, to: HostId) {
        let end =
            |host, state, retry| End { host, state, inbound: VecDeque::new(), is_scheduled: false, retry };
        let ends = [end(host, State::Open(id), FIRST_RETRY), end(to, State::Unaccepted, FIRST_SYN_RETRY)];
        let number = self.next_number();
        self.charge(host, Work::Call);
        self.report.calls += 1;
        self.connections.insert(number, Connection { model, ends, was_abandoned: false, hung_up: None });
        self.open_lines(host, model).insert(id, (number, 0));
        let round_trip = self.round_trip(host, to);
        self.agenda
            .after(round_trip, Due::Agent(host, Task::Dialled { model, number, id, to, has_waited: false }));
    }

    /// What the kernel of `to` makes known: that it is there, and a second later whether its agent has run.
    pub(super) fn hear_kernel(&mut self, host: HostId, task: Task) {
        let Task::Dialled { model, number, id, to, has_waited } = task else { return };
        let Some(lines) = self.lines(host, model) else { return };
        let is_open = lines.get(&id) == Some(&(number, 0));
        if !self.network.takes_call(host, to) || self.is_powerless(to) {
            return;
        }
        let hung_up = self.connections.get(&number).and_then(|connection| connection.hung_up);
        if hung_up.is_some_and(|at| at + FAREWELL < self.agenda.now) {
            return;
        }
        // Four round trips for the handshake, and one for the second call.
        let (callee, wait) = (&self.hosts[to], ms(1000) + self.round_trip(host, to) * 5 + Node::TICK);
        let is_unanswered = !self.network.connects(host, to);
        if !callee.is_running
            || (has_waited && is_unanswered)
            || (has_waited && callee.pauses > 0 && callee.paused_at + wait <= self.agenda.now)
        {
            self.tell(host, model, Event::Stopped(addr_of(to)));
        } else if is_open && !has_waited {
            if callee.pauses > 0 || is_unanswered {
                self.agenda
                    .after(wait, Due::Agent(host, Task::Dialled { model, number, id, to, has_waited: true }));
            }
            self.tell(host, model, Event::Reached(id));
        }
    }

    fn round_trip(&self, from: HostId, to: HostId) -> Time {
        let wait =
            self.network.wait(from, to, self.agenda.now) + self.network.wait(to, from, self.agenda.now);
        self.network.latency(from, to) * 2 + wait + self.held_for(from).max(self.held_for(to))
    }

    /// In one period of five, a host's packets are held up for a while, as when TCP backs off behind a full queue.
    fn held_for(&self, host: HostId) -> Time {
        const PERIOD_MS: u64 = 10_000;
        let (longest, now) =
            (self.scenario.fleet.longest_hold.as_millis() as u64, self.agenda.now.as_millis() as u64);
        if longest == 0 {
            return Time::ZERO;
        }
        // Holds begin together, or two in a row would be a silence of more than five seconds.
        let period = self.scenario.seed << 32 ^ (now / PERIOD_MS);
        let from =
            now / PERIOD_MS * PERIOD_MS + fastrand::Rng::with_seed(period).u64(2000..PERIOD_MS - longest);
        let rng = &mut fastrand::Rng::with_seed(period ^ (host as u64 + 1) << 20);
        let until = from + rng.u64(..longest);
        if rng.u8(..5) == 0 && now >= from { ms(until.saturating_sub(now)) } else { Time::ZERO }
    }

    pub(super) fn send(&mut self, host: HostId, model: ModelId, id: ConnId, message: Message) {
        let line = self.open_lines(host, model).get(&id).copied();
        // A real caller waits for the handshake, so a thawed host never hears the calls given up meanwhile.
        let is_stale_answer = matches!(message, Message::Present(_))
            && line.is_some_and(|(number, _)| mem::take(&mut self.connection(number).was_abandoned));
        if !is_stale_answer {
            self.check_message(host, model, &message);
        }
        let Some((number, side)) = line else { return };
        self.charge(host, Work::Message);
        let to = self.connections[&number].ends[1 - side].host;
        let bytes = 1 + postcard::experimental::serialized_size(&message).expect("messages can be encoded");
        // Parts make the longest lists, which the wire may cut short.
        let message = match self.has_parts {
            true => {
                postcard::to_stdvec(&message).and_then(|it| postcard::from_bytes(&it)).expect("and decoded")
            }
            false => message,
        };
        for host in [host, to] {
            self.report.traffic[host].messages += 1;
            self.report.traffic[host].bytes += bytes as u64;
        }
        let passage = self.network.carry(host, to, Payload::Message(bytes), self.agenda.now);
        let due = self.network.due(&passage);
        let last = self.last_due.entry((host, to)).or_default();
        // Hosts that are in touch speak every second.
        let since = if self.agenda.now <= *last + ms(1100) { *last } else { self.agenda.now };
        self.longest_silence = self.longest_silence.max(due.saturating_sub(since));
        *last = due.max(*last);
        self.post(number, 1 - side, due, Some(message));
    }

    /// Without notice, the other end finds out only by being reset when it next speaks.
    pub(super) fn close(&mut self, number: u64, side: usize, with_notice: bool) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        if side == 0 {
            connection.hung_up.get_or_insert(self.agenda.now);
        }
        connection.ends[side].state = State::Closed;
        connection.ends[side].inbound.clear();
        let other = &mut connection.ends[1 - side];
        if other.state == State::Closed || (other.state == State::Unaccepted && !with_notice) {
            self.connections.remove(&number);
        } else if with_notice {
            self.post(number, 1 - side, self.agenda.now, None);
        } else {
            other.inbound.clear();
        }
    }

    pub(super) fn poll_connection(&mut self, number: u64, side: usize) {
        let Some(Connection { model, ends, .. }) = self.connections.get(&number) else { return };
        let (model, now, state) = (*model, self.agenda.now, ends[side].state);
        let (to, from, dialler) = (ends[side].host, ends[1 - side].host, ends[0].host);
        let is_through = match state {
            State::Unaccepted => self.network.connects(dialler, to),
            _ => self.network.passes(from, to, dialler),
        } && !self.is_powerless(to);
        // A dial that was given up before it got through leaves no trace.
        let is_abandoned = state == State::Unaccepted && ends[0].state == State::Closed;
        let end = self.end(number, side);
        let Some(&(due, _)) = end.inbound.front() else { return end.is_scheduled = false };
        if !is_through {
            let retry = end.retry;
            end.retry *= 2;
            return match is_abandoned || retry > LAST_RETRY {
                true => self.time_out(number, side),
                false => self.agenda.after(retry, Due::Agent(to, Task::Connection { number, side })),
            };
        }
        if due > now {
            return self.agenda.at(due, Due::Agent(to, Task::Connection { number, side }));
        }
        (end.retry, end.is_scheduled) = (FIRST_RETRY, false);
        let id = match state {
            State::Open(id) => id,
            State::Unaccepted if self.hosts[to].is_running => {
                self.charge(to, Work::Call);
                let id = match model {
                    INDEX => self.indexer(to).index.accept(now),
                    _ => self.wake(to, model).node.accept(now),
                };
                self.open_lines(to, model).insert(id, (number, side));
                self.end(number, side).state = State::Open(id);
                let hung_up = self.end(number, side).inbound.back().filter(|(_, message)| message.is_none());
                let was_abandoned = hung_up.is_some_and(|&(at, _)| at + FAREWELL < now);
                self.connection(number).was_abandoned = was_abandoned;
                id
            }
            _ => return self.close(number, side, true),
        };
        if let Some((_, Some(message))) = self.end(number, side).inbound.pop_front() {
            self.schedule_delivery(number, side);
            self.charge(to, Work::Message);
            self.tell(to, model, Event::Message(id, message));
        } else {
            self.close(number, side, false);
            self.open_lines(to, model).remove(&id);
            self.tell(to, model, Event::Closed(id));
        }
    }

    /// Nothing more will get through to `side`.
    fn time_out(&mut self, number: u64, side: usize) {
        let end = self.end(number, side);
        end.inbound.clear();
        end.is_scheduled = false;
        if end.state == State::Unaccepted {
            self.close(number, side, true);
        }
    }

    fn post(&mut self, number: u64, side: usize, sent: Time, message: Option<Message>) {
        let [from, to] = self.connection(number).ends.each_ref().map(|end| end.host);
        let (latency, jitter) =
            (self.network.latency(from, to), self.up_to(self.scenario.fleet.latency.min(MAX_JITTER)));
        let sent = sent.max(self.agenda.now + self.held_for(from).max(self.held_for(to)));
        let end = self.end(number, side);
        // The first message waits for the handshake, and the rest only for the first.
        let is_first = end.state == State::Unaccepted && end.inbound.is_empty();
        let handshake = if is_first { latency * 4 } else { Time::ZERO };
        end.inbound.push_back((sent + handshake + latency + jitter, message));
        self.schedule_delivery(number, side);
    }

    fn schedule_delivery(&mut self, number: u64, side: usize) {
        let end = self.end(number, side);
        if let Some(&(due, _)) = end.inbound.front().filter(|_| !end.is_scheduled) {
            end.is_scheduled = true;
            let host = end.host;
            self.agenda.at(due, Due::Agent(host, Task::Connection { number, side }));
        }
    }

    fn end(&mut self, number: u64, side: usize) -> &mut End {
        &mut self.connection(number).ends[side]
    }

    fn connection(&mut self, number: u64) -> &mut Connection {
        self.connections.get_mut(&number).expect("the connection has an open end")
    }
}
