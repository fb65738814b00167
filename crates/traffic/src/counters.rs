//! What the relay counts. Each count is a Prometheus counter.

use std::collections::BTreeMap;

use chainload_chain::{Cause, Health, Level, Note, Trouble};
use chainload_model::Digest;
use parking_lot::Mutex;
use tracing::{info, warn};

/// More than are loaded at once.
const DROPPED_VERSIONS: usize = 64;

/// A string is the reason, which becomes a label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumCount)]
pub enum Count {
    ReceivedBytes(Supplier),
    SentBytes,
    WireReceivedBytes,
    WireSentBytes,
    ForwardedBytes,
    LentBytes,
    RdmaReceivedBytes,
    RdmaFailures,
    CorruptChunks,
    ControlMessages,
    ControlBytes,
    ControlMessagesReceived,
    ControlBytesReceived,
    RefusedHandshakes,
    Elections(&'static str),
    Bypasses(Trouble),
    Steals(&'static str),
    Verdicts(Health),
    Secessions(&'static str),
    StorageRereads,
    StorageErrors(&'static str),
    StorageBlames,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Supplier {
    Domain,
    /// Another domain.
    Fleet,
    Storage,
}

impl Count {
    /// The metric's name and help.
    pub fn describe(self) -> (&'static str, &'static str) {
        match self {
            Self::ReceivedBytes(_) => ("received_bytes", "Verified chunks, by where they came from"),
            Self::SentBytes => ("sent_bytes", "Chunks and manifests sent to peers"),
            Self::WireReceivedBytes => ("wire_received_bytes", "Chunks received, at their size on the wire"),
            Self::WireSentBytes => ("wire_sent_bytes", "What was sent to peers, at its size on the wire"),
            Self::ForwardedBytes => ("forwarded_bytes", "Chunks sent on in the coding in which they came"),
            Self::LentBytes => ("lent_bytes", "Read from storage for other nodes"),
            Self::RdmaReceivedBytes => ("rdma_received_bytes", "Verified chunks that came by RDMA"),
            Self::RdmaFailures => {
                ("rdma_failures", "Times that RDMA with a peer failed, and was left for a while")
            }
            Self::CorruptChunks => ("corrupt_chunks", "Chunks from peers that failed their checksum"),
            Self::ControlMessages => ("control_messages", "Control messages sent"),
            Self::ControlBytes => ("control_bytes", "Size of the control messages sent"),
            Self::ControlMessagesReceived => ("control_messages_received", "Control messages received"),
            Self::ControlBytesReceived => ("control_bytes_received", "Size of the control messages received"),
            Self::RefusedHandshakes => ("refused_handshakes", "Calls to peers that are set up differently"),
            Self::Elections(_) => ("elections", "Times that this node chose a coordinator"),
            Self::Bypasses(_) => ("bypasses", "Upstreams that this node went around"),
            Self::Steals(_) => ("steals", "Storage reads moved to a faster reader"),
            Self::Verdicts(_) => ("verdicts", "Changes in the health state that a coordinator gives a node"),
            Self::Secessions(_) => ("secessions", "Times that this node went on without its coordinator"),
            Self::StorageRereads => {
                ("storage_rereads", "Chunks that a domain read from storage more than once")
            }
            Self::StorageErrors(_) => ("storage_errors", "This node's failed reads of storage"),
            Self::StorageBlames => {
                ("storage_blames", "Times that this node left a version's reads to others")
            }
        }
    }

    /// A key and its value.
    pub fn label(self) -> Option<(&'static str, &'static str)> {
        match self {
            Self::ReceivedBytes(Supplier::Domain) => Some(("source", "domain")),
            Self::ReceivedBytes(Supplier::Fleet) => Some(("source", "fleet")),
            Self::ReceivedBytes(Supplier::Storage) => Some(("source", "storage")),
            Self::Bypasses(trouble) => Some(("reason", trouble.name())),
            Self::Verdicts(health) => Some(("reason", health.name())),
            Self::Elections(reason)
            | Self::Steals(reason)
            | Self::Secessions(reason)
            | Self::StorageErrors(reason) => Some(("reason", reason)),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Counters {
    counts: Mutex<BTreeMap<Count, u64>>,
    /// The latest versions that every node had dropped, and how many of their chunks are still to be read for that.
    dropped: Mutex<Vec<(Digest, u64)>>,
}

impl Counters {
    /// Returns the new total.
    pub fn add(&self, count: Count, amount: u64) -> u64 {
        *self.counts.lock().entry(count).and_modify(|value| *value += amount).or_insert(amount)
    }

    pub fn get(&self, count: Count) -> u64 {
        self.counts.lock().get(&count).copied().unwrap_or(0)
    }

    /// From all suppliers.
    pub fn received_bytes(&self) -> u64 {
        let counts = self.counts.lock();
        counts.iter().filter(|(count, _)| matches!(count, Count::ReceivedBytes(_))).map(|(_, n)| n).sum()
    }

    pub fn list(&self) -> Vec<(Count, u64)> {
        self.counts.lock().iter().map(|(&count, &value)| (count, value)).collect()
    }

    /// Logs and counts a decision.
    pub fn note(&self, version: Digest, note: Note) {
        let name = |level| match level {
            Level::Domain => "domain",
            Level::Fleet => "fleet",
        };
        match note {
            Note::Following { level, planner } => {
                info!(?version, scope = name(level), %planner, "following a planner");
                self.add(Count::Elections(name(level)), 1)
            }
            Note::Bypass { peer, reason } => {
                info!(?version, %peer, reason = reason.name(), "bypassing an upstream");
                self.add(Count::Bypasses(reason), 1)
            }
            Note::Steal { level, victim, chunks } => {
                info!(?version, scope = name(level), %victim, chunks, reason = "would finish last", "stole chunks");
                self.add(Count::Steals(name(level)), 1)
            }
            Note::Hedge { domain, chunks } => {
                tracing::debug!(?version, %domain, chunks, "granted late reads to a second domain");
                self.add(Count::Steals("hedge"), chunks)
            }
            Note::Reread { chunks } => {
                match self.dropped.lock().iter_mut().find(|(of, _)| *of == version) {
                    Some((_, left)) if *left >= chunks => *left -= chunks,
                    _ => warn!(?version, chunks, "this domain has read chunks from storage again"),
                }
                self.add(Count::StorageRereads, chunks)
            }
            Note::Proven { proof, chunks } => {
                info!(?version, chunks, %proof, "this domain may read chunks from storage again");
                if proof.cause() == Cause::Dropped {
                    let mut dropped = self.dropped.lock();
                    let left = dropped.extract_if(.., |(of, _)| *of == version).map(|it| it.1).sum::<u64>();
                    dropped.insert(0, (version, left + chunks.unwrap_or(0)));
                    dropped.truncate(DROPPED_VERSIONS);
                }
                0
            }
            Note::Starved => {
                warn!(?version, "nothing has come for a long while; reading storage without a grant");
                0
            }
            Note::Blamed(failure) => {
                warn!(
                    ?version,
                    cause = failure.cause(),
                    "this node's storage fails; leaving the reads to others"
                );
                self.add(Count::StorageBlames, 1)
            }
            Note::Judged { level, peer, verdict } => {
                info!(?version, scope = name(level), %peer, verdict = verdict.name(), "a node's health state has changed");
                self.add(Count::Verdicts(verdict), 1)
            }
            Note::Seceded { level, proof } => {
                warn!(
                    ?version,
                    scope = name(level),
                    %proof,
                    "the coordinator's peers cannot be reached; going on without it"
                );
                self.add(Count::Secessions(name(level)), 1)
            }
        };
    }
}
