//! What the agent has moved, and what has gone wrong, for the planners and the operator.

pub mod counters;
pub mod traffic;
pub mod trouble;
