//! The fleet's id, which the first agent to join draws.
//!
//! etcd's own cluster id would not do, since any two that are set up alike have the same. It is kept beside ours
//! all the same, so that a second fleet, whose etcd began as a copy of this one's, draws its own.

use tonic::{Code, Status};

use super::{
    client::{Client, RANGE, TXN},
    keys::FLEET,
    messages::{Compare, Put, Range, Ranged, Txn},
};
use crate::{FleetId, fleet_id::Allegiance};

pub async fn learn(client: &Client, allegiance: &Allegiance) -> Result<(), Status> {
    loop {
        let Ranged { header, kvs } = client.call(RANGE, Range::only(FLEET)).await?;
        let (cluster, entry) = (format!("{:x} ", header.unwrap_or_default().cluster_id), kvs.first());
        let digits = entry.and_then(|entry| str::from_utf8(&entry.value).ok()?.strip_prefix(&cluster));
        if let Some(Ok(id)) = digits.map(|digits| u64::from_str_radix(digits, 16)) {
            allegiance.tell(FleetId(id));
            return Ok(());
        }
        // An etcd that was emptied under running agents has the same fleet, some of which may be unable to come back.
        let FleetId(id) = allegiance.told().unwrap_or_else(FleetId::random);
        let put = Put { key: FLEET.into(), value: format!("{cluster}{id:x}"), lease: 0 };
        let is_unchanged = Compare::modified(FLEET, entry.map_or(0, |entry| entry.mod_revision));
        match client.call::<_, ()>(TXN, Txn::only_if(is_unchanged, vec![put.into()])).await {
            // An entry among the members can still be kept.
            Err(full) if full.code() == Code::ResourceExhausted && allegiance.told().is_some() => {
                return Ok(());
            }
            outcome => outcome?,
        }
    }
}
