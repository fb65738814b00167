//! The tiers, as the ledger sees them.

use std::sync::LazyLock;

use crate::{
    ledger::{
        backend::{TierBackend, Withheld},
        contents::Contents,
    },
    space::Space,
    tiers::{open::Tiers, replica::Replica},
};

impl TierBackend for Tiers {
    type Replica = Replica;

    fn caps(&self) -> Space {
        self.caps
    }

    fn withheld(&self) -> Withheld {
        self.still_open.withheld()
    }

    fn granules(&self) -> Space {
        self.granules
    }

    fn huge_page_bytes(&self) -> u64 {
        static BYTES: LazyLock<Option<u64>> = LazyLock::new(|| {
            std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
                .ok()?
                .trim()
                .parse()
                .ok()
        });
        BYTES.unwrap_or(2 << 20)
    }

    fn gate_answers(&self) -> bool {
        self.gate_answers
    }

    fn can_spread(&self) -> bool {
        self.can_spread
    }

    fn place(&self, contents: Contents) -> Replica {
        Replica::new(contents, self)
    }
}
