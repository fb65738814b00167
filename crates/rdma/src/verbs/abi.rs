//! The part of libibverbs' binary interface that we use, loaded when it is first needed.
//!
//! No crate would do: see journal/rdma.md. What the library allocates is declared only up to the last field that we read.

use std::{
    ffi::{c_char, c_int, c_void},
    io,
    sync::LazyLock,
};

pub type Opaque = *mut c_void;

macro_rules! library {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Library {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
        }

        fn load() -> Result<Library, libloading::Error> {
            // SAFETY: the library is never unloaded, and these are its functions' types.
            unsafe {
                let library = Box::leak(Box::new(libloading::Library::new("libibverbs.so.1")?));
                Ok(Library { $($name: *library.get(stringify!($name).as_bytes())?,)* })
            }
        }
    };
}

library! {
    ibv_get_device_list(*mut c_int) -> *mut Opaque;
    ibv_free_device_list(*mut Opaque);
    ibv_get_device_name(Opaque) -> *const c_char;
    ibv_open_device(Opaque) -> *mut Context;
    ibv_close_device(*mut Context) -> c_int;
    ibv_query_port(*mut Context, u8, *mut PortAttr) -> c_int;
    _ibv_query_gid_table(*mut Context, *mut GidEntry, usize, u32, usize) -> isize;
    ibv_alloc_pd(*mut Context) -> Opaque;
    ibv_dealloc_pd(Opaque) -> c_int;
    ibv_reg_mr(Opaque, *mut u8, usize, c_int) -> *mut Mr;
    ibv_dereg_mr(*mut Mr) -> c_int;
    ibv_create_comp_channel(*mut Context) -> *mut Channel;
    ibv_destroy_comp_channel(*mut Channel) -> c_int;
    ibv_create_cq(*mut Context, c_int, Opaque, *mut Channel, c_int) -> Opaque;
    ibv_destroy_cq(Opaque) -> c_int;
    ibv_get_cq_event(*mut Channel, *mut Opaque, *mut Opaque) -> c_int;
    ibv_ack_cq_events(Opaque, u32);
    ibv_create_qp(Opaque, *mut QpInitAttr) -> *mut Qp;
    ibv_modify_qp(*mut Qp, *mut QpAttr, c_int) -> c_int;
    ibv_destroy_qp(*mut Qp) -> c_int;
    ibv_wc_status_str(u32) -> *const c_char;
}

pub fn library() -> io::Result<&'static Library> {
    static LIBRARY: LazyLock<Result<Library, String>> = LazyLock::new(|| {
        // It would bring a second C library into the process.
        if cfg!(target_feature = "crt-static") {
            return Err("the static build cannot load libibverbs; use the ordinary one".into());
        }
        load().map_err(|error| format!("{error}; install rdma-core 32 or later"))
    });
    LIBRARY.as_ref().map_err(|cause| io::Error::other(cause.clone()))
}

pub const LOCAL_WRITE: c_int = 1;
pub const REMOTE_READ: c_int = 4;
pub const PORT_ACTIVE: u32 = 4;
pub const ROCE_V2: u32 = 2;
pub const RELIABLE_CONNECTION: u32 = 2;
pub const READ: u32 = 4;

/// A queue pair's three states, each with the mask of the attributes that it needs.
pub const STEPS: [(u32, c_int); 3] = [
    // INIT: STATE, ACCESS_FLAGS, PKEY_INDEX and PORT.
    (1, 1 | 1 << 3 | 1 << 4 | 1 << 5),
    // RTR: STATE, AV, PATH_MTU, RQ_PSN, MIN_RNR_TIMER, MAX_DEST_RD_ATOMIC and DEST_QPN.
    (2, 1 | 1 << 7 | 1 << 8 | 1 << 12 | 1 << 15 | 1 << 17 | 1 << 20),
    // RTS: STATE, TIMEOUT, RETRY_CNT, RNR_RETRY, MAX_QP_RD_ATOMIC and SQ_PSN.
    (3, 1 | 1 << 9 | 1 << 10 | 1 << 11 | 1 << 13 | 1 << 16),
];

macro_rules! structs {
    ($($(#[$attribute:meta])* $name:ident { $($field:ident: $kind:ty),* })*) => {$(
        $(#[$attribute])*
        #[repr(C)]
        #[derive(Clone, Copy)]
        pub struct $name { $(pub $field: $kind),* }
    )*};
}

structs! {
    Context {
        _before: [usize; 12],
        poll_cq: unsafe extern "C" fn(Opaque, c_int, *mut Wc) -> c_int,
        req_notify_cq: unsafe extern "C" fn(Opaque, c_int) -> c_int,
        _between: [usize; 12],
        post_send: unsafe extern "C" fn(*mut Qp, *mut SendWr, *mut *mut SendWr) -> c_int
    }
    Mr { _owners: [usize; 2], addr: usize, length: usize, _handle: u32, lkey: u32, rkey: u32 }
    Qp { _owners: [usize; 6], _handle: u32, qp_num: u32 }
    Channel { _context: usize, fd: c_int }
    #[derive(Default)]
    PortAttr { state: u32, _max_mtu: u32, active_mtu: u32, _limits: [u16; 11], lid: u16, _rest: [u32; 7] }
    #[derive(Default)]
    #[repr(align(8))]
    GidEntry { gid: [u8; 16], gid_index: u32, port_num: u32, gid_type: u32, _interface: u32 }
    #[derive(Default)]
    QpCap { max_send_wr: u32, max_recv_wr: u32, max_send_sge: u32, max_recv_sge: u32, max_inline_data: u32 }
    #[derive(Default)]
    QpInitAttr { _context: usize, send_cq: Opaque, recv_cq: Opaque, _srq: usize, cap: QpCap, qp_type: u32, sq_sig_all: c_int }
    #[derive(Default)]
    #[repr(align(8))]
    AhAttr {
        dgid: [u8; 16], _flow_label: u32, sgid_index: u8, hop_limit: u8, _traffic_class: [u8; 2],
        dlid: u16, _service: [u8; 3], is_global: u8, port_num: u8
    }
    #[derive(Default)]
    QpAttr {
        qp_state: u32, _current: u32, path_mtu: u32, _migration_and_qkey: [u32; 2], rq_psn: u32, sq_psn: u32,
        dest_qp_num: u32, qp_access_flags: c_int, _cap: QpCap, ah_attr: AhAttr, _alternate: AhAttr,
        _pkeys_and_drain: [u8; 6], max_rd_atomic: u8, max_dest_rd_atomic: u8, _min_rnr_timer: u8, port_num: u8,
        timeout: u8, retry_cnt: u8, _rest: [u32; 3]
    }
    Sge { addr: u64, length: u32, lkey: u32 }
    #[derive(Default)]
    SendWr {
        _id: u64, _next: usize, sg_list: *mut Sge, num_sge: c_int, opcode: u32, _flags: [u32; 2],
        remote_addr: u64, rkey: u32, _rest: [u64; 9]
    }
    #[derive(Default)]
    Wc { _id: u64, status: u32, _rest: [u32; 9] }
}
