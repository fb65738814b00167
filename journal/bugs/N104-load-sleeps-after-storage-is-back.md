# N104. After storage has hung, a load sleeps for minutes though it is back
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** An HTTP store took requests and answered none for 95 s, and then served new ones. The load read nothing for over a minute more, though its own probes were answered.

**Cause.** Each dropped read doubled the limit, up to 64 s. A read whose probe is answered gets four times that.

**Fix.** Dropped reads raise the limit to 6 s at most, so the next is dropped within 24 s. It goes higher only by reads that were slow and succeeded, and a store that is slower still is known by a dropped read that is answered after all.

**Test.** `a_long_outage_does_not_make_a_read_outlast_it_by_minutes`, in `stall.rs`. Without the fix the read was kept for 256 s.

**It bred a hang,** which a separate test found. A gateway that gave `.chainload/` at once, and weights after 30 s, was never read; 0.4.0 took 145 s. The agent's own reads of the version's record counted as overtaking the dropped read, which then proved nothing.
Now ranges and the store's own files each have their limit. `slow_weights_are_learnt_though_the_stores_own_files_come_at_once` shows it.

**Cost.** A store whose reads take over 24 s, and whose small requests do not, is now learnt only by that last rule.
