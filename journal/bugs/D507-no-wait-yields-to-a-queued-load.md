# D507. `--no-wait` exits with 75 for a load that fits, if it could starve a queued one
Status: open

**Found by** a comparison of the manual with promise 41, by a model.

**How it shows.** A load waits for a lease, and will also need room that is free now. A later one with `--no-wait` would fit in that room, and is refused. So is a reader of a cached version during a drain.

**Cause.** Promise 43 comes first: a queued reader is not starved. [A load passes](../passing.md) only if it can delay none ahead of it.

**No fix is possible** that keeps both promises. Take a tier of 3, a lease of 1, and a queued load of 3. A load of 1 fits, so promise 41 lets it in. The first lease ends, and a further load of 1 comes before the second has ended.
If that goes on, the queued load never starts, against promise 43. So some load that fits must be refused.

**Test.** `passing::no_wait_takes_room_that_is_free_though_an_earlier_load_will_need_it` is expected to fail.
