//! What the agent has moved, and what has gone wrong, for the planners and the operator.

#[path = "../../../traffic/src/counters.rs"]
pub mod counters;
#[path = "../../../traffic/src/link.rs"]
pub mod traffic;
#[path = "../../../origin/src/trouble.rs"]
pub mod trouble;
