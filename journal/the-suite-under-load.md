# The test suite under load, and on two cores

**Ten runs of the Rust tests,** without the simulator's, which use no real clock, at a load of 34 to 156 on 32 cores. Each took the latest commit, from 9c27533 to e36dc06.
The first five passed. The last five failed only `late_lenders_are_probed`, every time, since a fix had [changed what its scene needs](changed-checks.md#the-fuzzers-late-lenders).
An earlier eleven runs, with the Python tests, at a load of 20 to 160, had one flaky test, which was mended.

**Other runs found these,** and each is fixed:

| test | cause |
| --- | --- |
| `a_kill_at_any_step_of_an_early_start_…` | [The test](changed-checks.md#kills-at-each-step-of-the-cache) |
| `a_holder_that_has_only_just_come_back_spares_storage` | Probably [R11](bugs/R11-answers-before-it-is-listed.md) |
| `a_planner_does_not_grant_absent_chunks_…` | It took over 300 s at a load of 170, and is now three tests |
| `what_even_root_alters_…` | Probably [W15b](bugs/W15b-evict-refused-for-an-abandoned-load.md) |
| `a_prefetch_waits_rather_than_evict_a_leased_version` | [The test](changed-checks.md#a-prefetch-that-must-wait) |
| The rolling upgrade, and `test_a_kill_costs_only_time` | [The tests](changed-checks.md#two-tests-that-raced-a-restart) |
| `an_honest_fleet_at_one_address_is_kept`, `a_flood_of_subscriptions_…`, `the_manifests_of_waiting_loads_…` and `a_peer_that_reads_late_…` | [The tests](changed-checks.md#four-scenes-that-a-busy-machine-spoilt) |

`chunks_from_a_corrupting_relay_reach_no_reader` failed once too, and its cause, [R13](bugs/R13-mate-of-a-corrupt-planner.md), has since been fixed for that test's fleet.

**On two cores,** at e61a541, 1,125 of the 1,128 Rust tests passed, in 50 minutes. Three of the cache's timed out while the rest of the machine, at a load of 300,
had [jammed every file lock](bugs/S18-readers-of-proc-locks.md). They take 5 to 50 s on two cores without that. The Python tests passed five times on two cores, at 1ed3a99.

At loads of 300 other tests time out too, and [R12](bugs/R12-juniors-plan-apart.md) could fail the upgrade, until a senior that has paused came to name its deputy.

**The tests that were added after 3ff2a59,** up to da872ac, all passed once on two shared cores, at a load of 100 to 280: 94 in Rust and 38 in Python. The whole suite was not run there again.

## Before 0.3.0

Seven tests that had failed at loads of 150 to 220 were run 14 times each at 90 to 120 (the slow head's, 13). Three failed, once each. 74 new tests passed two whole rounds.

| test | cause | change |
| --- | --- | --- |
| The races with `gc` | Each step at which the frozen side has the directory's lock costs 30 s, and luck decides how many are reached. One test took 0.8 s and then 243, and another 277, of the 300 allowed. | The same races overlap. |
| `a_planner_does_not_grant_absent_chunks_…` | 95% of each third's 73 CPU-s went on joining two sets chunk by chunk, in `granted_to`. | The planner joins them whole. |
| `a_listing_has_the_junior_of_silent_seniors_…` | Five lucky listings were taken for the end of T5d. | It goes on asking. |
| `a_slow_heads_ranges_…` | It compared all that the head read in two runs, with reads in flight, which cannot be stolen. That was 115 to 857 kB with stealing, and as little as 164 without. | It compares what the head began after the others' last read: 0 in 14 runs of 14, against 180 to 1,760 kB. The total is held to 64 chunks. A separate review made a control that keeps nothing fail, as it used to. In 12 more runs the total came to 57 chunks at most, and the old comparison would have failed twice. |
| `a_loader_and_a_lender_whose_mounts_hang_…` | Not found. It takes 6 s of its 12, even on one core. | None. |
| `a_frozen_gate_holds_up_…`, later | Two shells wrote to one file, each at its own offset. The first one's progress line, at 5.3 s, overwrote the words that the second had written at 5.1 s. Stopping the test from 3 s to 8 s showed it at the first try. | Each shell has its own file. |
| `a_file_that_root_has_given_away_…`, later | Between its two readers nobody wanted the version, so the gate ended under an `open` that had no lease. With a gap of 3 s put in, 7 of 8 runs failed. A pin did not help: 7 of 7 failed. | The next reader asks before the first goes. With the gap, 0 of 8 failed. |
| `a_failed_load_ends_all_…`, later | Probably a reused pid: the test looked for a worker by its number, ten seconds after its end. The machine has 32,768, and gave out 1,100 a second on average. The failure did not say which process was wrong. With reuse forced in a PID namespace, 6 of 6 runs failed alike. | It keeps each process's file in `/proc` open. With reuse forced, 0 of 3 failed. |
| `one_targets_bad_view_…`, later | Not found. It hung for 300 s once, and left no logs. It did not in 227 runs, 8 or 24 at once on two cores, or in 312 with its processes stopped at random for up to 16 s. No load hung in 9,088 simulated fleets of its shape. Its `prefetch` waits without end, as documented, if the agent or etcd has died. Of the stopped runs, 12 failed because etcd was stopped when a rollout was to start, and probably one more. In 4, `prefetch` got a SIGHUP whose sender was not found. | `prefetch` has 200 s. The test then shows what it waited for and the agent's log, and fails if an agent has died. Its own questions to etcd, which had no limit either, have 100 s. It did not hang in 120 more runs, at a load of 80 to 120. |
| `a_dead_gates_files_are_free_…`, later | Probably a gate that had not finished dying; the one failure left no log. The test took a zombie for dead, but a process shows so once its first thread has ended. With another thread held in its exit for a second, 3 of 3 runs got the same ENOSPC, and 0 of 3 without. The agent then sees a living gate, and rightly spares the visitor, which has no lease. A cap [cannot count what that keeps open](../docs/concepts/tiers.md), and a gate that was never killed gives the same. | It waits for every thread. |
| `a_leased_version_is_mended_under_its_second_name_…`, later | A holder is listed before the agent's answer has reached it. If the agent dies then, `run` drops its lock and asks again, so the test stopped a `run` that had no lease, and an idle copy is not mended. With that answer withheld, 3 of 3 copies were not mended in 15 s; with it, 3 of 3 were. Each such `run`, once continued, got the right files under the second name, which is written before any offer. | It waits for the command to start. That hides no bug. |

Optimising `chainload-hostile` cut `no_input_panics_…` from 46 CPU-s to 39, but that build took 320, so it was dropped.

At a load of about 140, on efd7e975, four tests in `relay.rs` and `rotation.rs` read chunks twice, and the upgrade's test listed too few nodes. They passed in the next two runs, and were not traced.
