//! The registry of an agent that has none. Its record lasts until it stops.

use async_trait::async_trait;
use parking_lot::Mutex;

use crate::{
    Peer, RegistryError, Roster,
    driver::{Driver, Stored},
    publisher::Reporter,
};

pub struct Alone {
    pub me: Peer,
    pub stored: Mutex<Stored>,
}

#[async_trait]
impl Driver for Alone {
    fn addresses(&self) -> Vec<String> {
        Vec::new()
    }

    async fn take_part(&self, _: &Peer, reporter: &Reporter) {
        reporter.stored(&self.stored.lock().text);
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
        Ok(self.stored.lock().clone())
    }

    async fn swap(&self, revision: &str, text: String) -> Result<bool, RegistryError> {
        let mut stored = self.stored.lock();
        let is_current = stored.revision == revision;
        if is_current {
            *stored = Stored { revision: text.clone(), text };
        }
        Ok(is_current)
    }
}
