//! What lets a domain read a chunk again. Promise 5 lists the causes, and there is no other.
//!
//! A proof is made with a witness: a type whose private field only the module that holds the evidence can fill in.
//! A follower is written off, a roll call ends without one, and a node goes alone only with a proof. The
//! account of a domain (`plan/grants/account.rs`) demands one for each chunk that it has counted. Only the backstop of
//! promise 4 reads without.

mod witnesses;

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Addr, Time, timing::PROOF};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof(Cause);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// Its process has died, or has not run for a second.
    Stopped(Addr),
    /// A link to it has room for only a twentieth of what it carried.
    Fallen(Addr),
    /// It has said nothing for 5 s.
    Silent(Addr),
    /// Errors or wrong bytes come from it.
    Faulty(Addr),
    /// A read of storage has run for 2 s there, at under a twentieth of what another node of its domain was getting.
    Outpaced(Addr),
    /// A read that it makes for us is [long overdue](is_long_overdue).
    Overdue(Addr),
    /// Every node has answered a census, and none holds the chunk.
    Dropped,
}

/// Whether a read has failed by taking so long. Our own queues must not be counted in what it has `waited`.
pub fn is_long_overdue(waited: Time, usual: Time) -> bool {
    waited > PROOF.max(usual.saturating_mul(20))
}

mod sealed {
    pub trait Witness {}
}

impl Proof {
    pub(crate) fn new(_: impl sealed::Witness, cause: Cause) -> Self {
        Self(cause)
    }

    pub fn cause(self) -> Cause {
        self.0
    }
}

impl fmt::Display for Proof {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Cause::Stopped(addr) => write!(f, "{addr} has died or paused"),
            Cause::Fallen(addr) => write!(f, "the link to {addr} has fallen"),
            Cause::Silent(addr) => write!(f, "{addr} is silent"),
            Cause::Faulty(addr) => write!(f, "{addr} gives errors or wrong bytes"),
            Cause::Outpaced(addr) => write!(f, "{addr} reads storage at under a twentieth of a peer's rate"),
            Cause::Overdue(addr) => write!(f, "a read that {addr} makes for this node is long overdue"),
            Cause::Dropped => write!(f, "no node has a copy any more"),
        }
    }
}
