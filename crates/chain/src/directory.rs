//! Who is registered, and the two levels at which they are arranged.

use serde::{Deserialize, Serialize};

use crate::Addr;

/// Who is registered, most senior first. It may be stale, and nodes may disagree.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    /// The agents of our own domain.
    pub members: Vec<Addr>,
    /// The senior agent of each domain.
    pub seats: Vec<Addr>,
    /// Takes the place of `seats` if we keep to our own domain. Others may still choose us to plan for them.
    pub unsought_seats: Vec<Addr>,
    /// The names of the sites that our domain lies in, outermost first.
    pub site: Vec<String>,
    /// No registry has answered, and nobody is remembered. There may be any number of others.
    pub is_guess: bool,
}

/// Members follow a domain planner, and domain planners follow the fleet planner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    #[default]
    Domain,
    Fleet,
}
