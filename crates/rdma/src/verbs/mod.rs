//! Cards, queue pairs and registered memory, each freed when it is dropped.

#![allow(unsafe_code, reason = "verbs are a C library, and a card reads and writes memory by itself")]

mod abi;

use std::{
    ffi::{CStr, c_int, c_void},
    io,
    net::Ipv6Addr,
    os::fd::{BorrowedFd, RawFd},
    ptr::null_mut,
    rc::Rc,
    sync::Arc,
};

use rustix::io::Errno;
use tokio::io::{Interest, unix::AsyncFd};

use self::abi::{Library, library};
use crate::{
    pins::DEPTH,
    protocol::{Endpoint, Key},
};

/// A packet is sent eight times, 4 µs × 2¹⁵ apart, which cards may double. So a dead path shows within about 2 s,
/// before its load would blame the peer.
const RETRY_GAP_EXPONENT: u8 = 15;
const RETRIES: u8 = 7;
const MAX_GIDS: usize = 1024;

pub struct Card(Handle<abi::Context>);

// SAFETY: libibverbs lets threads share a context.
unsafe impl Send for Card {}
// SAFETY: as above.
unsafe impl Sync for Card {}

/// One end of a reliable connection. Its protection domain is its own, so a key is of no use to any other peer.
pub struct Pair {
    // In the order in which they must go.
    qp: Handle<abi::Qp>,
    events: AsyncFd<RawFd>,
    cq: Handle<c_void>,
    channel: Handle<abi::Channel>,
    domain: Rc<Domain>,
    place: abi::GidEntry,
    pub endpoint: Endpoint,
}

/// While it lives, its pages are pinned and the card can reach them.
pub struct Region {
    mr: Handle<abi::Mr>,
    _domain: Rc<Domain>,
}

struct Domain {
    pd: Handle<c_void>,
    card: Arc<Card>,
    verbs: &'static Library,
}

struct Handle<T> {
    raw: *mut T,
    free: unsafe extern "C" fn(*mut T) -> c_int,
    reaches_memory: bool,
}

impl Card {
    pub fn open(name: &str) -> io::Result<Self> {
        let (verbs, mut count) = (library()?, 0);
        // SAFETY: the list has `count` devices, and is freed after its last use.
        unsafe {
            let list = (verbs.ibv_get_device_list)(&mut count);
            let devices = if list.is_null() { &[] } else { std::slice::from_raw_parts(list, count as usize) };
            let name_of = |&it| CStr::from_ptr((verbs.ibv_get_device_name)(it)).to_string_lossy();
            let names = Vec::from_iter(devices.iter().map(name_of));
            let card = match names.iter().position(|it| it == name) {
                Some(at) => {
                    Handle::new((verbs.ibv_open_device)(devices[at]), verbs.ibv_close_device, "open it")
                }
                None => Err(io::Error::other(format!("it is not among the usable devices, {names:?}"))),
            };
            if !list.is_null() {
                (verbs.ibv_free_device_list)(list);
            }
            card.map(Self)
        }
    }

    /// On an active port. Of RoCE's addresses, those of version 2 can be routed, and IPv4 most often is.
    fn best_address(&self, verbs: &Library) -> io::Result<(abi::GidEntry, abi::PortAttr)> {
        let (mut table, size) = (vec![abi::GidEntry::default(); MAX_GIDS], size_of::<abi::GidEntry>());
        // SAFETY: the table has room for so many entries of that size.
        let count =
            unsafe { (verbs._ibv_query_gid_table)(self.0.raw, table.as_mut_ptr(), MAX_GIDS, 0, size) };
        check(count.min(0) as c_int, "list its addresses")?;
        let with_port = |entry: abi::GidEntry| {
            let mut port = abi::PortAttr::default();
            // SAFETY: it writes only there.
            unsafe { (verbs.ibv_query_port)(self.0.raw, entry.port_num as u8, &mut port) };
            (port.state == abi::PORT_ACTIVE).then_some((entry, port))
        };
        let rank = |(entry, _): &(abi::GidEntry, _)| {
            let address = Ipv6Addr::from(entry.gid);
            (
                entry.gid_type != abi::ROCE_V2,
                address.to_ipv4_mapped().is_none(),
                address.is_unicast_link_local(),
            )
        };
        let best = table.into_iter().take(count as usize).filter_map(with_port).min_by_key(rank);
        best.ok_or_else(|| io::Error::other("it has no active port with an address"))
    }
}

