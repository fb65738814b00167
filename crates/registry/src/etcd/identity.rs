//! The fleet's id, which the first agent to join draws.
//!
//! etcd's own cluster id would not do, since any two that are set up alike have the same. It is kept beside ours
//! all the same, so that a second fleet, whose etcd began as a copy of this one's, draws its own.
//!
//! A copy also looks just like a backup that was restored at other URLs. So it keeps the id that it came with for a
//! while, and agents that come from that fleet bring what they remember.

use tonic::Status;

use super::{
    Etcd,
    client::{Client, GRANT, RANGE, TXN, is_full},
    keys::{FLEET, of_origin},
    messages::{Compare, Grant, Lease, Put, Range, Ranged, Txn},
    recollection::Recollection,
};
use crate::{FleetId, fleet_id::Allegiance};

/// An agent that comes later than this is taken to have moved between two fleets.
const ORIGIN_SECONDS: i64 = 86_400;

impl Etcd {
    pub(super) async fn learn_the_fleet(
        &self,
        client: &Client,
        allegiance: &Allegiance,
    ) -> Result<(), Status> {
        learn(client, allegiance).await?;
        let ids = |it: &Recollection| Vec::from_iter(it.origins.iter().copied().chain(it.fleet));
        let (fleet, origins) = (allegiance.told(), self.former.lock().as_ref().map(ids).unwrap_or_default());
        let mut is_restored = false;
        for &id in &origins {
            let origin: Ranged = client.call(RANGE, Range::only(&of_origin(id))).await?;
            is_restored |= Some(id) == fleet || !origin.kvs.is_empty();
        }
        if let Some(mut former) = self.former.lock().take().filter(|_| is_restored) {
            former.origins = origins;
            self.recollection.send_replace(former);
        }
        self.recollection.send_if_modified(|it| std::mem::replace(&mut it.fleet, fleet) != fleet);
        Ok(())
    }
}

async fn learn(client: &Client, allegiance: &Allegiance) -> Result<(), Status> {
    loop {
        let Ranged { header, kvs } = client.call(RANGE, Range::only(FLEET)).await?;
        let (cluster, entry) = (format!("{:x} ", header.unwrap_or_default().cluster_id), kvs.first());
        let text = entry.and_then(|entry| str::from_utf8(&entry.value).ok()).unwrap_or_default();
        let found = text.split_once(' ').and_then(|(_, id)| u64::from_str_radix(id, 16).ok()).map(FleetId);
        if let Some(id) = found.filter(|_| text.starts_with(&cluster)) {
            allegiance.tell(id);
            return Ok(());
        }
        // An etcd that was emptied under running agents has the same fleet, some of which may be unable to come back.
        let FleetId(id) = allegiance.told().unwrap_or_else(FleetId::random);
        let put = Put { key: FLEET.into(), value: format!("{cluster}{id:x}"), lease: 0 };
        let is_unchanged = Compare::modified(FLEET, entry.map_or(0, |entry| entry.mod_revision));
        let write = async {
            let mut steps = vec![put.into()];
            if let Some(origin) = found {
                let lease: Lease = client.call(GRANT, Grant { ttl_seconds: ORIGIN_SECONDS }).await?;
                steps.push(Put { key: of_origin(origin), lease: lease.id, ..Put::default() }.into());
            }
            client.call::<_, ()>(TXN, Txn::only_if(is_unchanged, steps)).await
        };
        match write.await {
            // An entry among the members can still be kept.
            Err(full) if is_full(&full) && allegiance.told().is_some() => {
                return Ok(());
            }
            outcome => outcome?,
        }
    }
}
