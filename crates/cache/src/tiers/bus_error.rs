//! Keeps the agent alive when root cuts short a file that it has mapped.
//!
//! Touching such a mapping raises SIGBUS. The handler puts a spare page there, and the thread carries on. What
//! it writes is lost, but the cut has fired the file's watch, so the file is hashed before any reader gets it.

#![allow(unsafe_code, reason = "only a signal handler can survive this")]

use std::{
    ffi::c_void,
    io, mem,
    ops::Range,
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

/// Each load keeps up to 128 files mapped.
const MOST_MAPPINGS: usize = 4096;

/// Start, end, and how many pages have been replaced. A place is free while its start is 0, and guards nothing while its end is.
static GUARDED: [[AtomicUsize; 3]; MOST_MAPPINGS] =
    [const { [const { AtomicUsize::new(0) }; 3] }; MOST_MAPPINGS];
/// The handler before ours, and the size of a page.
static INSTALLED: OnceLock<(libc::sigaction, usize)> = OnceLock::new();

/// Must be dropped before its addresses are unmapped.
#[derive(Debug)]
pub(super) struct Guard(&'static [AtomicUsize; 3]);

impl Guard {
    pub fn new(addresses: Range<usize>) -> io::Result<Self> {
        INSTALLED.get_or_init(install);
        let is_taken = |[start, ..]: &&[AtomicUsize; 3]| {
            start.load(SeqCst) == 0 && start.compare_exchange(0, addresses.start, SeqCst, SeqCst).is_ok()
        };
        let place = GUARDED.iter().find(is_taken).ok_or(io::ErrorKind::WouldBlock)?;
        place[1].store(addresses.end, SeqCst);
        Ok(Self(place))
    }

    /// Whether some of its addresses no longer show the file.
    pub fn has_fired(&self) -> bool {
        self.0[2].load(SeqCst) > 0
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.iter().rev().for_each(|it| it.store(0, SeqCst));
    }
}

fn install() -> (libc::sigaction, usize) {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the signature that SA_SIGINFO asks for.
    unsafe {
        let (mut ours, mut earlier): (libc::sigaction, libc::sigaction) = mem::zeroed();
        ours.sa_sigaction = handle as *const () as usize;
        ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &ours, &mut earlier);
        (earlier, rustix::param::page_size())
    }
}

extern "C" fn handle(_: libc::c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    let Some((earlier, page_bytes)) = INSTALLED.get() else { return };
    // SAFETY: the kernel passes a valid `info`. The page that is replaced lies in a guarded mapping, which the
    // faulting thread keeps alive, and has no contents left. These calls take no lock.
    unsafe {
        let at = (*info).si_addr().addr();
        let holds_it =
            |[start, end, _]: &&[AtomicUsize; 3]| (start.load(SeqCst).max(1)..end.load(SeqCst)).contains(&at);
        let (access, kind) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED);
        let page = ptr::without_provenance_mut(at - at % page_bytes);
        let is_cut = (*info).si_code == libc::BUS_ADRERR
            && GUARDED.iter().find(holds_it).map(|[.., replaced]| replaced.fetch_add(1, SeqCst)).is_some();
        if !is_cut || libc::mmap(page, *page_bytes, access, kind, -1, 0) == libc::MAP_FAILED {
            // The fault comes again, and is then that one's.
            libc::sigaction(libc::SIGBUS, earlier, ptr::null_mut());
        }
    }
}
