//! The tiers, as the ledger sees them.

use std::{os::unix::fs::MetadataExt, sync::LazyLock};

use crate::{
    Tier,
    admission::real_room::FileSystem,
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

    fn file_systems(&self) -> Vec<FileSystem> {
        let device = |tier| Some(self.root(tier)?.metadata().ok()?.dev());
        let beneath = |tier| {
            // One with no limit has no size.
            let found = rustix::fs::statvfs(&**self.root(tier)?).ok().filter(|it| it.f_blocks > 0)?;
            let sharers = Tier::MEMORY.into_iter().filter(|&it| device(it) == device(tier));
            let [size_bytes, free_bytes] =
                [found.f_blocks, found.f_bavail].map(|it| it.saturating_mul(found.f_frsize));
            Some(FileSystem { tiers: sharers.collect(), size_bytes, free_bytes })
        };
        Tier::MEMORY.into_iter().filter_map(beneath).collect()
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
