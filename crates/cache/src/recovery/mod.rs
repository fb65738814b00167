//! Getting back to a sound state, after a restart, after bytes have rotted, and when the disk hangs.

pub(crate) mod disk;
pub(crate) mod restart;
pub(crate) mod reverify;
pub(crate) mod scrub;
