# P14. A store that answers after 24 s is never read
Status: fixed

**How it showed.** Each read was dropped at 24 s and made again, for ever. A hub or a registry had 20 s.

**Found by** the first reviews, of fe1f93d.

**Cause.** The wait for a store that answers no probe is capped, since other nodes wait for the chunk too. Nothing told a slow
store from a dead one.

**Fix.** One dropped read at a time is left open, for a minute, and for twice as long each time that it is not answered. If it is,
later reads get twice its time, until the store is quick again. A dead store proves nothing, so its cap stays. Hubs and registries
follow the same rule for the head of an answer, by host; that has no test of its own.

**Test.** `crates/store/src/backend/stall.rs::a_store_is_read_however_slowly_it_answers_and_is_hurried_again_once_it_is_quick`,
which fails without the fix.

**Cost.** One more open connection, and perhaps one more chunk read after an outage. A slow store that then dies holds a chunk for
twice its old pace. A silent hub is first given up after 12 s, not 20. A store that answers probes at once, and reads only after
256 s, is learnt in the same way.

**Review.** The first reproduction was rerun. Reading found that an outage could pass for slowness (P14b).
