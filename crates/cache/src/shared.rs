//! The ledger's types for real files, and the one lock that guards them.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{
    ledger,
    tiers::{open::Tiers, replica::Replica},
};

pub(crate) type SharedLedger = Arc<Mutex<Ledger>>;
pub(crate) type Ledger = ledger::Ledger<Tiers>;
pub(crate) type Version = ledger::version::Version<Replica>;
pub(crate) type Entry = ledger::version::Entry<Replica>;
pub(crate) type Claim = ledger::version::Claim<Replica>;
pub(crate) type Demotion = ledger::Demotion<Replica>;
