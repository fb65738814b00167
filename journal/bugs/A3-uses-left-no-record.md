# A3. Later loads hid a version's load, and a prefetch left no record
Status: fixed

**Found by** a separate test of the known issues, by a model.

**How it showed.** A nightly job's version was freed behind twelve starts of another.

**Cause.** `gc` went by the last eight loads of a name, and only readers' loads were recorded.

**Fix.** Agents keep each version's last use, which now includes prefetches and pins. They write it at once, where they waited a second.

**Test.** `a_version_in_rare_use_among_busy_ones_is_neither_retired_nor_freed`, `a_prefetch_that_has_ended_counts_as_a_use` and `a_pin_that_has_ended_counts_as_a_use`.

**Cost.** Up to ten small writes a second in `--state-dir`.
