//! Feeds arbitrary bytes to everything that reads from a peer, a client, a store or a disk.
//!
//! `scripts/fuzz` drives these targets by coverage, and `tests/quick.rs` by blind mutation. Seeds
//! come from the real encoders, so they follow any change of format.

#[cfg(test)]
mod bounds;
mod codec;
mod decoders;
mod difference;
mod fleet;
mod hop;
mod indexes;
mod loops;
mod pack;
mod questions;
mod sample;
mod sockets;
mod sorts;
mod tiers;

use std::alloc::System;

use cap::Cap;

/// An agent's whole budget. Asking for more aborts the process, which is how a fuzzer hears of it.
#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, 64 << 20);

pub struct Target {
    pub name: &'static str,
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Panics if a rule is broken. Returns whether the input was taken for good, as every seed must be.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 18] = [
    codec::CODEC,
    pack::PACK,
    difference::DIFFERENCE,
    decoders::MANIFEST,
    decoders::FRAMES,
    decoders::SOCKET,
    decoders::STATUS,
    decoders::CATALOG,
    decoders::PEERS,
    hop::PIECES,
    hop::RECORDS,
    sockets::HANDSHAKE,
    sockets::RELAY,
    questions::QUESTIONS,
    fleet::FLEET,
    fleet::LATE_LENDERS,
    indexes::INDEXES,
    tiers::TIERS,
];

pub fn target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime")
}
