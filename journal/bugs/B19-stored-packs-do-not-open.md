# B19. Packs and differences of 55530738 do not open
Status: fixed

**Found by** reading 17dc3f97, and a separate test of upgrades, by a model.

**How it showed.** An upgraded agent called them damaged, and read the whole files.

**Cause.** 17dc3f97 changed both formats under their old names, and made their fixtures again.

**Fix.** [That change is undone](../packs.md#the-keys-are-undone), and the fixtures are the old ones.

**Test.** `crates/store/tests/store/pack.rs`, and `python/tests/sources/test_differences.py::test_a_difference_in_the_first_format_still_rebuilds`.

**Cost.** Two steps are rebuilt at 12.4 to 15.2 GB/s, where that commit measured 14.1 to 14.8.
