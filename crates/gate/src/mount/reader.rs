//! What a gate needs to know of the process that calls it, from its files in `/proc`. No I/O.

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGKILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTERM, SIGTRAP, SIGXCPU};

use super::copy::FILE_SYSTEM;

/// Whether a thread with this `status` will end before it runs again, and so can never see what its call returns.
///
/// The kernel turns most fatal signals into a SIGKILL for each thread. It does not if they dump core, or if another
/// signal is pending already, as a timer's will be after a long wait.
pub(super) fn is_dying(status: &str) -> bool {
    let set = |name: &str| {
        let digits = status.lines().find_map(|line| line.strip_prefix(name));
        digits.and_then(|digits| u64::from_str_radix(digits.trim(), 16).ok()).unwrap_or(0)
    };
    let fatal = [SIGKILL, SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGALRM, libc::SIGUSR1, libc::SIGUSR2];
    let dumping = [SIGQUIT, SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS, SIGXCPU];
    let fatal = fatal.into_iter().chain(dumping).fold(0, |all, signal| all | bit(signal));
    // The first process of a pid namespace survives every signal but one.
    let is_first = status.lines().any(|line| line.starts_with("NStgid:") && line.ends_with("\t1"));
    let survived = set("SigBlk:") | set("SigIgn:") | set("SigCgt:");
    (set("SigPnd:") | set("ShdPnd:")) & !survived & if is_first { bit(SIGKILL) } else { fatal } != 0
}

fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// Whether what we mount inside the gate called `name` appears for a reader too, by its `mountinfo` and ours.
pub(super) fn sees_new_mounts(theirs: &str, ours: &str, name: &str) -> bool {
    let source = format!(" - {FILE_SYSTEM} {name} ");
    let mut mounts = theirs.lines().filter_map(|line| Some(line.split_once(&source)?.0)).peekable();
    let is_ours = |mount: &str| ours.lines().any(|line| line.split(' ').next() == mount.split(' ').next());
    mounts.peek().is_some()
        && mounts.all(|mount| mount.contains(" shared:") || mount.contains(" master:") || is_ours(mount))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_signal_that_will_kill_ends_a_wait() {
        let status = |pending: u64, blocked: u64, caught: u64| {
            format!(
                "NStgid:\t41\nSigPnd:\t0\nShdPnd:\t{pending:x}\nSigBlk:\t{blocked:x}\nSigCgt:\t{caught:x}\n"
            )
        };
        let (term, alarm) = (bit(SIGTERM), bit(libc::SIGALRM));
        assert!(is_dying(&status(bit(SIGKILL), 0, 0)) && is_dying(&status(bit(SIGQUIT), 0, 0)));
        assert!(is_dying(&status(term | alarm, 0, alarm)));
        assert!(!is_dying(&status(alarm, 0, alarm)) && !is_dying(&status(term, term, 0)));
        assert!(!is_dying(&status(bit(libc::SIGSTOP) | bit(libc::SIGCHLD), 0, 0)) && !is_dying(""));
        assert!(!is_dying(&status(term, 0, 0).replace("\t41", "\t41\t1")));
    }

    #[test]
    fn a_private_copy_of_the_mount_gets_no_binds() {
        let line =
            |id, tags| format!("{id} 20 0:50 / /t/gates/a.1 ro{tags} - fuse.chainload a.1 ro,user_id=0\n");
        let sees = |theirs: String| sees_new_mounts(&theirs, &line(30, ""), "a.1");
        assert!(sees(line(30, "")) && sees(line(31, " master:4")) && sees(line(31, " shared:4")));
        assert!(!sees(line(31, "")) && !sees(String::new()));
    }
}
