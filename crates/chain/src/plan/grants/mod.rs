//! Who reads what from storage: permits, grants, stealing, hedges, and the inquiry when a chunk cannot be read.

pub mod account;
pub mod handover;
pub mod hedges;
pub mod inquiry;
pub mod permits;
pub mod purse;
pub mod read_rates;
pub mod recruiting;
pub mod share;
pub mod table;
pub mod turns;
