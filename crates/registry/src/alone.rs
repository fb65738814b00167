//! The registry of an agent that has none. Its record is on the node's shelf, so a change lasts once it is confirmed.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use chainload_wire::Security;
use parking_lot::Mutex;

use crate::{
    Peer, RegistryError, Roster,
    driver::{Driver, Stored},
    keeper::date,
    memory::{Shelf, apart},
    publisher::Reporter,
    record::{Replica, seal},
};

const NOTE: &str = "own-record";
/// A shelf that was away may bring a record.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

pub struct Alone {
    me: Peer,
    shelf: Option<Arc<dyn Shelf>>,
    /// The record while the shelf has none. So nothing is written until there is a command to keep.
    text: Arc<Mutex<String>>,
    turn: Arc<Mutex<()>>,
}

impl Alone {
    pub fn new(me: Peer, shelf: Option<Arc<dyn Shelf>>) -> Self {
        let blank = Replica::recall(&[], &[], None).proposal(date(), fastrand::u32(..));
        let text = Arc::new(seal::close(&blank, "", &Security::default()).into());
        Self { me, shelf, text, turn: Arc::default() }
    }

    fn text(shelf: &Option<Arc<dyn Shelf>>, text: &Mutex<String>) -> String {
        shelf.as_ref().and_then(|it| it.get(NOTE)).unwrap_or_else(|| text.lock().clone())
    }
}

#[async_trait]
impl Driver for Alone {
    fn addresses(&self) -> Vec<String> {
        Vec::new()
    }

    async fn take_part(&self, _: &Peer, reporter: &Reporter) {
        loop {
            reporter.stored(&Self::text(&self.shelf, &self.text));
            tokio::time::sleep(BETWEEN_LOOKS).await;
        }
    }

    async fn leave(&self) {}

    async fn roster(&self, _: &Reporter) -> Result<Roster, RegistryError> {
        Ok(Roster { registered: vec![self.me.clone()], ..Roster::default() })
    }

    async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError> {
        Ok(vec![None; names.len()])
    }

    async fn raise_time_of_use(&self, _: &str, _: f64, _: f64) -> Result<(), RegistryError> {
        Ok(())
    }

    async fn read(&self) -> Result<Stored, RegistryError> {
        let text = Self::text(&self.shelf, &self.text);
        Ok(Stored { revision: text.clone(), text })
    }

    async fn swap(&self, revision: &str, text: String) -> Result<bool, RegistryError> {
        let (shelf, own, turn, revision) =
            (self.shelf.clone(), self.text.clone(), self.turn.clone(), revision.to_owned());
        apart(move || {
            let _turn = turn.lock();
            let is_current = Self::text(&shelf, &own) == revision;
            match shelf {
                Some(shelf) if is_current => shelf.put(NOTE, text)?,
                None if is_current => *own.lock() = text,
                _ => {}
            }
            Ok(is_current)
        })
        .await
    }
}
