//! Each agent's one index. Its connections are those of a model that no scenario has.

use chainload_chain::{Action, ConnId, Event, Index, Node, Request};
use rustc_hash::FxHashMap;

use super::{Due, Task, World, addr_of, cpu::Work, host_of};
use crate::{HostId, ModelId};

pub const INDEX: ModelId = ModelId::MAX;

pub struct Indexer {
    number: u64,
    pub index: Index,
    pub connections: FxHashMap<ConnId, (u64, usize)>,
}

impl World<'_> {
    /// Makes it, if there is none.
    pub(super) fn indexer(&mut self, host: HostId) -> &mut Indexer {
        if self.hosts[host].indexer.is_none() {
            let (number, now, agent) = (self.next_number(), self.agenda.now, &mut self.hosts[host]);
            let mut index = Index::new(addr_of(host), self.scenario.fleet.budget(), now);
            if let Some(view) = agent.view.clone().filter(|_| agent.has_view) {
                index.handle(now, Event::Directory(view));
            }
            agent.indexer = Some(Indexer { number, index, connections: FxHashMap::default() });
            self.agenda.after(Node::TICK, Due::Agent(host, Task::Tick { model: INDEX, transfer: number }));
            self.list_versions(host);
        }
        self.hosts[host].indexer.as_mut().expect("it has been made")
    }

    pub(super) fn list_versions(&mut self, host: HostId) {
        let agent = &mut self.hosts[host];
        let Some(indexer) = &mut agent.indexer else { return };
        let copies = agent.copies.iter().zip(&self.manifests);
        let own = copies.filter(|(it, _)| {
            it.transfer.as_ref().is_some_and(|it| it.is_listed) || !it.have.is_empty() || !it.spent.is_empty()
        });
        indexer.index.set_versions(own.map(|(_, manifest)| manifest.digest()));
        self.poll_index(host);
    }

    pub(super) fn list_if_involved(&mut self, host: HostId, model: ModelId) {
        let transfer = self.transfer(host, model);
        if !transfer.is_listed && transfer.node.is_involved() {
            transfer.is_listed = true;
            self.list_versions(host);
        }
    }

    pub(super) fn ask_index(&mut self, host: HostId, model: ModelId, request: Request) {
        let (now, version) = (self.agenda.now, self.manifests[model].digest());
        self.indexer(host).index.handle_request(now, version, request);
        self.poll_index(host);
    }

    pub(super) fn tick_index(&mut self, host: HostId, number: u64) {
        let agent = &mut self.hosts[host];
        let Some(indexer) = agent.indexer.as_mut().filter(|it| it.number == number) else { return };
        if indexer.index.is_idle() {
            return self.drop_index(host, true);
        }
        indexer.index.consult(&mut agent.meter, self.agenda.now);
        let lines = indexer.connections.len();
        self.charge(host, Work::Tick(lines));
        self.tell(host, INDEX, Event::Tick);
        self.agenda.after(Node::TICK, Due::Agent(host, Task::Tick { model: INDEX, transfer: number }));
    }

    pub(super) fn drop_index(&mut self, host: HostId, with_notice: bool) {
        for (number, side) in
            self.hosts[host].indexer.take().into_iter().flat_map(|it| it.connections.into_values())
        {
            self.close(number, side, with_notice);
        }
    }

    pub(super) fn poll_index(&mut self, host: HostId) {
        while let Some(action) = self.indexer(host).index.poll_action() {
            self.trace(|| format!("h{host} index -> {action:?}"));
            match action {
                Action::Open(id, addr) => self.open(host, INDEX, id, host_of(addr)),
                Action::Send(id, message) => self.send(host, INDEX, id, message),
                Action::Close(id) => self.hang_up(host, INDEX, id),
                other => unreachable!("an index does not {other:?}"),
            }
        }
        for (version, answer) in self.indexer(host).index.take_answers() {
            let model = self.manifests.iter().position(|it| it.digest() == version).expect("a node asked");
            self.transfer(host, model).answers.push(answer);
            self.agenda.after(crate::Time::ZERO, Due::Agent(host, Task::Answers(model)));
        }
    }

    pub(super) fn hand_over_answers(&mut self, host: HostId, model: ModelId) {
        let Some(transfer) = &mut self.hosts[host].copies[model].transfer else { return };
        for answer in std::mem::take(&mut transfer.answers) {
            self.charge(host, Work::Message);
            self.tell(host, model, answer);
        }
    }
}
