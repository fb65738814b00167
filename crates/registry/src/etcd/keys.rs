//! What we keep in etcd. Entries are terse, because a whole fleet lists them in the same second.
//!
//! ```text
//! /chainload/members/DOMAIN/NODE    ADDRESS                under the agent's lease
//! /chainload/seats/DOMAIN           ADDRESS NODE           under the lease of the domain's senior member
//! /chainload/council/NUMBER         ADDRESS DOMAIN/NODE    under the lease of a seat's holder
//! /chainload/sites/SITE/NUMBER      ADDRESS DOMAIN/NODE    likewise, for the council of one site
//! /chainload/rollouts/KEY           JSON                   under a lease of its lifetime
//! /chainload/rollout-log            JSON                   which rollouts have been started
//! /chainload/turn                                          written by each start or cancellation of a rollout
//! /chainload/fleet                  CLUSTER ID             which fleet this is
//! /chainload/origins/ID                                    for a day, the fleet whose etcd this is a copy of
//! /chainload/roster/DOMAIN/NODE     ADDRESS                until the agent is found gone
//! /chainload/recent/DOMAIN/NODE     MARK                   under the agent's long lease
//! /chainload/recent/DOMAIN/NODE known    LABELS            until an operator forgets the node
//! /chainload/lives/DOMAIN/NODE      JSON                   until a month after that
//! /chainload/repair                                        held by the agent that is putting lost rollouts back
//! ```
//!
//! After NODE may come a tab, and something that tells two agents of one name apart.
//! Entries that do not parse are passed over.

use super::{
    messages::{KeyValue, Put},
    wishes::{Log, Wishes},
};
use crate::{FleetId, Labels, Peer, escape, rollouts::has_expired, unescape, witness::Life};

pub const MEMBERS: &str = "/chainload/members/";
pub const SEATS: &str = "/chainload/seats/";
const COUNCIL: &str = "/chainload/council/";
const SITES: &str = "/chainload/sites/";
pub const ROLLOUTS: &str = "/chainload/rollouts/";
pub const LOG: &str = "/chainload/rollout-log";
/// One watch must bring both, or a rollout might be seen in the log alone, as if it had ended.
pub const ROLLOUTS_AND_LOG: &str = "/chainload/rollout";
/// The lists that make up [`Wishes`].
pub const WISHES: [&str; 3] = [ROLLOUTS, LOG, TURN];
pub const TURN: &str = "/chainload/turn";
pub const FLEET: &str = "/chainload/fleet";
pub const ROSTER: &str = "/chainload/roster/";
pub const RECENT: &str = "/chainload/recent/";
pub const LIVES: &str = "/chainload/lives/";
pub const REPAIR: &str = "/chainload/repair";
pub const PER_AGENT: usize = 4;
/// The marks under [`RECENT`].
pub const RUNNING: &str = "running";
/// It runs beside another agent of its name, which is therefore not its successor.
pub const NAMESAKE: &str = "namesake";
pub const STOPPED: &str = "stopped";
/// Nothing lies here.
pub const NOTHING: &str = "/chainload/nothing/";

pub fn domain_prefix(domain: &str) -> String {
    format!("{MEMBERS}{}/", escape(domain))
}

pub fn put_member(peer: &Peer, lease: i64) -> Put {
    Put { key: domain_prefix(&peer.domain) + &peer.node, value: peer.addr.to_string(), lease }
}

/// For an agent whose own key another has taken.
pub fn put_namesake(peer: &Peer, lease: i64) -> Put {
    let member = put_member(peer, lease);
    Put { key: format!("{}\t{lease:x}", member.key), ..member }
}

/// `list` is [`ROSTER`], [`RECENT`] or [`LIVES`].
pub fn on(list: &str, Peer { node, domain, addr }: &Peer) -> String {
    format!("{list}{}/{node}\t{addr}", escape(domain))
}

pub fn put_on_roster(peer: &Peer) -> Put {
    Put { key: on(ROSTER, peer), value: peer.addr.to_string(), lease: 0 }
}

pub fn put_mark(peer: &Peer, mark: &str, lease: i64) -> Put {
    Put { key: on(RECENT, peer), value: mark.to_owned(), lease }
}

/// It lies beside the mark, so one prefix forgets a node.
pub fn put_known(peer: &Peer) -> Put {
    Put { key: on(RECENT, peer) + "\tknown", ..Put::default() }
}

pub fn put_labels(peer: &Peer, labels: &Labels) -> Put {
    Put { value: serde_json::json!(labels).to_string(), ..put_known(peer) }
}

pub fn of_rollout(key: &str) -> String {
    format!("{ROLLOUTS}{key}")
}

pub fn put_life(peer: &Peer, life: &Life, lease: i64) -> Put {
    Put { key: on(LIVES, peer), value: serde_json::json!(life).to_string(), lease }
}

