//! One host's memory tiers as its kernel sees them: folders, their bytes, and the locks on them. They
//! outlive the agent. The shipped ledger works on this in place of real files.

use std::{
    cell::{RefCell, RefMut},
    collections::BTreeMap,
    ops::Deref,
    rc::Rc,
    sync::Arc,
};

use chainload_cache::{
    decisions::{Contents, Ledger, PendingRemoval, ReplicaId, Space, StoredReplica, TierBackend},
    policy::ReuseGap,
};
use chainload_model::{ChunkId, ChunkSet, Digest, ModelRef, Part};

use crate::{Memory, Time, ms};

pub const PAGE_BYTES: u64 = 4096;

#[derive(Clone)]
pub struct Tmpfs(Rc<RefCell<Kernel>>);

pub struct Kernel {
    pub caps: Space,
    pub folders: BTreeMap<ReplicaId, Folder>,
    pub pins: BTreeMap<Digest, ModelRef>,
    /// Those that were removed since the rules last looked.
    pub removed: Vec<ReplicaId>,
    now: Time,
    next_id: ReplicaId,
}

pub struct Folder {
    /// As its record and its marks have them.
    pub contents: Contents,
    pub bytes: Space,
    /// The numbers of the processes that hold one, and what each is for.
    pub leases: Vec<(u64, Part)>,
    /// Those that have been given folders of their own.
    pub parts: Vec<Arc<Part>>,
    pub has_lease_file: bool,
    /// When the last of its files will have been unlinked.
    gone_at: Option<Time>,
}

/// An agent's handle on a folder.
pub struct Replica {
    contents: Contents,
    tmpfs: Tmpfs,
}

pub struct Unlinking {
    id: ReplicaId,
    space: Space,
    tmpfs: Tmpfs,
}

impl Tmpfs {
    pub fn new(Memory { accel_bytes, ram_bytes }: Memory) -> Self {
        let (caps, (folders, pins, removed, now, next_id)) =
            (Space([accel_bytes, ram_bytes, 0]), Default::default());
        Self(Rc::new(RefCell::new(Kernel { caps, folders, pins, removed, now, next_id })))
    }

    pub fn kernel(&self) -> RefMut<'_, Kernel> {
        self.0.borrow_mut()
    }

    /// What a starting agent makes of it.
    pub fn open(&self) -> Ledger<Self> {
        let (mut replicas, mut remains) = (Vec::new(), Vec::new());
        let mut kernel = self.kernel();
        let (now, first_id) = (kernel.now, kernel.next_id);
        for (&id, folder) in &mut kernel.folders {
            if folder.gone_at.is_some() {
                folder.unlink(now);
                remains.push(Unlinking { id, space: folder.bytes, tmpfs: self.clone() });
            } else {
                replicas.push(Replica { contents: copy_of(&folder.contents), tmpfs: self.clone() });
            }
        }
        let pins = kernel.pins.values().cloned().collect();
        drop(kernel);
        let mut ledger = Ledger::new(self.clone(), Box::new(ReuseGap::default()), first_id);
        ledger.take_up(replicas, remains, pins);
        ledger
    }
}

impl Kernel {
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.folders.retain(|_, folder| folder.gone_at.is_none_or(|at| now < at));
    }

    pub fn is_pinned(&self, contents: &Contents) -> bool {
        self.pins.contains_key(&contents.manifest.digest())
    }

    /// The agent has died, and what it was unlinking stays half removed.
    pub fn stop_unlinking(&mut self) {
        self.folders.values_mut().filter_map(|folder| folder.gone_at.as_mut()).for_each(|at| *at = Time::MAX);
    }

    /// The folders of this one's version that can still be read or leased, itself included if it can.
    pub fn siblings(&self, of: &Contents) -> impl Iterator<Item = &Folder> + use<'_> {
        let digest = of.manifest.digest();
        self.folders
            .values()
            .filter(move |other| other.has_lease_file && other.contents.manifest.digest() == digest)
    }
}

impl Folder {
    /// Takes a millisecond a megabyte, and a little.
    fn unlink(&mut self, now: Time) {
        self.gone_at = Some(now + ms(5 + self.bytes.0.iter().sum::<u64>() / 1_000_000));
    }
}

