# L10d. A step of a command that has begun is not called back, and can undo a later command
Status: fixed

**How it showed.** An `unpin` for another node was held up on its way there, and its client went. A `pin` on that node was confirmed. The `unpin` then arrived, and undid it.
A node that pauses just after picking up, or a call to a disk that hangs, leaves the same gap; those were only read in the code.
**Found by.** The fixer of [L10c](L10c-abandoned-command-acts-later.md), by reading.
**Cause.** A node obeys commands in the order in which they reach it, and they do not say when they were given. It waits 3 s for one after picking up, but a pause of its own can stretch that.
**Fix.** In `crates/agent/src/order.rs`. A node times each command by its own clock: when it read it from the socket, or when it picked up the peer's call. A command is sent only after that,
and only if its client is still there, so one that was given up has an earlier time than any given since. The node refuses a `pin` or `unpin` if it has obeyed the opposite with a later time,
and an `evict` if a rollout has staged the version since. Opposites also take turns, so a command that waits for the disk cannot finish after a later one.
A refused command whose client is still there is given again, up to ten times.
**Test.** In `crates/cli/tests/cluster/registry/abandoned.rs`, `a_command_that_is_on_its_way_to_a_peer_does_not_undo_a_later_one` and `nor_does_such_an_evict_undo_a_later_prefetch`, which fail without the fix.
`one_that_is_overtaken_while_its_client_waits_is_given_again` guards the second try. Taking turns has only a unit test, in `order.rs`.
**Cost.** A `pin` or `unpin` waits for the one before it of the same version, for as long as that waits for a disk. An `evict`, and a rollout's "staged", wait likewise for an `evict`.
No message changes its form. An earlier build that is told "overtaken" shows that as a failure, and does not try again.
**Review,** by a separate review. With a proxy holding an interrupted `pin`, `unpin` or `evict`, the later command stood in 9 of 9 runs (0 of 9 before), also when the caller was an earlier build, and in 192 of 192 runs with the caller paused at a random moment. A command whose client waited was given again, and 2,290 concurrent pins and unpins all succeeded. A hung disk was not tried; by reading, the rewritten test is as strict.
