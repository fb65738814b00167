# S18. Any local user can slow loads by reading `/proc/locks`
Status: open

**How it showed.** At a load of 170, `exhaustion::silent_clients_do_not_use_up_the_socket` and `crowds::readers_of_a_version_with_many_files_and_listings_take_a_thread_each` timed out together.
That run was not sampled. Beside three loops over `/proc/locks`, at a load of 70, they took 6.7 and 9.4 s instead of 1.2 and 4.2, and the agent spent half of that or more in `percpu_rwsem_wait`.

**Cause.** For each page of `/proc/locks` the kernel shuts out every `flock`, every file lease, and the close of any locked file. On a busy machine each turn also waits for a core.
Agents read it themselves, to name the holders in a listing, and took many more locks than they needed.

**Fix.** The agent does not try the locks of its own open offers: 520 silent loads take 1,600 such calls instead of 3,800, not counting closes.
An empty file's size stands in for its three file leases. At first a listing read `/proc/locks` once, and not once for each leased version.
Side by side beside one loop, the first test took 2.3, 0.9 and 1.5 s against 3.9, 0.9 and 1.7, and the second 3.9, 3.4 and 3.9 s against 10.2, 4.8 and 4.7.

Now no agent reads it. A lease's file is named for the process that asked for it, and a listing names that process if the file is still locked.
`/proc/PID/fdinfo` would not do, since the agent has no right to read another user's.

**What is left.** A reader's lease is a `flock`, and a file lease is the only way to see a writer's mapping, so neither can go. A cached load takes one `flock`, and two calls
for each file that is not empty, on the agent's thread if there are up to 768. Beside three loops the first test still takes 8 to 11 s.

Measured again at a load of 80: beside three loops, a cached load of one file took 140 to 280 ms instead of 20, and one of 200 files up to 2.1 s instead of 30 ms.
No other lock would do, since `fcntl` locks take the same semaphore. inotify cannot stand in for the file lease, since it does not say whether a file was opened for writing.
What could work has not been tried, because each replaces what promise 1 or 3 rests on: a read lease that the agent keeps on every file, which takes a descriptor each and makes root's
writes wait for a frozen agent; and a named pipe in place of the reader's `flock`, which breaks every client. It would take both.

At a load of 300, with some 1,200 locks and hundreds of agents and tests, every `flock` took 20 to 130 ms, and an agent's thread stood still for up to 8.8 s. Its peers took it for paused, and [the outside check broke promises 5 and 15](../checking-the-fixes.md#the-outside-check-on-0dca94f).

**Taking the locks on another thread** was tried, and not kept. A preloaded library delayed each `flock` and file lease by 50 ms, and a client timed the agent's answers.
The trial moved the look at a cached version's files, the offer of a lease, and the upkeep. One run each, in a debug build:

| the agent's longest silence | as it is | in the trial |
| --- | --: | --: |
| a cached load of 40 files | 5.5 s | 0.3 s |
| a first load of 40 files | 4.9 s | 4.1 s |
| 8 readers of one cached file at once | 2.8 s | 1.4 s |

A second is enough to be taken for paused, so only the first case was cured. It then queues for the eight threads that also hash whole versions.
A first load makes four such calls for each file as it opens and finishes it, which the relay does on the agent's thread. Admission tries leases under the ledger's lock,
which that thread also needs to serve a chunk, so another thread would stop it just the same. That lock is what keeps a lease from beginning between the look and the eviction.
Even the offer cannot simply move: with an await before it, the stable path could move on without inheriting the lease.

**Test.** `cache/src/tests/locks.rs`, whose three counts fail without the fix. `tests/leases.rs` checks who is named, and that naming them never passes for a lease.
`crowds::a_user_who_holds_up_the_kernels_locks_does_not_hold_up_a_cached_load` is expected to fail.

**Cost.** A listing tries the lock of each reader that has no tie. A reader that has only its lock is listed as "a process that the agent cannot see"
if it got that from an earlier build, or from an agent in another pid namespace. Its lease holds as before. If a client has another process take the lock, the client is named.

**Review.** Each of the three counts failed with its part of the fix taken out. Root opened, wrote, mapped, linked and allocated an empty file 240 times, mostly through descriptors that it kept, and each next reader got it empty.
`evict` was refused while 30 readers started, and obeyed once they had ended. The timings were not repeated. That was before the names of leases changed.

**Review,** by a separate review. The new names of leases were tried in 60 combinations of upgrade, rollback or restart, agents inside and outside a pid namespace, and five kinds of reader. Each time `evict` and a competing load were refused, the files stayed, and the version could be evicted once the reader had ended. No wrong holder was named; the timings were not repeated.
