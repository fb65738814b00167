//! A file's POSIX ACL. A file with none has the one that its mode amounts to.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::Metadata,
    os::unix::fs::MetadataExt,
};

pub const MAX_BYTES: usize = 64 << 10;
/// The attribute that holds a file's POSIX ACL.
pub const ACL: &str = "system.posix_acl_access";
pub const NFS4_ACL: &str = "system.nfs4_acl";
const VERSION: u32 = 2;
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWN_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;
const NO_ID: u32 = u32::MAX;
const READ: u16 = 4;

/// A kind of entry, and an id.
pub type Reader = (u16, u32);

/// The rights of each entry, with the mask applied. So a wider mask gives nobody more.
pub struct Acl {
    rights: BTreeMap<Reader, u16>,
    owner: u32,
    group: u32,
}

impl Acl {
    /// After a version, each entry of the `attribute` has two bytes for its kind, two for its rights, and an id.
    pub fn new(file: &Metadata, attribute: Option<&[u8]>) -> Self {
        let of_mode = [(OWNER, 6), (OWN_GROUP, 3), (OTHERS, 0)];
        let mut rights =
            BTreeMap::from(of_mode.map(|(kind, at)| ((kind, NO_ID), (file.mode() >> at & 7) as u16)));
        for &[a, b, c, d, id @ ..] in
            attribute.and_then(|it| it.get(4..)).unwrap_or_default().as_chunks::<8>().0
        {
            let kind = u16::from_le_bytes([a, b]);
            let id = if matches!(kind, USER | GROUP) { u32::from_le_bytes(id) } else { NO_ID };
            rights.insert((kind, id), u16::from_le_bytes([c, d]));
        }
        let mask = rights.remove(&(MASK, NO_ID)).unwrap_or(7);
        rights.iter_mut().filter(|it| is_masked(it.0)).for_each(|it| *it.1 &= mask);
        Self { rights, owner: file.uid(), group: file.gid() }
    }

    /// The users and groups that may read, but for root, who needs no right.
    pub fn readers(&self) -> BTreeSet<Reader> {
        self.holders(READ)
    }

    /// Those who surely have this right, or `None` if everyone has. A user's own entry overrules its groups'.
    pub fn only(&self, right: u16) -> Option<BTreeSet<Reader>> {
        let lacking = Vec::from_iter(self.rights.iter().filter(|it| it.1 & right == 0).map(|it| it.0.0));
        let sure = self.holders(right).into_iter().filter(|it| it.0 == USER || !lacking.contains(&USER));
        (!lacking.is_empty()).then(|| sure.collect())
    }

    /// Whoever has this right is among these.
    pub fn at_most(&self, right: u16) -> BTreeSet<Reader> {
        let others = Some((OTHERS, NO_ID)).filter(|it| self.rights[it] & right != 0);
        self.holders(right).into_iter().chain(others).collect()
    }

    fn holders(&self, right: u16) -> BTreeSet<Reader> {
        let named =
            self.rights.iter().filter(|it| it.1 & right != 0).filter_map(|(&(kind, id), _)| match kind {
                OWNER => Some((USER, self.owner)),
                OWN_GROUP => Some((GROUP, self.group)),
                OTHERS => None,
                _ => Some((kind, id)),
            });
        named.filter(|&it| it != (USER, 0)).collect()
    }

    /// The attribute that lets these read too. A user's entry hides those of its groups, so it also keeps what both the
    /// `old` file gave that user and a group has now.
    pub fn with(mut self, readers: impl IntoIterator<Item = Reader>, old: &Self) -> Vec<u8> {
        let groups = self.rights.iter().filter(|it| matches!(it.0.0, OWN_GROUP | GROUP));
        let of_groups = groups.fold(0, |all, it| all | it.1);
        for reader in readers {
            let entry = if reader == (USER, old.owner) { (OWNER, NO_ID) } else { reader };
            let kept = old.rights.get(&entry).filter(|_| reader.0 == USER).map_or(0, |it| it & of_groups);
            *self.rights.entry(reader).or_default() |= READ | kept;
        }
        let mask = self.rights.iter().filter(|it| is_masked(it.0)).fold(0, |mask, it| mask | it.1);
        self.rights.insert((MASK, NO_ID), mask);
        let entry = |((kind, id), rights): (Reader, u16)| {
            [&kind.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
        };
        VERSION.to_le_bytes().into_iter().chain(self.rights.into_iter().flat_map(entry)).collect()
    }
}

/// Each door lets in some users and groups. Describes whoever can pass them all by names that are not `admitted`, as by
/// being in two groups.
pub fn left_out(doors: &BTreeSet<BTreeSet<Reader>>, admitted: &BTreeSet<Reader>) -> Option<String> {
    let doors = BTreeSet::from_iter(doors.iter().map(|it| it - admitted));
    // One process has many groups, but is one user.
    let by_user_alone = doors.iter().filter(|door| door.iter().all(|it| it.0 == USER)).cloned();
    if doors.is_empty() || by_user_alone.reduce(|all, it| &all & &it).is_some_and(|it| it.is_empty()) {
        return None;
    }
    let name = |&(kind, id): &Reader| match kind {
        USER => format!("user {id}"),
        GROUP => format!("in group {id}"),
        _ => "let in as \"other\"".to_owned(),
    };
    let names = doors.iter().map(|door| Vec::from_iter(door.iter().map(name)).join(" or "));
    Some(format!("whoever is {}", Vec::from_iter(names).join(", and also ")))
}

fn is_masked(&(kind, _): &Reader) -> bool {
    matches!(kind, USER | OWN_GROUP | GROUP)
}

pub fn attribute(get: impl FnOnce(&mut [u8]) -> rustix::io::Result<usize>) -> Option<Vec<u8>> {
    let mut room = vec![0; MAX_BYTES];
    get(&mut room).ok().map(|len| room[..len].to_vec())
}

#[test]
fn somebody_is_said_to_be_left_out_just_if_a_process_could_be() {
    let names = [(USER, 1), (USER, 2), (GROUP, 1), (GROUP, 2)];
    let set = |bits: usize| BTreeSet::from_iter((0..4).filter(|at| bits >> at & 1 == 1).map(|at| names[at]));
    for bits in 0..1 << 16 {
        let (doors, admitted) = (BTreeSet::from([bits, bits >> 4, bits >> 8].map(set)), set(bits >> 12));
        let mut processes = (0..16).filter(|it| it & 3 != 3).map(set);
        let is_any =
            processes.any(|it| it.is_disjoint(&admitted) && doors.iter().all(|door| !door.is_disjoint(&it)));
        assert_eq!(left_out(&doors, &admitted).is_some(), is_any, "{doors:?} {admitted:?}");
    }
}
