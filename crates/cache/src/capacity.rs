//! Whether a node could ever hold something, judged from afar by the rule that admits loads. No I/O.

use std::sync::Arc;

use chainload_model::{Manifest, Part};

use crate::{
    Placement, Tier,
    ledger::{layout::Sizes, packing::pack},
    space::Space,
};

/// The arrays are by tier, best first.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Capacity {
    pub caps: [u64; 3],
    /// What a file's size is rounded up to. None may be 0.
    pub granules: [u64; 3],
    pub can_spread: bool,
}

impl Capacity {
    /// What admission reserves for the part beyond its bytes, if it all goes to this tier.
    pub fn overhead_bytes(&self, manifest: &Arc<Manifest>, part: &Arc<Part>, tier: Tier) -> u64 {
        Sizes::of(manifest, part, Space(self.granules)).whole(tier)[tier].saturating_sub(part.bytes())
    }

    pub fn could_hold(&self, manifest: &Arc<Manifest>, part: &Arc<Part>, placement: Placement) -> bool {
        pack(
            &[&Sizes::of(manifest, part, Space(self.granules))],
            placement,
            Space(self.caps),
            self.can_spread,
        )
        .is_some()
    }
}
