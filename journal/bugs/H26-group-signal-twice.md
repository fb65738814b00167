# H26. A signal to the group reached an early command twice
Status: fixed

**How it showed.** `kill %1` arrived once from the kernel and once from `run`. Many servers take the second as "quit now".

**Found by** the first reviews, of fe1f93d.

**Cause.** The kernel does not say whether a signal was for the group. `run` cannot leave the group, since it is often a session's leader.

**Fix.** An idle `signal-witness` in the group reports what it gets. `run` passes a signal on only if the witness has not had it from the
same sender within 50 ms. That also covers systemd, which signals each process in turn. A signal that hit `run` and the witness but not the
command would be lost. So the witness has another name and command line, and glibc's loader as its executable: `pkill`, `pidof` and
`killall` miss it. [H26a](H26a-signal-to-run-and-command.md) is what remains.

**Test.** `crates/cli/tests/cluster/local/signals.rs::a_signal_arrives_once_whether_it_is_sent_to_run_to_its_group_or_by_name`, which fails
without the fix.

**Cost.** One idle process of under 1 MB, and a signal to `run` alone arrives 50 ms later. One that is sent to `run` and also to the
command, as by `pkill -f vllm`, is still two signals.

**Review.** Twelve ways to signal, with and without a group of the command's own, and a static build. That found the cases of H26a, and no other lost signal.
