//! Who gets space, and when. No I/O, so the simulator runs this very code.

pub(crate) mod member;
pub(crate) mod ticket;
