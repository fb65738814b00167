//! Who feeds whom: rings and meshes, the lanes between domains, and the sites above them.

pub mod border;
pub mod layout;
pub mod ring;
pub mod sites;
