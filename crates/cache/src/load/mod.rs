//! How bytes get into a tier: from a peer or storage, or from another tier.

pub(crate) mod admit;
pub(crate) mod backup;
pub(crate) mod fill;
pub(crate) mod idle_parts;
pub(crate) mod late_room;
pub(crate) mod race;
mod real_room;
pub(crate) mod rebuild;
pub(crate) mod restore;
pub(crate) mod rise;
pub(crate) mod slot;
