# P9c. A load that storage refused was given up before those who could feed it had answered
Status: fixed

**How it showed.** It exited with 65 or 66 after about 2 s, though a healthy idle node held the version or could read it. That node's senior had just been killed, paused or unplugged (6 of 6 runs);
or it was 250 ms away in another rack, or 700 ms in the same (7 of 7); or any one of its mates had been unplugged (6 of 6).
**Found by.** A separate review of the core, on real processes.
**Cause.** The fleet's planner gave up 1.5 s after the last node that it had heard from had failed, whoever was yet to answer its roll call. And a domain names no lender until its own roll call is complete.
**Fix.** The inquiry's clocks stand still while any roll call is incomplete or a listed seat is absent, for 15 s at most (`ABSENCE` in `plan/grants/inquiry.rs`). That outlasts a dead senior's registration, so its successor is summoned.
The 15 s begin again once the chunk that was waited for has come. In the first form they never did, so a long load beside an absent seat had used them up before it needed them.
In the second any new chunk renewed them, so retries kept a bad source from failing for minutes: `retries_that_gain_other_chunks_do_not_renew_the_wait_for_the_absent`, in `inquiry.rs`, fails on that.
The nodes that no roll call reaches are [P9d](P9d-helper-out-of-the-planners-reach.md).
**Later.** Time that was spent waiting for the manifest was not given back, so a second outage could fail the load. The first chunk now gives it back, once for each planner, so retries cannot renew it.
`a_wait_for_the_manifest_leaves_as_long_for_a_later_chunk`, in `inquiry.rs`, shows that. It was not run on real processes. A node that is away for over 15 s cannot be told from a dead one, beside which a bad source must fail.
**Test.** The four `a_refused_load_waits_for_...` in `testing/sim/tests/sim/absent_helpers.rs`, which fail without the fix. `a_load_that_nobody_can_supply_waits_only_for_the_absent_and_not_for_long` bounds the cost.
**Cost.** A bad source or a mistyped digest fails up to 15 s later while a domain's senior is listed and does not answer, and about 5 s later beside a silent junior. A far fleet takes as long as its roll call.
A first draft gave each inquiry its own 15 s, and a bad source then took 38 s to fail in 2 of 13 runs beside nodes that kept retrying it.
**Review,** by a separate review. On real agents, refused loads were served in all 20 runs beside a killed, paused or unplugged senior (9 to 10 s), an unplugged bystander (5 s) or a far holder (11 to 25 s); a senior with a wrong secret still failed them, after 17 s, which is P9d. A bad source or a mistyped digest beside a listed, absent senior failed after 17 to 18 s against 2 to 3 s before, also beside retries or with etcd down, and a refused load after 45 s against 2 s when the other agents were restarted every 8 s. But as first made, the 15 s were used up while a load was going well beside an absent seat, and a later unplugging then failed it in 4 of 4 runs, against none of 3 when the seat had only just gone.
**Review,** by a separate review. Of the second form: on real agents, the long load whose helpers were unplugged late is now served (one run; the first form failed it), and a small bad source or a mistyped digest beside an absent senior still fails after 17 to 18 s. Found a regression: if other nodes retry a bad source of many chunks beside an absent seat, each try gains a few and renews the 15 s. In 5 of 6 such runs a load took over a minute to fail, and three were still waiting at 120 s, against 18 to 24 s with the first form and 3 to 6 s before it.
**Review,** by a separate review. Of the third form: on real agents, a bad source that others retry beside an absent seat fails after 18 to 25 s again (6 of 6), and the long load whose helpers are unplugged late is still served (3 of 3), as are loads beside a killed, paused or unplugged senior, an unplugged bystander or a far holder. No load hung. But time spent waiting for the manifest is not given back: a refused load that was cut from its lenders for 11 s at its start, and for 11 s later, failed in 3 of 3 runs, as with the first form, where the second served it in 3 of 3.