impl Pair {
    /// It belongs to this thread's runtime.
    pub fn new(card: Arc<Card>) -> io::Result<Self> {
        let (verbs, context, depth) = (library()?, card.0.raw, DEPTH as u32);
        let (place, port) = card.best_address(verbs)?;
        // SAFETY: each is made from others that are alive, and is dropped before them.
        unsafe {
            let pd = Handle::new((verbs.ibv_alloc_pd)(context), verbs.ibv_dealloc_pd, "make a domain")?;
            let domain = Rc::new(Domain { pd, card, verbs });
            let channel = (verbs.ibv_create_comp_channel)(context);
            let channel = Handle::new(channel, verbs.ibv_destroy_comp_channel, "make a channel")?;
            let cq = (verbs.ibv_create_cq)(context, depth as c_int, null_mut(), channel.raw, 0);
            let cq = Handle::new(cq, verbs.ibv_destroy_cq, "make a completion queue")?;
            rustix::io::ioctl_fionbio(BorrowedFd::borrow_raw((*channel.raw).fd), true)?;
            let events = AsyncFd::register_with_interest((*channel.raw).fd, Interest::READABLE)?;
            let mut shape = abi::QpInitAttr {
                send_cq: cq.raw,
                recv_cq: cq.raw,
                cap: abi::QpCap { max_send_wr: depth, max_recv_wr: 1, max_send_sge: 1, ..Default::default() },
                qp_type: abi::RELIABLE_CONNECTION,
                sq_sig_all: 1,
                ..Default::default()
            };
            let qp = (verbs.ibv_create_qp)(domain.pd.raw, &mut shape);
            let qp = Handle::new(qp, verbs.ibv_destroy_qp, "make a queue pair")?.reaching_memory();
            let endpoint = Endpoint {
                gid: place.gid,
                lid: port.lid,
                mtu: port.active_mtu,
                pair: (*qp.raw).qp_num,
                first_packet: fastrand::u32(..1 << 24),
            };
            Ok(Self { qp, events, cq, channel, domain, place, endpoint })
        }
    }

    /// The peer may then READ with the keys that it is given, if `is_lender`. It can never write.
    pub fn connect(&self, peer: &Endpoint, is_lender: bool) -> io::Result<()> {
        let port_num = self.place.port_num as u8;
        let mut attributes = abi::QpAttr {
            qp_access_flags: if is_lender { abi::REMOTE_READ } else { 0 },
            path_mtu: self.endpoint.mtu.min(peer.mtu),
            rq_psn: peer.first_packet,
            sq_psn: self.endpoint.first_packet,
            dest_qp_num: peer.pair,
            ah_attr: abi::AhAttr {
                dgid: peer.gid,
                sgid_index: self.place.gid_index as u8,
                hop_limit: 64,
                dlid: peer.lid,
                is_global: 1,
                port_num,
                ..Default::default()
            },
            max_rd_atomic: DEPTH as u8,
            max_dest_rd_atomic: DEPTH as u8,
            port_num,
            timeout: RETRY_GAP_EXPONENT,
            retry_cnt: RETRIES,
            ..Default::default()
        };
        abi::STEPS.into_iter().try_for_each(|(state, mask)| {
            attributes.qp_state = state;
            // SAFETY: it only reads the attributes.
            let code = unsafe { (self.domain.verbs.ibv_modify_qp)(self.qp.raw, &mut attributes, mask) };
            check(code, "reach the peer's card")
        })
    }

    /// For the peer to READ, and nothing else. The card bounds it to the byte.
    ///
    /// # Safety
    /// The bytes stay mapped until the region is dropped.
    pub unsafe fn lend(&self, bytes: &[u8]) -> io::Result<Region> {
        self.register(bytes.as_ptr().cast_mut(), bytes.len(), abi::REMOTE_READ)
    }

