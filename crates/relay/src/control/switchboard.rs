//! What all of an agent's lines share.

use std::sync::Arc;

use chainload_traffic::Counters;
use chainload_transport::{Caller, debts::Debts, trunk::Trunks};

use crate::session::table::Table;

pub struct Switchboard {
    pub caller: Arc<Caller>,
    pub trunks: Arc<Trunks>,
    pub debts: Arc<Debts>,
    pub counters: Arc<Counters>,
    pub sessions: Arc<Table>,
}

impl Switchboard {
    pub fn new(caller: Arc<Caller>, counters: Arc<Counters>, sessions: Arc<Table>) -> Self {
        let debts = Arc::<Debts>::default();
        Self { trunks: Trunks::new(caller.clone(), debts.clone()).into(), caller, debts, counters, sessions }
    }
}
