# A109. A wrong clock or `--at-least` let `gc` delete an upload that was needed
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A host whose clock was eight days fast freed what had just been retired. With `--at-least`, an upload went that a silent node had leased and pinned.

**Cause.** The grace went by the host's clock, and an excused node counted as using nothing.

**Fix.** `gc` reads the store's clock from the date of a write. No upload is freed unless every node has answered.

**Test.** `test_the_grace_goes_by_the_stores_clock`, `no_upload_is_freed_while_a_node_is_excused`.

**Cost.** One write for each run. A dry run writes nothing, and so goes by the host's clock.

**The fix bred three bugs,** which CI and a separate test found before its release.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| In a bucket that keeps no dates, versions were retired in 1970, and freed only by chance. | The epoch counted as the store's time. | `gc` goes by the host's clock there. | `test_a_version_lives_its_whole_life` |
| With the store's clock ahead, a second fleet's running server lost its upload. | Its agent compared the store's date with its own clock. | A new use counts against a retirement that is dated in the future. | `test_another_fleets_gc_keeps_the_version_of_a_released_engine` |
| A dry run said "wait" where `gc` deleted. | They went by different clocks. | The grace must be over by both. | `test_a_slow_clock_frees_nothing_before_its_own_time` |

A store's lead now lengthens the grace. A second fleet's use that ends within that lead still does not count if its agent reads the record only afterwards, or restarts afterwards.
