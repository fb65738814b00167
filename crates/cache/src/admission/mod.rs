//! Who gets space, and when. No I/O, so the simulator runs this very code.

pub(crate) mod item;
pub(crate) mod outlook;
pub(crate) mod room;
pub(crate) mod ticket;
