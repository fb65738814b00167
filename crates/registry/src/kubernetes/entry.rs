//! What a member's two objects say, and who is senior.

use std::{collections::HashSet, time::Duration};

use k8s_openapi::{
    api::{
        coordination::v1::{Lease, LeaseSpec},
        core::v1::ConfigMap,
    },
    apimachinery::pkg::apis::meta::v1::MicroTime,
    jiff::Timestamp,
};
use kube::{ResourceExt, api::ObjectMeta};

use super::{AUDIENCE, EVERYONE, stored_in};
use crate::{Labels, Peer, View};

const CARD: &str = "chainload/card";

/// The lesser is the senior. To take a seat renews the revision, but only a domain's senior takes one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub is_junior: bool,
    pub revision: u128,
    pub peer: Peer,
    pub name: String,
}

impl Entry {
    pub fn of(map: &ConfigMap) -> Option<Self> {
        let (stored, is_junior) = (stored_in(map), map.labels().get(AUDIENCE)? != EVERYONE);
        let peer = serde_json::from_str(&stored.text).ok()?;
        Some(Self { is_junior, revision: stored.revision.parse().ok()?, peer, name: map.name_any() })
    }
}

pub fn view<'a>(entries: impl Iterator<Item = &'a Entry>, domain: &str) -> View {
    let (mut entries, mut seated) = (Vec::from_iter(entries), HashSet::new());
    entries.sort();
    let members = entries.iter().filter(|it| it.peer.domain == domain);
    // A backup of single objects may bring a domain's former seat back.
    let seats = entries.iter().filter(|it| !it.is_junior && seated.insert(&it.peer.domain));
    View::new(members.map(|it| it.peer.clone()).collect(), seats.map(|it| it.peer.clone()).collect())
}

/// Its date only makes it differ from the last: nobody reads it.
pub fn heartbeat(mut metadata: ObjectMeta, me: &Peer, labels: &Labels, life: Duration) -> Lease {
    metadata.annotations = Some([(CARD.into(), serde_json::json!((me, labels)).to_string())].into());
    let spec = LeaseSpec {
        holder_identity: Some(me.node.clone()),
        lease_duration_seconds: Some(life.as_secs() as i32),
        renew_time: Some(MicroTime(Timestamp::now())),
        ..Default::default()
    };
    Lease { metadata, spec: Some(spec) }
}

pub fn card_in(lease: &Lease) -> Option<(Peer, Labels)> {
    serde_json::from_str(lease.annotations().get(CARD)?).ok()
}

pub fn life_of(lease: &Lease) -> Option<Duration> {
    Some(Duration::from_secs(lease.spec.as_ref()?.lease_duration_seconds?.try_into().ok()?))
}
