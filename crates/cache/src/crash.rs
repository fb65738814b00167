//! Marks the moments between two changes to a tier, so that a test can kill the process at each.

pub(crate) fn point(_step: &'static str) {
    #[cfg(test)]
    let _ = _step;
}
