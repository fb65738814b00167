# T1. `prefetch` exited with 0 while targets lacked the version
Status: fixed

**How it showed.** After etcd stalled, or one node lost it or restarted, `prefetch` printed "staged on 1 of 1 nodes".
**Found by** the first reviews, of fe1f93d.
**Cause.** Each poll took whoever was registered at that moment for the fleet. Only `pin` and `evict` had a guard, and it noticed only what
had hit the asker.
**Fix.** `Fleet::find` is the one answer to who the fleet is, and carries any doubt. It goes by a roster in etcd, which outlasts the 10 s
lease ([the rules](../../docs/concepts/registry.md#who-is-the-fleet)). `prefetch` waits while there is doubt, and remembers every target that it has
seen. One that stays away for a minute is named, and the exit code is 1.
**Test.** `crates/cli/tests/cluster/registry/lost_members/absent.rs::a_waiting_prefetch_outlasts_the_restart_of_a_target`,
`crates/cli/tests/cluster/registry/lost_members/unregistered.rs::an_agent_that_has_lost_etcd_is_still_listed_and_commanded`, which fail without the fix.
The checker's `orders` stretch fails without it too. The minute is tested in `prefetch/attendance.rs`.
**Cost.** After etcd has lost the asker, `prefetch` returns up to 30 s later. A target that dies or is removed meanwhile fails it. The
roster's cost is under T6.

**Review.** The four first reproductions, the `orders` stretch, and an outside check of the promises on two seeds all held, and so did
`prefetch` with namesakes and after a restore. The checker's `guest()` now dismisses a guest after its case has been judged, so it is as
strict.
