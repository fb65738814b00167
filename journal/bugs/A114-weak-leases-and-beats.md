# A114. Weak leases, the beat and objections each missed a case
Status: fixed

**Found by** a separate test of the fixes of [A105](A105-released-server.md) to [A110](A110-second-fleet.md), before their release.

| how it showed | cause | fix |
| --- | --- | --- |
| Beside an agent of 0.4.0, `--release-when-ready` released nothing. | A weak lease kept its `flock`. | It gives that up. |
| A frozen peer kept a released version from being evicted. | The agent's own descriptor counted as an opener. | The kernel is asked by that descriptor. |
| A dry run with a short grace made a pause of 12 s put freeing off for a week. | Every gap counted for every grace. | A brief gap counts only for short graces. |
| Another fleet's released server lost its version, once that was evicted and its agent had restarted. | Only cached versions were watched. | So are listed servers. |

**Tests.** `a_weak_lease_has_no_flock_and_keeps_what_a_reader_has_open_but_not_what_the_agent_sends`, `a_brief_gap_counts_only_for_a_short_grace`, `test_another_fleets_gc_keeps_the_version_of_a_released_engine`.

**Cost.** None.
