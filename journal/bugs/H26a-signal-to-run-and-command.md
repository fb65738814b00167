# H26a. A signal that is sent to `run` and also to its command arrives twice
Status: open

**How it showed.** `pkill -f vllm` matches both. So does a service manager that signals every process, if the command has left `run`'s
group, or if more than 50 ms pass between `run` and its witness. And in a static build, `killall /path/chainload` hit `run` and the witness,
and the command never got the signal.

**Cause.** `run` cannot learn what another process has been sent. It can only guess from what its witness gets.

**Fix.** `run` wipes the command's words from its own command line, so a pattern finds the command alone, as it does after a plain `run`. A build without glibc's loader starts no witness, so it loses no signal, but passes on one that went to the group, unless it came
from a terminal. That was checked by hand on a static build, before and after.
**Still open** for a sender that lists both pids, or whose pattern fits both, and that cannot be fixed by `run`. Whether or not the command is then sent a signal too,
`run` has seen the same, and must pass its own on, or it would lose those that are for it alone. Only a tracer could take the second away, and that [slows every system call](../reaching-native-engines.md).
Nor can `run` look: `/proc` shows a signal only until it is handled. The two could share one pid if `run` became its command, as it once did, but then a failed load
[cannot end process 1, and may exit with 0](../ending-a-failed-start.md), which is worse. Two signals were sent, and no answer is wrong.
Signal only `run`, as `KillMode=mixed` does, or only its group.

**Tried.** `run` did not pass on a signal that `/proc` showed as pending for its command ([the patch](../four-trials-for-readers.patch)). This is how often SIGRTMIN arrived, alike in 10 of 10 runs of each:

| sent to | the command | right | as it is | in the trial |
| --- | --- | --: | --: | --: |
| both | takes it at once | 1 | 2 | 2 |
| both | blocks it for a while | 1 | 2 | 1 |
| `run` alone, twice | blocks it for a while | 2 | 2 | 1 |

So it missed the usual case, and lost a signal. In the last two rows `run` sees the same, a signal of its own and one pending, and they need opposite answers.

**Test.** `crates/cli/tests/cluster/local/signals.rs::a_signal_that_is_sent_by_the_commands_words_arrives_once` fails without the fix.
`a_signal_that_is_sent_to_run_and_to_its_command_arrives_once` is expected to fail.

**Cost.** `ps` shows `run` without its command. A pattern that spans the words of both finds nothing, as after a plain `run`.

**Review.** A separate review added the wiping, and tried it with empty words, words that are not UTF-8, and a start through the loader. A third tried 1.3 MB of words,
5,000 empty ones and a command that cannot start. Both environments and the command's own line were unchanged, and no variable showed in `run`'s. The words went too soon:
[H26b](H26b-no-process-has-the-words.md).
