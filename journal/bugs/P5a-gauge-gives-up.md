# P5a. A first load gave up gauging its link after a moment's trouble
Status: fixed

**How it showed.** At a load average of 170, the first reproduction of [P5](P5-collapsed-holder.md) was not done after 40 s. Its cause may well have been [P5b](P5b-flattered-peak.md), but it led to this:
in the simulator, if the other mates paused for 5 s at the wrong moment, a first load beside a collapsed holder took 138 s.
**Cause.** The gauge had three tries, one straight after another, and none after those.
**Fix.** It goes on trying while the load crawls, after rests that double from 5 s (`member/gauge.rs`).
**Test.** `testing/sim/tests/sim/collapses.rs::a_first_load_gauges_its_link_again_if_nobody_answered_at_first`, which fails without the fix.
**Cost.** A node whose link was always slow sends a little ballast a few more times. Each try ends at the first piece that takes 200 ms.

**Review.** Its test fails with the fix taken out, but allows 20 s, where the promise is 10. In 240 simulated racks of 4 to 16, other mates were frozen, dead, slow or cut off from the loader.
Every load ended. With up to half of the mates frozen, dead or slow, it took 5 to 24 s, since after three tries there is only one for each rest. With three quarters slow, or the loader cut off
from its senior, it could take all its time. Those are open under [P5](P5-collapsed-holder.md).
