//! Getting back to a sound state, after a restart and after bytes have rotted.

pub(crate) mod gates;
pub(crate) mod prover;
pub(crate) mod remount;
pub(crate) mod restart;
pub(crate) mod reverify;
pub(crate) mod scrub;
pub(crate) mod sentinel;
mod sparse;
pub(crate) mod strays;
