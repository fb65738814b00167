//! Makes readers' loads wait for descriptors, as they do for space.

use std::{collections::HashSet, io, time::Duration};

use chainload_cache::{Fill, Priority};
use chainload_client::{Refusal, RefusalKind};
use rustix::{
    io::Errno,
    process::{Resource, getrlimit},
};

use super::{Load, table::Step};

/// An early load takes about five until it is whole. That leaves three eighths for clients, peers and storage.
const FOR_EACH_VERSION: u64 = 8;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

/// Due between admission and the first chunk, so that nobody waits here for a load that waits for space.
pub(super) async fn await_turn(load: &Load, fill: &Fill, no_wait: bool) -> Result<(), Refusal> {
    while !fill.is_complete() && !has_turn(load) {
        if no_wait {
            let cause = "it would have to wait for descriptors; raise the agent's `ulimit -Hn`";
            return Err(load.loader.refusal(RefusalKind::NoRoom, &load.model, cause));
        }
        pause(load).await;
    }
    Ok(())
}

fn has_turn(load: &Load) -> bool {
    let most = (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / FOR_EACH_VERSION).max(1) as usize;
    let table = load.loader.table.watch();
    let loads = table.borrow();
    loads.len() <= most || {
        let filling = loads
            .values()
            .filter(|it| it.priority == Priority::Reader && matches!(it.step, Step::Filling(_)));
        let versions = HashSet::<_>::from_iter(filling.map(|it| it.model.digest));
        versions.len() < most || versions.contains(&load.model.digest)
    }
}

/// A cause comes as text, since it may have passed through the relay.
pub(super) fn have_run_out(refusal: &Refusal) -> bool {
    refusal.kind == RefusalKind::Failed
        && refusal.to_string().contains(&io::Error::from(Errno::MFILE).to_string())
}

pub(super) async fn pause(load: &Load) {
    let waiting_for = "descriptors, since the agent's `ulimit -Hn` is low".into();
    let step = Step::Queued { total_bytes: load.part().bytes(), waiting_for };
    load.loader.table.change(load.id, |it| it.step = step);
    tokio::time::sleep(BETWEEN_TRIES).await;
}