/// The keys that outlast its membership: its entry on the roster, its mark, its labels and its life.
pub fn of_agent(peer: &Peer) -> [String; PER_AGENT] {
    [on(ROSTER, peer), on(RECENT, peer), put_known(peer).key, on(LIVES, peer)]
}

pub fn of_origin(FleetId(id): FleetId) -> String {
    format!("/chainload/origins/{id:x}")
}

pub fn put_log(log: &Log) -> Put {
    Put { key: LOG.to_owned(), value: serde_json::json!(log).to_string(), lease: 0 }
}

pub fn put_turn() -> Put {
    Put { key: TURN.to_owned(), ..Put::default() }
}

pub fn wishes<'a>(entries: impl Iterator<Item = &'a KeyValue>) -> Wishes {
    let mut wishes = Wishes::default();
    for entry in entries {
        wishes.rollouts.extend(live_rollout(entry));
        wishes.has_turn |= entry.key == TURN.as_bytes();
        if entry.key == LOG.as_bytes() {
            wishes.log = serde_json::from_slice(&entry.value).unwrap_or_default();
        }
    }
    wishes
}

pub fn put_seat(peer: &Peer, lease: i64) -> Put {
    Put {
        key: format!("{SEATS}{}", escape(&peer.domain)),
        value: format!("{} {}", peer.addr, peer.node),
        lease,
    }
}

/// A scope is what the names of some domains begin with: nothing, or a site's path and a slash.
pub fn seats_prefix(scope: &str) -> String {
    format!("{SEATS}{}", escape(scope))
}

pub fn council_prefix(scope: &str) -> String {
    scope.strip_suffix('/').map_or(COUNCIL.to_owned(), |site| format!("{SITES}{}/", escape(site)))
}

pub fn chair(scope: &str, number: usize) -> String {
    format!("{}{number}", council_prefix(scope))
}

pub fn put_councillor(chair: String, peer: &Peer, lease: i64) -> Put {
    Put { key: chair, value: format!("{} {}/{}", peer.addr, escape(&peer.domain), peer.node), lease }
}

pub fn member(entry: &KeyValue) -> Option<Peer> {
    agent(entry, MEMBERS)
}

pub fn on_roster(entry: &KeyValue) -> Option<Peer> {
    agent(entry, ROSTER)
}

/// The agent whose labels these are.
pub fn known(entry: &KeyValue) -> Option<Peer> {
    let (name, addr) = text(entry, RECENT)?.0.strip_suffix("\tknown")?.split_once('\t')?;
    let (domain, node) = name.split_once('/')?;
    Some(Peer { node: node.to_owned(), domain: unescape(domain), addr: addr.parse().ok()? })
}

fn agent(entry: &KeyValue, prefix: &str) -> Option<Peer> {
    let (key, addr) = text(entry, prefix)?;
    let (domain, node) = key.split('\t').next()?.split_once('/')?;
    Some(Peer { node: node.to_owned(), domain: unescape(domain), addr: addr.parse().ok()? })
}

pub fn seat(entry: &KeyValue) -> Option<Peer> {
    let (domain, value) = text(entry, SEATS)?;
    let (addr, node) = value.split_once(' ')?;
    Some(Peer { node: node.to_owned(), domain: unescape(domain), addr: addr.parse().ok()? })
}

pub fn councillor(entry: &KeyValue) -> Option<Peer> {
    let (addr, name) = text(entry, COUNCIL).or_else(|| text(entry, SITES))?.1.split_once(' ')?;
    let (domain, node) = name.split_once('/')?;
    Some(Peer { node: node.to_owned(), domain: unescape(domain), addr: addr.parse().ok()? })
}

/// One under a lease lives for as long as its key does, whatever our clock says.
pub fn live_rollout(entry: &KeyValue) -> Option<(String, serde_json::Value)> {
    let (id, json) = text(entry, ROLLOUTS)?;
    let value = serde_json::from_str(json).ok()?;
    (entry.lease != 0 || !has_expired(&value)).then(|| (id.to_owned(), value))
}

/// A rollout that an earlier build has left behind. It may be large, so nothing of it is kept in finding that out.
pub fn is_left_over(entry: &KeyValue) -> bool {
    #[derive(serde::Deserialize)]
    struct Times {
        expires_unix_seconds: u64,
        deadline: Option<serde::de::IgnoredAny>,
    }
    let is_over = |it: Times| {
        it.deadline.is_none()
            && has_expired(&serde_json::json!({"expires_unix_seconds": it.expires_unix_seconds}))
    };
    entry.lease == 0
        && entry.key.starts_with(ROLLOUTS.as_bytes())
        && serde_json::from_slice(&entry.value).is_ok_and(is_over)
}

fn text<'a>(entry: &'a KeyValue, prefix: &str) -> Option<(&'a str, &'a str)> {
    Some((str::from_utf8(&entry.key).ok()?.strip_prefix(prefix)?, str::from_utf8(&entry.value).ok()?))
}