    /// Begins to fill `room` from the peer's memory. Its region has no key that a peer could use.
    ///
    /// # Safety
    /// Nothing else uses the room until the region is dropped.
    pub unsafe fn read(&self, from: Key, room: &mut [u8]) -> io::Result<Region> {
        let region = self.register(room.as_mut_ptr(), room.len(), abi::LOCAL_WRITE)?;
        // SAFETY: the request is copied, and the card writes only to the region.
        let code = unsafe {
            let mr = &*region.mr.raw;
            let mut piece = abi::Sge { addr: mr.addr as u64, length: mr.length as u32, lkey: mr.lkey };
            let mut request = abi::SendWr {
                sg_list: &mut piece,
                num_sge: 1,
                opcode: abi::READ,
                remote_addr: from.address,
                rkey: from.key,
                ..Default::default()
            };
            ((*self.domain.card.0.raw).post_send)(self.qp.raw, &mut request, &mut null_mut())
        };
        check(code, "begin a READ").map(|()| region)
    }

    /// Waits for the oldest READ, since they end in order. It may be cancelled. After an error the pair is of no use.
    pub async fn completion(&self) -> io::Result<()> {
        let (verbs, cq, mut done) = (self.domain.verbs, self.cq.raw, abi::Wc::default());
        // SAFETY: the queue and its channel are alive and this thread's, and each event is acknowledged at once.
        unsafe {
            let context = *self.domain.card.0.raw;
            loop {
                check((context.req_notify_cq)(cq, 0), "wait for a READ")?;
                match (context.poll_cq)(cq, 1, &mut done) {
                    0 => {}
                    1 if done.status == 0 => return Ok(()),
                    1 => {
                        let cause = CStr::from_ptr((verbs.ibv_wc_status_str)(done.status)).to_string_lossy();
                        return Err(io::Error::other(format!("a READ failed: {cause}")));
                    }
                    _ => return Err(io::Error::other("its completion queue has failed")),
                }
                let take = |_: &_| match (verbs.ibv_get_cq_event)(
                    self.channel.raw,
                    &mut null_mut(),
                    &mut null_mut(),
                ) {
                    0 => Ok(()),
                    _ => Err(io::Error::last_os_error()),
                };
                self.events.async_io(Interest::READABLE, take).await?;
                (verbs.ibv_ack_cq_events)(cq, 1);
            }
        }
    }

    fn register(&self, start: *mut u8, len: usize, access: c_int) -> io::Result<Region> {
        let Domain { pd, verbs, .. } = &*self.domain;
        // SAFETY: the kernel checks the range, and our callers answer for what the card does there.
        let mr = unsafe { (verbs.ibv_reg_mr)(pd.raw, start, len, access) };
        let mr = Handle::new(mr, verbs.ibv_dereg_mr, "pin a chunk")?.reaching_memory();
        Ok(Region { mr, _domain: self.domain.clone() })
    }
}

impl Region {
    pub fn key(&self) -> Key {
        // SAFETY: it is alive.
        let mr = unsafe { &*self.mr.raw };
        Key { address: mr.addr as u64, key: mr.rkey }
    }
}

impl<T> Handle<T> {
    fn new(raw: *mut T, free: unsafe extern "C" fn(*mut T) -> c_int, deed: &str) -> io::Result<Self> {
        if raw.is_null() {
            return Err(failure(io::Error::last_os_error(), deed));
        }
        Ok(Self { raw, free, reaches_memory: false })
    }

    fn reaching_memory(mut self) -> Self {
        self.reaches_memory = true;
        self
    }
}

impl<T> Drop for Handle<T> {
    fn drop(&mut self) {
        // SAFETY: it is freed once, and after all that was made from it.
        let code = unsafe { (self.free)(self.raw) };
        // EIO means that the card was removed, and the kernel has freed it. After any other error only our end makes it safe.
        let is_gone = code == 0 || code == Errno::IO.raw_os_error();
        assert!(is_gone || !self.reaches_memory, "a card keeps its hold on our memory: error {code}");
    }
}

fn check(code: c_int, deed: &str) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(failure(io::Error::from_raw_os_error(code.abs()), deed)) }
}

fn failure(error: io::Error, deed: &str) -> io::Error {
    let advice =
        if error.kind() == io::ErrorKind::OutOfMemory { "; raise the limit on locked memory" } else { "" };
    io::Error::other(format!("cannot {deed}: {error}{advice}"))
}
