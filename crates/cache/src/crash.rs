//! Marks the moments between two changes to a tier, so that a test can kill the process at each.

#[cfg(not(test))]
pub(crate) fn point(_step: &'static str) {}

#[cfg(test)]
pub(crate) use crate::tests::crashes::point;
