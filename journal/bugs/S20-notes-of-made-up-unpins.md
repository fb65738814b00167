# S20. A peer filled the state folder by unpinning made-up digests
Status: fixed

**How it showed.** With no disk tier, each left a file for good, at about 600 a second.

**Found by.** A separate review of the security table, on real processes.

**Cause.** A tier that is off may have a pin of any version, so each `unpin` [leaves a note](L5b-unpinned-version-is-pinned-again.md).

**Fix.** Once there are 10,000 notes, the `unpin` of a version that the node does not know fails, and says why. To drop old notes instead could bring a pin back.

**Test.** `crates/cache/src/tests/flags.rs::unpins_of_made_up_digests_are_refused_once_the_notes_are_many`, which fails without the fix.

**Cost.** From then on, `unpin --fleet` exits with 1 if such a node lacks the version, until its folder is emptied. A peer can bring that about, and so can years of use.

**Review,** by a separate review. 10,400 unpins of made-up digests on eight connections left 10,007 notes. A cached version could then still be pinned and unpinned, and the unpin of one that only a switched-off disk held exited with 1 and said why.

**Left open in 0.2.0.** Nothing thins the notes out, so that `unpin` fails from then on.
`crates/cache/src/tests/flags.rs::old_notes_do_not_fail_the_unpin_of_a_version_that_the_node_lacks` is expected to fail.

**Closed** with [pins in one file](../pins-in-one-file.md). An `unpin` leaves nothing behind: `unpins_of_made_up_digests_leave_nothing`.
