//! Takes up the copies and pins of a disk that has been mounted under a running agent, as a restart would.

use std::{collections::BTreeMap, io, sync::Arc};

use chainload_model::ModelRef;
use parking_lot::Mutex;

use super::restart::{DiskFolder, Found, replica_folders};
use crate::{
    Manager, Tier,
    ledger::backend::PendingRemoval,
    tiers::{pins, root::TierPath},
};

/// Counts the commands that remove pins or copies. They cannot wait for a lock whose holder may hang on the disk.
#[derive(Default)]
pub(crate) struct Commands {
    begun: Mutex<u64>,
    running: Arc<()>,
}

impl Commands {
    /// It runs until this is dropped.
    pub fn begin(&self) -> Arc<()> {
        let mut begun = self.begun.lock();
        *begun += 1;
        self.running.clone()
    }

    /// How many there have been, unless one is running.
    fn at_rest(&self) -> Option<u64> {
        let begun = self.begun.lock();
        (Arc::strong_count(&self.running) == 1).then_some(*begun)
    }
}

/// Blocks, perhaps for ever. Due once the ledger's own copies have been checked against the new root.
pub(crate) fn take_up_disk(manager: &Manager, root: &TierPath) -> io::Result<()> {
    let commands = manager.commands.at_rest();
    let names = root.names()?;
    let mut pins = pins_in_force(manager, root, &names)?;
    let folders =
        replica_folders(root, &names).map(|((id, digest), dir)| DiskFolder::look_at(id, digest, dir));
    let folders = folders.collect::<io::Result<Vec<_>>>()?;

    let (mut ledger, mut found) = (manager.ledger.lock(), Found::default());
    // A pin or a copy may have been found just before a command removed it.
    if commands.is_none() || commands != manager.commands.at_rest() {
        return Err(io::ErrorKind::Interrupted.into());
    }
    ledger.refresh();
    // Those were in the old root.
    ledger.unread.retain(|(_, removal)| removal.space()[Tier::Disk] == 0);
    for folder in folders.into_iter().flatten() {
        match ledger.versions.get(&folder.digest).and_then(|it| it.on_disk()).map(|it| it.replica.id) {
            None => found.take_from_disk(&mut ledger, folder),
            // Another is being written, and the next agent keeps the better.
            Some(id) if id != folder.id => ledger.unread.push((folder.digest, folder.removal())),
            Some(_) => {}
        }
    }
    pins.extend(found.pinned_copies());
    found.hand_over(&mut ledger, pins);
    Ok(())
}

/// Leaves out those that an `unpin` has overruled since.
fn pins_in_force(manager: &Manager, root: &TierPath, names: &[String]) -> io::Result<Vec<ModelRef>> {
    let found = Vec::from_iter(names.iter().filter_map(|name| pins::parse(name)));
    let ledger = manager.ledger.lock();
    let (unpins, memory) =
        (ledger.tiers.unpins.clone(), Tier::MEMORY.map(|it| ledger.tiers.root(it).cloned()));
    drop(ledger);
    let noted = BTreeMap::from_iter(unpins.times(found.iter().map(|pin| pin.digest).collect()));
    let mut in_force = Vec::new();
    for pin in found {
        let in_memory = memory.iter().flatten().filter_map(|root| pins::unpinned_at(root, pin.digest));
        match in_memory.chain(noted.get(&pin.digest).copied()).max() {
            Some(at) if !pins::was_pinned_since(root, pin.digest, at)? => _ = pins::remove(root, pin.digest),
            _ => in_force.push(pin),
        }
    }
    Ok(in_force)
}
