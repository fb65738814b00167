//! This node's volumes, by their targets.

use std::{
    collections::HashMap,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use chainload_client::Client;
use parking_lot::Mutex;
use tonic::Status;

use crate::{
    cluster::Events,
    request::Request,
    volume::{Handle, Record, Target, Turns},
};

const BETWEEN_SWEEPS: Duration = Duration::from_secs(2);

pub struct Volumes {
    records: PathBuf,
    cgroups: PathBuf,
    /// Keeps a second plug-in away from the records.
    _lock: File,
    agent: Client,
    events: Events,
    turns: Turns,
    handles: Mutex<HashMap<PathBuf, Handle>>,
}

impl Volumes {
    /// Takes up those that an earlier plug-in has left.
    pub fn resume(records: &Path, cgroups: PathBuf, agent: Client, events: Events) -> anyhow::Result<Self> {
        let lock = fs::create_dir_all(records).and_then(|()| File::open(records))?;
        lock.try_lock().context("another `chainload csi` with this --driver is running")?;
        let (mut handles, turns) = (HashMap::new(), Turns::default());
        for record in Record::all_in(records)? {
            handles.insert(
                record.request.target.clone(),
                Handle::start(record, &agent, &events, &cgroups, &turns)?,
            );
        }
        Ok(Self {
            records: records.into(),
            cgroups,
            _lock: lock,
            agent,
            events,
            turns,
            handles: handles.into(),
        })
    }

    /// It waits until the kubelet gives up, since that calls again at once, but pauses for up to two minutes after an
    /// error. The load goes on in between.
    pub async fn publish(&self, request: Request) -> Result<(), Status> {
        self.find_or_start(request)?.publish().await
    }

    pub async fn unpublish(&self, target: &Path) -> Result<(), Status> {
        let handle = match self.handles.lock().get(target) {
            Some(handle) => handle.clone(),
            // Its record may have been lost, and the pod cannot go while anything is mounted here.
            None => {
                return Target(target)
                    .remove()
                    .map_err(|it| Status::internal(format!("cannot unmount: {it}")));
            }
        };
        handle.unpublish().await
    }

    /// The kubelet forgets a pod that is deleted while its volume waits, or while the node is down.
    pub async fn sweep(self: Arc<Self>) {
        loop {
            self.handles.lock().retain(|_, handle| !handle.has_gone());
            let handles = Vec::from_iter(self.handles.lock().values().cloned());
            for handle in handles.into_iter().filter(Handle::is_forgotten) {
                _ = handle.unpublish().await;
            }
            tokio::time::sleep(BETWEEN_SWEEPS).await;
        }
    }

    fn find_or_start(&self, request: Request) -> Result<Handle, Status> {
        let (mut handles, target) = (self.handles.lock(), request.target.clone());
        if handles.get(&target).is_none_or(Handle::has_gone) {
            request.check_replica()?;
            let record = Record::new(&self.records, request);
            handles.insert(
                target.clone(),
                Handle::start(record, &self.agent, &self.events, &self.cgroups, &self.turns)?,
            );
        } else if !handles[&target].is_for(&request) {
            return Err(Status::already_exists(
                "the pod has another volume at this target; rename its inline volume, or the PersistentVolume",
            ));
        }
        Ok(handles[&target].clone())
    }
}
