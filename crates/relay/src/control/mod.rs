//! The lines on which state machines talk to each other, and what a peer pays for using them.

pub mod carrier;
mod claims;
mod conversation;
pub mod hearing;
pub mod lines;
pub mod switchboard;
