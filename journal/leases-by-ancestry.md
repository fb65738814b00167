# A lease is held by ancestry or by a descriptor

**The problem.** [`run`'s keeper](staying-run.md) was no ancestor of the daemons that it kept a lease for. It guessed at them from parents, sessions, a variable and two
resource limits, by searching `/proc`. Each added sign left a daemon that had none ([C2a](bugs/C2a-daemon-that-sheds-every-sign.md)), and Python's guesses kept leases
for successors ([C2c](bugs/C2c-successor-keeps-its-ancestors-leases.md)). The agent guessed at tied processes ([H23b](bugs/H23b-tie-that-nobody-can-judge.md)).

**The rule.** The keeper is the command's parent and a subreaper, and ends when `wait` says that it has no child. Any other process needs the lock's descriptor.

| option | outcome |
| --- | --- |
| `run` stays until its last descendant ends | Weighed. Whoever starts a daemon would wait for its whole life, and a SIGKILL to `run` would end the lease. |
| A cgroup for each command | Weighed. It needs a delegated tree, which containers and plain users lack. |
| The keeper is started first, and is told the command | Weighed. Words, variables, streams, the signal mask and the exec's error would all have to be carried across, and the keeper would have to join `run`'s group, which has no number in a new pid namespace. |
| **`run` forks twice, and the process in the middle becomes the keeper** | Built. The command inherits all of that as before, and waits only for the keeper's word, while the witness starts too. |

- The keeper has a group of its own. Where `run`'s group is its session's first, it takes a session too: or that group would not be orphaned, and Ctrl-Z would stop a job that no shell can resume.
  To do so always was a wrong guess. A command that makes its own group, as `timeout` does, was then orphaned, and Ctrl-Z did not stop it.
  It takes one too if the group is already orphaned, as after `nohup … &` and a logout. Otherwise the command's exit orphaned the group anew, and a stopped member was woken. The kernel then sends SIGHUP too, though our test saw only the waking.
  A test's frozen process woke up under `nohup`, which led us to that.
- The keeper also takes a session once the command stops in `run`'s group. It had kept that group from being orphaned, so a stopped job outlived its shell, with its lease.
  To rejoin the group meanwhile was weighed, but `kill -9 %1` would then end a daemon's lease. To watch the shell takes `/proc`, and copies the kernel's rule.
  What remains: Ctrl-Z does not stop a command that makes its own group after such a stop, and a job that first stops after its shell has gone stays stopped.
- `run` sends signals through the keeper, since only a parent knows that a pid is still its child's.
- Only the keeper holds the gates' devices, and it always acts on their death. To share them with `run` needs a hand-over, since a holder may make no call into a gate, and `run`'s last look does.
  The keeper opens no folder in a gate, or `run` takes it for a reader that has stayed inside.
- The agent names a holder by the keeper's record lock and its eldest child, with no search.
- `/proc` is still read to find whom to kill, after a failure. That goes by parents alone, and decides no lease.

**Ties** were a third way to hold a lease, which neither `run` nor Python used. The protocol already had a word for "only the lock counts", so the agent now always says it.
A daemon that a `run` of 0.2.0 left, and that has closed its descriptor, loses its lease at the upgrade.

**Python** can have no ancestor of ours. Its keeper holds the lease for the process that opened the model, through any exec. The variable stays, only to find whom to end when a file is spoilt.

**Time.** A cached `run … -- true` took 30.6, 30.3 and 32.2 ms, where it had taken 31.2, 30.4 and 32.0. Those are medians of 100 alternating runs of debug builds, at a load of 25 on 32 cores.
The 95th percentiles were 35.3, 34.8 and 48.4, against 35.8, 34.1 and 47.3. A release build was not timed.
