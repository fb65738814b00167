//! Who gets space, and when. No I/O, so the simulator runs this very code.

pub(crate) mod drain;
pub(crate) mod group;
pub(crate) mod queue;
pub(crate) mod request;
pub(crate) mod ticket;
