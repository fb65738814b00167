//! All that the registry needs of the service behind it: live members, one value to swap, and times of use.
//!
//! The service may lose data, go back to a backup, or apply a request late or twice. A driver repairs none of that.
//! `tests/registry/conformance.rs` checks the rest.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use async_trait::async_trait;

use crate::{Peer, RegistryError, publisher::Reporter, record::Record};

/// For this long, an agent that is no longer a member is still named. It outlasts a reboot.
pub(crate) const LATELY: Duration = Duration::from_secs(600);

pub type Labels = BTreeMap<String, String>;

#[async_trait]
pub trait Driver: Send + Sync {
    /// How the service is addressed. Agents that have one of these in common use the same service.
    fn addresses(&self) -> Vec<String>;

    /// Keeps `me` a member, with the `reporter`'s labels, and reports each view, each failure and each stored record.
    /// Once this is dropped, the membership must end by itself within seconds.
    async fn take_part(&self, me: &Peer, reporter: &Reporter);

    /// Ends the membership now. [`Self::take_part`] has been dropped.
    async fn leave(&self);

    /// For a driver that polls: reports now, and not at the next poll.
    async fn refresh(&self) {}

    /// The whole fleet.
    async fn roster(&self, reporter: &Reporter) -> Result<Roster, RegistryError>;

    /// The stored record, as of now.
    async fn read(&self) -> Result<Stored, RegistryError>;

    /// Replaces the record durably, if it is still at this revision. `false` means that it was not and never will be
    /// written. After an error it may have been.
    async fn swap(&self, revision: &str, text: String) -> Result<bool, RegistryError>;

    /// As they were last raised, in Unix seconds.
    async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError>;

    /// Sets it to `time`, unless it is `enough` already. `name` has up to 64 letters and digits.
    async fn raise_time_of_use(&self, name: &str, time: f64, enough: f64) -> Result<(), RegistryError>;

    async fn names_of_uses(&self, _start: &str) -> Result<Vec<String>, RegistryError> {
        Ok(Vec::new())
    }

    /// One that is not there is no error.
    async fn forget_time_of_use(&self, _name: &str) -> Result<(), RegistryError> {
        Ok(())
    }

    /// For `doctor`. It changes nothing.
    async fn check_may_write(&self) -> Result<(), RegistryError> {
        Ok(())
    }

    /// The rollouts that releases up to 0.3.0 have left here.
    async fn earlier_rollouts(&self) -> Result<Record, RegistryError> {
        Ok(Record::default())
    }
}

/// Both are empty if nothing is stored.
#[derive(Clone, Default)]
pub struct Stored {
    /// Up to 1,000,000 bytes.
    pub text: String,
    pub revision: String,
}

/// The fleet at one moment.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// By domain, then by seniority.
    pub registered: Vec<Peer>,
    /// Those that were members within the last ten minutes. A driver may include those that still are.
    pub absent: Vec<Peer>,
    /// As each last registered them. Those of an earlier release are unknown.
    pub labels: HashMap<Peer, Labels>,
    /// Why agents cannot register.
    pub alarm: Option<String>,
    /// Why these lists are not whole.
    pub cut: Option<String>,
}

impl Roster {
    /// Two agents that have registered one address, which can lead to only one of them.
    pub fn shared_addresses(&self) -> Vec<(&Peer, &Peer)> {
        let mut peers: Vec<_> = self.registered.iter().collect();
        peers.sort_by_key(|peer| peer.addr);
        peers.windows(2).map(|pair| (pair[0], pair[1])).filter(|(a, b)| a.addr == b.addr).collect()
    }
}
