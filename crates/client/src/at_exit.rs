//! Takes the last look for leases that are never dropped: after `process::exit`, or in a static or another thread.

use std::{
    panic::RefUnwindSafe,
    process,
    sync::{
        Arc, Mutex, PoisonError, Weak,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    thread,
};

type Look = dyn Fn() + Send + Sync + RefUnwindSafe;

static LOOKS: Mutex<Vec<Weak<Look>>> = Mutex::new(Vec::new());
/// The process that those are of. A fork may find their lock held for ever, so it leaves them alone.
static OWNER: AtomicU32 = AtomicU32::new(0);

/// Its look is taken if the process exits before this is dropped.
pub(crate) struct AtExit {
    look: Arc<Look>,
}

impl AtExit {
    #[expect(unsafe_code, reason = "the standard library has no exit handlers")]
    pub fn new(look: Arc<Look>) -> Self {
        let mut looks = LOOKS.lock().unwrap_or_else(PoisonError::into_inner);
        let owner = OWNER.swap(process::id(), SeqCst);
        if owner == 0 {
            // SAFETY: the handler is a plain function, and never calls `exit`.
            unsafe { nix::libc::atexit(handle_exit) };
        }
        looks.retain(|it| owner == process::id() && it.strong_count() > 0);
        looks.push(Arc::downgrade(&look));
        Self { look }
    }

    pub fn look_now(self) {
        (self.look)();
    }
}

impl std::fmt::Debug for AtExit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("AtExit")
    }
}

extern "C" fn handle_exit() {
    if OWNER.load(SeqCst) != process::id() {
        return;
    }
    let looks = LOOKS.lock().unwrap_or_else(PoisonError::into_inner).clone();
    for look in looks.iter().filter_map(Weak::upgrade) {
        // The exiting thread has lost its thread-local values.
        let apart = look.clone();
        match thread::Builder::new().spawn(move || apart()) {
            Ok(thread) => _ = thread.join(),
            Err(_) => look(),
        }
    }
}
