//! Fleet status, gathered only when somebody asks. The asked agent talks to one agent in each domain,
//! which asks the others, so an uplink carries one question and one answer.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use chainload_cache::Priority;
use chainload_client::{
    ModelRef, Stage,
    command::Action,
    status::{
        Build, FleetStatus, LoadStatus, Member, NodeStatus, Rollout, Sources, StorageTrouble, Targets,
        TierUsage, Upstream,
    },
};
use chainload_registry::Peer;
use chainload_relay::{Count, Supplier, TransferStatus};
use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{join, join_all, select_ok},
    stream,
};
use miniz_oxide::{
    deflate::{CompressionLevel, compress_to_vec},
    inflate::decompress_to_vec_with_limit,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Agent, load::LoadState, manage::describe};

/// An answer may queue behind chunks on a full link.
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for a spokesman to give up on a silent node.
const DOMAIN_TIMEOUT: Duration = Duration::from_secs(5);
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(5);
/// A spokesman that has not picked up by now is raced against the next.
const HEAD_START: Duration = Duration::from_millis(500);
/// After this many silent ones, the domain is probably cut off.
const MAX_SPOKESMEN: usize = 3;
/// Larger domains are asked in parts, which bounds an answer and the connections behind it.
const MAX_NODES_PER_SPOKESMAN: usize = 64;
/// Each is a descriptor. A second round would queue behind the answers to the first.
pub const MAX_QUESTIONS_AT_ONCE: usize = 1024;
/// Unpacked. A node with one load takes about a kilobyte.
const MAX_ANSWER_BYTES: usize = 16 << 20;

/// What one agent may ask of another.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Answered with a packed `Vec<NodeStatus>`: the asked agent's own, and those of `others` that answered it.
    Status { others: Vec<SocketAddr>, with_versions: bool },
    /// Answered with an `Outcome`, in JSON.
    Command(Action, ModelRef),
}

impl Question {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec takes any length")
    }
}

/// Some of the fleet, as far as this agent can tell.
pub struct Fleet {
    pub members: Vec<Member>,
    pub rollouts: Vec<Rollout>,
    pub registry_error: Option<String>,
}

pub fn answer_peers(agent: &Arc<Agent>) {
    let answerer = agent.clone();
    agent.relay.answer_with(move |question| {
        let agent = answerer.clone();
        async move {
            match postcard::from_bytes(&question) {
                Ok(Question::Status { others, with_versions }) => {
                    pack(&agent.speak_for(others, with_versions).await)
                }
                Ok(Question::Command(action, model)) => {
                    serde_json::to_vec(&agent.obey_peer(action, &model).await).expect("it is plain data")
                }
                Err(_) => Vec::new(),
            }
        }
        .boxed()
    });
}

impl Agent {
    pub async fn fleet(&self, targets: &Targets) -> Fleet {
        let listing =
            timeout(REGISTRY_TIMEOUT, join(self.registry.all_members(), self.live_rollouts())).await;
        let listing = match listing {
            Ok((Ok(peers), Ok(rollouts))) => Ok((peers, rollouts)),
            Ok((Err(error), _) | (_, Err(error))) => Err(error.to_string()),
            Err(_) => Err("the registry does not answer".into()),
        };
        let registry_error = listing.as_ref().err().cloned();
        let (peers, rollouts) = listing.unwrap_or_else(|_| {
            let view = self.registry.view().borrow().clone().unwrap_or_default();
            ([view.members, view.seats].concat(), Vec::new())
        });

        let mut seen = HashSet::new();
        let members = peers.into_iter().map(|Peer { node, domain, addr }| Member { node, domain, addr });
        let mut members: Vec<_> = [self.me.clone()].into_iter().chain(members).collect();
        members.retain(|member| targets.include(member) && seen.insert(member.addr));
        Fleet { members, rollouts, registry_error }
    }

    pub async fn fleet_status(&self, targets: &Targets, with_versions: bool) -> FleetStatus {
        let Fleet { members, rollouts, registry_error } = self.fleet(targets).await;
        let mut status = FleetStatus { rollouts, registry_error, ..FleetStatus::default() };
        let asked: HashSet<_> = members.iter().map(|member| member.addr).collect();
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        for member in &members {
            domains.entry(&member.domain).or_default().push(member.addr);
        }
        let groups = domains.values().flat_map(|addrs| addrs.chunks(MAX_NODES_PER_SPOKESMAN));
        let questions: Vec<_> = groups.map(|group| self.ask_group(group, with_versions)).collect();
        status.nodes = stream::iter(questions).buffer_unordered(MAX_QUESTIONS_AT_ONCE).concat().await;
        status.nodes.sort_by_cached_key(|it| (it.member.domain.clone(), it.member.node.clone()));

        let answered: HashSet<_> = status.nodes.iter().map(|node| node.member.addr).collect();
        status.silent = members.into_iter().filter(|member| !answered.contains(&member.addr)).collect();
        let heard = status.nodes.iter().flat_map(|node| node.refusals.clone()).chain(self.relay.refusals());
        let refusals: BTreeMap<_, _> = heard.filter(|(peer, _)| asked.contains(peer)).collect();
        status.refusals = refusals.into_iter().collect();
        status
    }

