//! Keeps what this node has [obeyed](Obeyed) in its state, and settles its local acts with the registry.
//!
//! A command waits until its mark is stored. A load waits for nothing, so a crash within a moment of it loses its mark.

use std::{sync::Arc, time::Duration};

use chainload_cache::Manager;
use chainload_client::ModelRef;
use chainload_model::Digest;
use chainload_registry::{Registry, memory};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use crate::wanted::{
    self, Verb, Wanted,
    duties::{Node, Obeyed},
};

const NOTE: &str = "obeyed";
/// Hundreds of adapters share a few writes.
const BEFORE_A_WRITE: Duration = Duration::from_millis(300);
const BETWEEN_TRIES: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Marks {
    me: Arc<Node>,
    registry: Registry,
    cache: Manager,
    state: Arc<Mutex<State>>,
    changes: watch::Sender<()>,
    tickets: Notify,
    settling: tokio::sync::Mutex<()>,
    /// Held until a write has ended, so that one that we stop waiting for is not overtaken.
    saving: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct State {
    obeyed: Obeyed,
    /// The note as it was last found, and as we last tried to write it. Any other has come with another copy of the state.
    found: Option<String>,
    written: Option<String>,
    /// The last ticket that was given out, and the last that the registry has been read since.
    drawn: u64,
    settled: u64,
}

/// Drawn as a load begins.
#[derive(Clone, Copy)]
pub struct Ticket(u64);

impl Marks {
    pub fn new(me: Arc<Node>, registry: Registry, cache: Manager) -> Self {
        let (state, changes, tickets, settling, saving) = Default::default();
        Self { me, registry, cache, state, changes, tickets, settling, saving }
    }

    pub fn read<T>(&self, read: impl FnOnce(&Obeyed) -> T) -> T {
        read(&self.state().obeyed)
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Obeyed) -> T) -> T {
        let obeyed = &mut self.state().obeyed;
        let (before, outcome) = (obeyed.clone(), change(obeyed));
        if *obeyed != before {
            self.registry.number_above(obeyed.latest());
            self.changes.send_replace(());
        }
        outcome
    }

    pub fn watch(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Has the registry read meanwhile, since an agent cannot tell that it has been paused or cut off.
    pub fn draw(&self) -> Ticket {
        let mut state = self.state();
        state.drawn += 1;
        self.tickets.notify_one();
        Ticket(state.drawn)
    }

    /// A load that has been served overrides the evictions so far.
    pub fn note_load(&self, digest: Digest, Ticket(ticket): Ticket) {
        let ticket = Some(ticket).filter(|it| *it > self.state().settled);
        self.change(|it| it.handle_local(digest, None, self.registry.highest_number(), ticket));
    }

    pub fn note_command(&self, verb: Verb, model: &ModelRef) {
        let Ticket(ticket) = self.draw();
        self.change(|it| {
            it.handle_local(model.digest, Some((verb, model)), self.registry.highest_number(), Some(ticket))
        });
    }

    /// Never returns.
    pub async fn keep(&self) {
        let settle = async {
            loop {
                match self.registry.is_connected() && timeout(4 * TIMEOUT, self.settle()).await == Ok(true) {
                    true => self.tickets.notified().await,
                    false => _ = timeout(BETWEEN_TRIES / 4, self.tickets.notified()).await,
                }
            }
        };
        let save = async {
            let mut changes = self.watch();
            loop {
                match self.save().await {
                    true => _ = changes.changed().await,
                    false => sleep(BETWEEN_TRIES).await,
                }
                sleep(BEFORE_A_WRITE).await;
            }
        };
        tokio::join!(settle, save);
    }

    /// The registry may be in reach before the agent has registered again.
    pub async fn save_before_exit(&self) {
        _ = timeout(BETWEEN_TRIES, self.settle()).await;
        _ = timeout(BETWEEN_TRIES, self.save()).await;
    }

    pub async fn settle_within(&self, limit: Duration) {
        if self.registry.is_connected() {
            _ = timeout(limit, self.settle()).await;
        }
    }

    /// Returns whether the acts so far are settled. The record takes a copy of the commands among them, if it can.
    pub async fn settle(&self) -> bool {
        let _turn = self.settling.lock().await;
        let (ticket, settled) = Some(self.state()).map(|it| (it.drawn, it.settled)).unwrap_or_default();
        if ticket == settled {
            return true;
        }
        let commands = |wanted: &Wanted| self.read(|it| it.commands(ticket, wanted, &self.me));
        let keep = |edit: &mut chainload_registry::Edit| {
            for (verb, model) in commands(&Wanted::of(&edit.wishes)) {
                wanted::keep_local(edit, &self.me.id, verb, &model, edit.number);
            }
        };
        let has_any = self.registry.is_shared()
            && self.me.trusts_the_record
            && !commands(&Wanted::default()).is_empty();
        if !(has_any && wanted::edit(&self.registry, keep).await.is_ok())
            && self.registry.refresh_wishes().await.is_err()
        {
            sleep(BETWEEN_TRIES).await;
            return false;
        }
        if self.read(Obeyed::last_ticket).is_some() {
            let wanted = Wanted::of(&self.registry.known_wishes());
            self.change(|it| it.settle(ticket, self.registry.highest_number(), &wanted, &self.me));
        }
        self.state().settled = ticket;
        true
    }

    /// Gives the record the pins that were made before it could have them. Returns whether that is done.
    pub async fn copy_earlier_pins(&self) -> bool {
        let uncopied = |wanted: &Wanted| {
            let pins = self.cache.operators_pins();
            let models = self.cache.versions().into_iter().map(|it| it.model);
            let pins = Vec::from_iter(models.filter(|it| pins.contains(&it.digest)));
            self.read(|it| Vec::from_iter(it.uncopied(&pins, wanted, &self.me).into_iter().cloned()))
        };
        let keep = |edit: &mut chainload_registry::Edit| {
            for model in uncopied(&Wanted::of(&edit.wishes)) {
                let number = self.change(|it| it.number_for_copy(model.digest));
                wanted::keep_local(edit, &self.me.id, Verb::Pin, &model, number);
            }
        };
        let _turn = self.settling.lock().await;
        uncopied(&Wanted::of(&self.registry.known_wishes())).is_empty()
            || matches!(timeout(TIMEOUT, wanted::edit(&self.registry, keep)).await, Ok(Ok(())))
    }

    /// Returns whether the state has it all. If not, those orders are carried out again after a restart.
    pub async fn save(&self) -> bool {
        let save = async {
            let turn = self.saving.clone().lock_owned().await;
            let (cache, text) = (self.cache.clone(), self.read(memory::encode));
            if self.read(Obeyed::is_empty) || cache.note(NOTE).as_ref() == Some(&text) {
                return true;
            }
            // The state may be away, or another agent's.
            if cache.pins_trouble().is_some() {
                return false;
            }
            self.state().written = Some(text.clone());
            chainload_cache::apart(move || (cache.set_note(NOTE, text), turn).0)
                .await
                .is_ok_and(|it| it.is_ok())
        };
        timeout(3 * TIMEOUT, save).await.unwrap_or(false)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let note = self.cache.note(NOTE);
        if note != state.found {
            if let Some(found) =
                note.as_ref().filter(|_| note != state.written).and_then(|it| memory::decode::<Obeyed>(it))
            {
                state.obeyed = found.with_acts_of(&state.obeyed);
                state.drawn = state.obeyed.last_ticket().map_or(state.drawn, |it| it.max(state.drawn + 1));
                self.tickets.notify_one();
                self.changes.send_replace(());
            }
            state.found = note;
        }
        state
    }
}
