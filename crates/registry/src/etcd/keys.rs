//! What we keep in etcd. Entries are terse, because a whole fleet lists them in the same second.
//!
//! ```text
//! /chainload/members/DOMAIN/NODE    ADDRESS                under the agent's lease
//! /chainload/seats/DOMAIN           ADDRESS NODE           under the lease of the domain's senior member
//! /chainload/council/NUMBER         ADDRESS DOMAIN/NODE    under the lease of a seat's holder
//! /chainload/sites/SITE/NUMBER      ADDRESS DOMAIN/NODE    likewise, for the council of one site
//! /chainload/recent/DOMAIN/NODE     LABELS                 under the agent's long lease
//! /chainload/record                 SEALS JSON             what the fleet should hold
//! /chainload/uses/NAME              SECONDS                when a version was last used
//! ```
//!
//! After NODE may come a tab, and something that tells two agents of one name apart.
//! Entries that do not parse are passed over.

use super::messages::{KeyValue, Put};
use crate::{Labels, Peer, escape, unescape};

pub const MEMBERS: &str = "/chainload/members/";
pub const SEATS: &str = "/chainload/seats/";
const COUNCIL: &str = "/chainload/council/";
const SITES: &str = "/chainload/sites/";
pub const RECENT: &str = "/chainload/recent/";
pub const RECORD: &str = "/chainload/record";
/// Up to 0.3.0.
pub const EARLIER_ROLLOUTS: &str = "/chainload/rollouts/";
pub const EARLIER_LOG: &str = "/chainload/rollout-log";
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

pub fn put_mark(Peer { node, domain, addr }: &Peer, labels: &Labels, lease: i64) -> Put {
    Put {
        key: format!("{RECENT}{}/{node}\t{addr}", escape(domain)),
        value: serde_json::json!(labels).to_string(),
        lease,
    }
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
    let (key, addr) = text(entry, MEMBERS)?;
    peer(key.split('\t').next()?, addr)
}

pub fn marked(entry: &KeyValue) -> Option<Peer> {
    let (name, addr) = text(entry, RECENT)?.0.split_once('\t')?;
    peer(name, addr)
}

pub fn seat(entry: &KeyValue) -> Option<Peer> {
    let (domain, value) = text(entry, SEATS)?;
    let (addr, node) = value.split_once(' ')?;
    Some(Peer { node: node.to_owned(), domain: unescape(domain), addr: addr.parse().ok()? })
}

pub fn councillor(entry: &KeyValue) -> Option<Peer> {
    let (addr, name) = text(entry, COUNCIL).or_else(|| text(entry, SITES))?.1.split_once(' ')?;
    peer(name, addr)
}

pub fn time_of_use(name: &str) -> String {
    format!("/chainload/uses/{name}")
}

pub fn time_in(entry: &KeyValue) -> Option<f64> {
    str::from_utf8(&entry.value).ok()?.parse().ok()
}

pub fn earlier_rollout(entry: &KeyValue) -> Option<(String, serde_json::Value)> {
    let (key, json) = text(entry, EARLIER_ROLLOUTS)?;
    Some((key.to_owned(), serde_json::from_str(json).ok()?))
}

/// `name` is `DOMAIN/NODE`.
fn peer(name: &str, addr: &str) -> Option<Peer> {
    let (domain, node) = name.split_once('/')?;
    Some(Peer { node: node.to_owned(), domain: unescape(domain), addr: addr.parse().ok()? })
}

fn text<'a>(entry: &'a KeyValue, prefix: &str) -> Option<(&'a str, &'a str)> {
    Some((str::from_utf8(&entry.key).ok()?.strip_prefix(prefix)?, str::from_utf8(&entry.value).ok()?))
}