impl Replica {
    pub fn folder(&self) -> RefMut<'_, Folder> {
        RefMut::map(self.tmpfs.kernel(), |kernel| {
            kernel.folders.get_mut(&self.id).expect("it is in the ledger")
        })
    }

    pub fn write(&self, id: ChunkId) {
        let (chunk, mut folder) = (self.manifest.chunk(id), self.folder());
        if folder.contents.set_held(id, true) {
            folder.bytes[self.layout.tier_of(chunk.file)] += u64::from(chunk.len);
        }
        self.set_held(id, true);
    }

    /// From another folder in the same tier.
    pub fn take_file(&self, source: &Self, file: usize) {
        source.folder().contents.set_file_held(file, false);
        source.folder().bytes[self.layout.tier_of(file)] -= self.manifest.files()[file].size;
        self.manifest.chunks_of_file(file).for_each(|id| self.write(id));
    }

    /// Copies in what the version's other folders hold of the part.
    pub fn restore(&self, part: &Part) {
        let mut found = ChunkSet::default();
        self.tmpfs.kernel().siblings(self).for_each(|folder| found.add_all(&folder.contents.held()));
        found.common(part.chunks()).without(&self.held()).iter().for_each(|id| self.write(id));
    }
}

impl TierBackend for Tmpfs {
    type Replica = Replica;

    fn caps(&self) -> Space {
        self.kernel().caps
    }

    fn granules(&self) -> Space {
        Space([PAGE_BYTES; 3])
    }

    fn huge_page_bytes(&self) -> u64 {
        PAGE_BYTES
    }

    fn place(&self, contents: Contents) -> Replica {
        let folder = Folder {
            contents: copy_of(&contents),
            bytes: Space::only(contents.layout.home, PAGE_BYTES),
            leases: Vec::new(),
            parts: Vec::new(),
            has_lease_file: true,
            gone_at: None,
        };
        let mut kernel = self.kernel();
        kernel.next_id = contents.id + 1;
        assert!(kernel.folders.insert(contents.id, folder).is_none(), "a replica's id is new");
        Replica { contents, tmpfs: self.clone() }
    }
}

impl Deref for Replica {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.contents
    }
}

impl StoredReplica for Replica {
    type Removal = Unlinking;

    fn is_leased(&self) -> bool {
        !self.folder().leases.is_empty()
    }

    fn lease_ids(&self) -> Vec<u64> {
        self.folder().leases.iter().map(|(number, _)| *number).collect()
    }

    fn lease_ids_for(&self, part: &Part) -> Vec<u64> {
        self.folder().leases.iter().filter(|(_, leased)| leased == part).map(|(number, _)| *number).collect()
    }

    fn parts(&self) -> Vec<Arc<Part>> {
        self.folder().parts.clone()
    }

    fn is_leased_for(&self, part: &Part) -> bool {
        self.folder().leases.iter().any(|(_, leased)| leased == part)
    }

    /// Does as it is told, leased or not.
    fn unlink(self: Arc<Self>, files: Vec<usize>, _busy: Arc<()>) {
        for file in files {
            let mut folder = self.folder();
            let held = folder.contents.held().common(&self.manifest.chunks_of_file(file).collect());
            folder.bytes[self.layout.tier_of(file)] -= self.manifest.bytes_of(&held);
            folder.contents.set_file_held(file, false);
            folder.parts.retain(|part| !part.uses(&self.manifest, file));
            self.forget_writes(file);
        }
    }

    fn end_leases(&self) -> bool {
        let mut folder = self.folder();
        folder.has_lease_file &= !folder.leases.is_empty();
        !folder.has_lease_file
    }

    fn is_deleted(&self) -> bool {
        false
    }

    fn measure(&self) -> Option<Space> {
        Some(self.folder().bytes)
    }

    fn close(&self) {}

    /// Does as it is told, leased or not: the rules judge that.
    fn remove(&self, charge: Space) -> Unlinking {
        let now = self.tmpfs.kernel().now;
        self.tmpfs.kernel().removed.push(self.id);
        self.folder().has_lease_file = false;
        self.folder().unlink(now);
        Unlinking { id: self.id, space: charge, tmpfs: self.tmpfs.clone() }
    }
}

impl PendingRemoval for Unlinking {
    fn space(&self) -> Space {
        self.space
    }

    fn is_imminent(&self) -> bool {
        true
    }

    fn is_stuck(&self) -> bool {
        false
    }

    /// A folder here goes all at once.
    fn is_under_way(&self) -> bool {
        false
    }

    fn poll(&mut self) -> bool {
        self.tmpfs.kernel().folders.contains_key(&self.id)
    }
}

fn copy_of(contents: &Contents) -> Contents {
    let copy = Contents::new(contents.id, &contents.name, contents.manifest.clone(), contents.layout.clone());
    contents.held().iter().for_each(|id| _ = copy.set_held(id, true));
    copy
}
