//! Who gets space, and when. No I/O, so the simulator runs this very code.

pub(crate) mod demand;
pub(crate) mod item;
pub(crate) mod outlook;
mod passing;
pub(crate) mod real_room;
mod refusal;
mod reserve;
pub(crate) mod room;
mod step;
pub(crate) mod ticket;
