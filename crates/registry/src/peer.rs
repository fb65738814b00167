//! An agent as the registry lists it, and the lists that each agent follows.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::RegistryError;

/// The most members of its domain that an agent follows, and the most seats. A fleet of 10,000 may be all in one domain.
pub(crate) const MAX_PEERS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub node: String,
    pub domain: String,
    pub addr: SocketAddr,
}

/// Most senior first. No address appears twice in a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// This agent's domain, always including the agent itself.
    pub members: Vec<Peer>,
    /// Each domain's senior member, in the order in which they stand for fleet planner. Most agents know
    /// only the councils: the fleet's, and then those of their own sites.
    pub seats: Vec<Peer>,
    /// The registry has not answered, and nobody is remembered.
    #[serde(skip)]
    pub is_guess: bool,
}

impl Peer {
    /// A domain's name is a path, as in `zone-a/rack-17`. These are its parts but the last.
    pub fn site(&self) -> Vec<String> {
        self.domain.rsplit_once('/').iter().flat_map(|(site, _)| site.split('/')).map(str::to_owned).collect()
    }

    /// What the names of all domains begin with, in the fleet and then in each site that this peer lies in.
    pub(crate) fn scopes(&self) -> impl Iterator<Item = &str> {
        [""].into_iter().chain(self.domain.match_indices('/').map(|(at, _)| &self.domain[..=at]))
    }
}

impl View {
    pub fn new(members: Vec<Peer>, seats: Vec<Peer>) -> Self {
        Self { members, seats, is_guess: false }
    }

    pub(crate) fn alone(me: &Peer) -> Self {
        Self::new(vec![me.clone()], vec![me.clone()])
    }
}

pub(crate) fn check_label(what: &str, label: &str) -> Result<(), RegistryError> {
    if label.is_empty() || escape(label).len() > 253 || label.contains(char::is_control) {
        return Err(RegistryError::Invalid(format!(
            "{what} must be 1 to 253 printable bytes, not {label:?}"
        )));
    }
    Ok(())
}

/// Makes a label fit for one part of a key or a path.
pub(crate) fn escape(label: &str) -> String {
    let escaped = label.replace('%', "%25").replace('/', "%2F");
    escaped.strip_prefix('.').map_or(escaped.clone(), |rest| format!("%2E{rest}"))
}

pub(crate) fn unescape(part: &str) -> String {
    part.replace("%2E", ".").replace("%2F", "/").replace("%25", "%")
}
