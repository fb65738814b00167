# H26a. A signal that is sent to `run` and also to its command arrives twice
Status: partly fixed

**How it showed.** `pkill -f vllm` matches both. So does a service manager that signals every process, if the command has left `run`'s
group, or if more than 50 ms pass between `run` and its witness. And in a static build, `killall /path/chainload` hit `run` and the witness,
and the command never got the signal.

**Cause.** `run` cannot learn what another process has been sent. It can only guess from what its witness gets.

**Fix.** A build without glibc's loader starts no witness, so it loses no signal, but passes on one that went to the group, unless it came
from a terminal. That was checked by hand on a static build, before and after. The rest stays: to guess more would lose signals.
Signal only `run`, as `KillMode=mixed` does, or only its group.

**Test.** `crates/cli/tests/cluster/local/signals.rs::a_signal_that_is_sent_to_run_and_to_its_command_arrives_once`, which is expected to fail.

**Cost.** None.

**Review.** Only read. To hide the command's words from `run`'s own command line would spare `pkill -f`, but lose a signal whose pattern spans both, and do nothing for a list of pids.
