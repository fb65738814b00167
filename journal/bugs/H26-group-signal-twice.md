# H26. A signal to the group reached an early command twice
Status: fixed

**How it showed.** `kill %1` arrived once from the kernel and once from `run`. Many servers take the second as "quit now".

**Cause.** The kernel does not say whether a signal was for the group. `run` cannot leave the group, since it is often a session's leader.

**Fix.** An idle `signal-witness` in the group reports what it gets. `run` passes a signal on only if the witness has not had it from the
same sender within 50 ms. That also covers systemd, which signals each process in turn. The witness has another name and command line, so
`pkill chainload` and `killall chainload` miss it.

**Test.** `crates/cli/tests/cluster/local/signals.rs::a_signal_arrives_once_whether_it_is_sent_to_run_to_its_group_or_by_name`, which fails
without the fix.

**Cost.** One idle process, and a signal to `run` alone arrives 50 ms later. A signal that is sent to `run` and the witness, but not to the
command, is taken for the group's: root does that by choosing processes by their executable, as `killall /usr/local/bin/chainload` does. One
that is sent to both `run` and the command, as by `pkill -f vllm`, is two signals.
