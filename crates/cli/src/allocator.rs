//! The system's allocator, but for one rule: a thread that runs out of memory while it panics ends the process at once.
//!
//! The standard library would report that failure under the lock that the panic's backtrace holds, and so wait for
//! itself. An agent that hangs keeps its tiers and its socket, where one that has died is restarted.

use std::alloc::{GlobalAlloc, Layout, System};

#[global_allocator]
static ALLOCATOR: AbortInAPanic = AbortInAPanic;

struct AbortInAPanic;

// SAFETY: each call goes to `System` as it is, and gives its answer or does not return.
#[expect(unsafe_code, reason = "stable Rust has no other hook for a failed allocation")]
unsafe impl GlobalAlloc for AbortInAPanic {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's duties are the same.
        checked(unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        checked(unsafe { System.alloc_zeroed(layout) })
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        checked(unsafe { System.realloc(block, layout, size) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }
}

fn checked(block: *mut u8) -> *mut u8 {
    if block.is_null() && std::thread::panicking() {
        std::process::abort();
    }
    block
}
