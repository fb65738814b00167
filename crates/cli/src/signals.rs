//! What our caller has chosen for each signal, and the places where Rust or the kernel would not honour that.

#![expect(unsafe_code, reason = "the standard library can neither read nor set what a signal does")]

use std::{
    ffi::CString,
    io, mem,
    os::unix::process::CommandExt,
    process::{self, Command},
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use nix::{
    libc,
    sys::signal::{SaFlags, SigAction, SigHandler, SigSet, SigmaskHow, Signal, raise, sigaction},
};

const ENDING: [i32; 4] = [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT];

static CALLER_IGNORES_SIGPIPE: AtomicBool = AtomicBool::new(false);

/// Runs before Rust's own start, which ignores SIGPIPE whatever our caller chose.
#[used]
#[unsafe(link_section = ".init_array")]
static NOTE_SIGPIPE: extern "C" fn() = {
    extern "C" fn note() {
        CALLER_IGNORES_SIGPIPE.store(is_ignored(libc::SIGPIPE), Ordering::Relaxed);
    }
    note
};

/// One that our caller ignores, as `nohup` does SIGHUP, asks for nothing.
pub fn asks_for_an_end(number: i32) -> bool {
    ENDING.contains(&number) && !is_ignored(number)
}

/// The kernel drops the signals that process 1 has no handler for. An exec removes these handlers again.
pub fn end_when_asked_as_process_1() {
    extern "C" fn end(number: i32) {
        // SAFETY: a handler may call this.
        unsafe { libc::_exit(128 + number) }
    }
    for number in ENDING.into_iter().filter(|&number| process::id() == 1 && asks_for_an_end(number)) {
        // SAFETY: the handler makes one system call.
        unsafe { libc::signal(number, end as extern "C" fn(i32) as libc::sighandler_t) };
    }
}

/// Such a signal then starts this program again, with these words after its name, and stays pending for [`end_as_asked`].
/// The exec ends our threads and closes our descriptors, whatever they were waiting for.
pub fn start_over_when_asked_to_end(words: Vec<CString>) {
    /// Our pid, and the addresses of the words.
    static RESTART: OnceLock<(u32, Vec<usize>)> = OnceLock::new();
    extern "C" fn start_over(number: i32) {
        // SAFETY: a handler may call these, and the list has the addresses of leaked C strings, and then a null.
        unsafe {
            libc::signal(number, libc::SIG_DFL);
            libc::raise(number);
            // A fork has this handler until its exec.
            if let Some((_, words)) = RESTART.get().filter(|it| it.0 == process::id()) {
                libc::execv(c"/proc/self/exe".as_ptr(), words.as_ptr().cast());
            }
        }
    }
    let words =
        [c"chainload".into()].into_iter().chain(words).map(|it: CString| it.into_raw().expose_provenance());
    _ = RESTART.set((process::id(), words.chain([0]).collect()));
    let action = SigAction::new(SigHandler::Handler(start_over), SaFlags::empty(), SigSet::all());
    for signal in ending().iter().filter(|&it| asks_for_an_end(it as i32)) {
        // SAFETY: the handler makes only system calls.
        _ = unsafe { sigaction(signal, &action) };
    }
}

pub fn end_as_asked() -> ! {
    let signal = ending().wait().unwrap_or(Signal::SIGTERM);
    _ = (raise(signal), SigSet::from(signal).thread_unblock());
    // Process 1 cannot kill itself, so it says what a shell would.
    process::exit(128 + signal as i32)
}

fn ending() -> SigSet {
    ENDING.into_iter().flat_map(Signal::try_from).collect()
}

/// `Command` puts SIGPIPE back to its default, but systemd ignores it for its services.
pub fn pass_on_sigpipe(command: &mut Command) {
    if CALLER_IGNORES_SIGPIPE.load(Ordering::Relaxed) {
        // SAFETY: the closure makes one system call, and installs no handler.
        unsafe {
            command.pre_exec(|| {
                libc::signal(libc::SIGPIPE, libc::SIG_IGN);
                Ok(())
            })
        };
    }
}

/// Starts a thread that never takes a signal, since the main thread may later want them all.
pub fn spawn_deaf<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<()> {
    let ours = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let started = thread::Builder::new().spawn(work);
    ours.thread_set_mask()?;
    started.map(drop)
}

fn is_ignored(number: i32) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and with no new action this only reads.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(number, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