    pub fn node_status(&self) -> NodeStatus {
        let received = |supplier| self.relay.count(Count::ReceivedBytes(supplier));
        let tiers = self.cache.usage().into_iter();
        NodeStatus {
            member: self.me.clone(),
            build: Build {
                version: env!("CARGO_PKG_VERSION").to_owned(),
                protocol: chainload_wire::PROTOCOL_VERSION,
                secrets: self.config.security.secret_count(),
            },
            tiers: tiers
                .map(|it| TierUsage { tier: it.tier, used_bytes: it.used_bytes, cap_bytes: it.cap_bytes })
                .collect(),
            loads: by_version(self.loads.states(), &self.relay.transfers()),
            versions: Vec::new(),
            received: Sources {
                tier: self.cache.counters().restored_bytes,
                domain: received(Supplier::Domain),
                fleet: received(Supplier::Fleet),
                storage: received(Supplier::Storage),
            },
            wire_bytes: self.relay.count(Count::WireReceivedBytes),
            staging: self.rollouts.staging(),
            storage_trouble: self
                .relay
                .storage_trouble()
                .map(|it| StorageTrouble { fault: it.fault.name().into(), cause: it.cause }),
            refusals: self.relay.refusals(),
            advice: self.slow_disk.advice(),
        }
    }

    async fn ask_group(&self, group: &[SocketAddr], with_versions: bool) -> Vec<NodeStatus> {
        let others = |spokesman| group.iter().copied().filter(|&it| it != spokesman).collect();
        if group.contains(&self.me.addr) {
            return self.speak_for(others(self.me.addr), with_versions).await;
        }
        let mut spokesmen = &group[..group.len().min(MAX_SPOKESMEN)];
        while !spokesmen.is_empty() {
            let calls = spokesmen.iter().enumerate().map(|(turn, &addr)| {
                Box::pin(async move {
                    sleep(HEAD_START * turn as u32).await;
                    self.ask(addr, others(addr), with_versions).await.map(|answer| (turn, answer))
                })
            });
            let first = select_ok(calls).map_ok(|(first, _others)| first);
            let Ok(Ok((turn, answer))) = timeout(DOMAIN_TIMEOUT, first).await else { break };
            if let Ok(Some(nodes)) = timeout(DOMAIN_TIMEOUT, answer).await {
                return nodes;
            }
            spokesmen = &spokesmen[turn + 1..];
        }
        Vec::new()
    }

    async fn speak_for(&self, others: Vec<SocketAddr>, with_versions: bool) -> Vec<NodeStatus> {
        let ask = async |addr| self.ask(addr, Vec::new(), with_versions).await.ok()?.await;
        let others = others.into_iter().take(MAX_NODES_PER_SPOKESMAN);
        let answers = join_all(others.map(|addr| timeout(NODE_TIMEOUT, ask(addr)))).await;
        let mut own = self.node_status();
        if with_versions {
            own.versions = self.cache.versions().into_iter().map(describe).collect();
        }
        answers.into_iter().flatten().flatten().flatten().chain([own]).collect()
    }

    /// Returns once the peer has picked up, with its answer still to come.
    async fn ask(
        &self,
        addr: SocketAddr,
        others: Vec<SocketAddr>,
        with_versions: bool,
    ) -> io::Result<impl Future<Output = Option<Vec<NodeStatus>>> + use<>> {
        let question = Question::Status { others, with_versions }.encode();
        Ok(self.relay.ask(addr, question).await?.map(|answer| unpack(&answer.ok()?)))
    }
}

/// Every answer crosses the asker's one link, which a load may be filling, and a domain's nodes are much alike.
/// It is JSON so that a status can grow without a new protocol version.
fn pack(nodes: &[NodeStatus]) -> Vec<u8> {
    let plain = serde_json::to_vec(nodes).expect("a status is plain data");
    compress_to_vec(&plain, CompressionLevel::DefaultLevel as u8)
}

fn unpack(answer: &[u8]) -> Option<Vec<NodeStatus>> {
    serde_json::from_slice(&decompress_to_vec_with_limit(answer, MAX_ANSWER_BYTES).ok()?).ok()
}

/// Loads of one version appear as one, with the progress of the furthest.
fn by_version(states: Vec<LoadState>, transfers: &[TransferStatus]) -> Vec<LoadStatus> {
    let mut loads = BTreeMap::new();
    for state in states {
        let (progress, digest) = (state.progress(transfers), state.model.digest);
        let load = loads.entry(digest).or_insert_with(|| {
            let transfer = transfers.iter().find(|transfer| transfer.version == digest);
            let upstreams =
                transfer.iter().flat_map(|transfer| &transfer.chain.upstreams).map(|it| Upstream {
                    addr: it.addr,
                    standby: it.standby,
                    bytes_per_second: it.rate,
                    bypassed: it.bypassed.clone(),
                });
            LoadStatus {
                model: state.model.clone(),
                readers: 0,
                progress: progress.clone(),
                received: transfer.map_or_else(Sources::default, |transfer| Sources {
                    tier: 0,
                    domain: transfer.bytes_from_domain,
                    fleet: transfer.bytes_from_fleet,
                    storage: transfer.bytes_from_storage,
                }),
                upstreams: upstreams.collect(),
                slow: transfer.map(|transfer| transfer.chain.slow.clone()).unwrap_or_default(),
                domain_planner: transfer.and_then(|transfer| transfer.chain.domain_planner),
                fleet_planner: transfer.and_then(|transfer| transfer.chain.fleet_planner),
            }
        });
        load.readers += u32::from(state.priority == Priority::Reader && !state.is_onlooker);
        if matches!(progress.stage, Stage::Restoring | Stage::Fetching) {
            load.progress = progress;
        }
    }
    loads.into_values().collect()
}
