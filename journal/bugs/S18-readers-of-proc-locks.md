# S18. Any local user can slow loads by reading `/proc/locks`
Status: partly fixed

**How it showed.** At a load of 170, `exhaustion::silent_clients_do_not_use_up_the_socket` and `crowds::readers_of_a_version_with_many_files_and_listings_take_a_thread_each` timed out together.
That run was not sampled. Beside three loops over `/proc/locks`, at a load of 70, they took 6.7 and 9.4 s instead of 1.2 and 4.2, and the agent spent half of that or more in `percpu_rwsem_wait`.

**Cause.** For each page of `/proc/locks` the kernel shuts out every `flock`, every file lease, and the close of any locked file. On a busy machine each turn also waits for a core.
Agents read it themselves, to name the holders in a listing, and took many more locks than they needed.

**Fix.** The agent does not try the locks of its own open offers: 520 silent loads take 1,600 such calls instead of 3,800, not counting closes.
An empty file's size stands in for its three file leases. A listing reads `/proc/locks` once, and not once for each leased version.
Side by side beside one loop, the first test took 2.3, 0.9 and 1.5 s against 3.9, 0.9 and 1.7, and the second 3.9, 3.4 and 3.9 s against 10.2, 4.8 and 4.7.

**What is left.** A reader's lease is a `flock`, and a file lease is the only way to see a writer's mapping, so neither can go. A cached load takes one `flock`, and two calls
for each file that is not empty, on the agent's thread if there are up to 768. Beside three loops the first test still takes 8 to 11 s. Polling `ls` has a little of the same effect.

**Test.** `cache/src/tests/locks.rs`, whose three counts fail without the fix. `crowds::a_user_who_holds_up_the_kernels_locks_does_not_hold_up_a_cached_load` is expected to fail.

**Cost.** None.

**Review.** Each of the three counts failed with its part of the fix taken out. Root opened, wrote, mapped, linked and allocated an empty file 240 times, mostly through descriptors that it kept, and each next reader got it empty.
`evict` was refused while 30 readers started, and obeyed once they had ended. The timings were not repeated.
