# Eight failures under load

The suite at 2b05d694 failed eight tests at a load average of 100 to 270 on 32 cores. Each was then run again at a load of about 25, and all but the last were also starved: on four cores beside 32 busy loops.

| test | cause | what changed |
| --- | --- | --- |
| `a_dead_gate_is_cleared_though…` | A bug, [C8g](bugs/C8g-keeper-kills-the-clearer.md). | Fixed. |
| `a_slow_heads_ranges_are_stolen…` | Not load: it failed every run. It asked for more than promise 5 gives. | Split in two, see below. |
| `a_rust_reader_ends_when…` | The reader searches `/proc` before it exits with 1, and the agent kills a holder after 2 s. It is ended either way. Starved, 2 of 23 were killed. | It runs alone. |
| `silent_clients_do_not_use_up_the_socket` | A debug agent must serve 520 loads in 20 s. The test takes 2 to 6 s, and starved it times out. | It runs alone. |
| `with_no_agent_run_ends_an_outsider…` | Not found. It passed 21 of 21 starved. | Nothing. |
| `run_fails_if_the_whole_gate_is_killed…` | Not found. The code 124 is the test's own timeout of 30 s. It passed 15 of 15 starved. | Nothing. |
| `agents_that_start_with_their_loads_meet_in_etcd…` | Not found: it read 128 KiB twice, and its logs were not kept. A process that does not run for a second is a failure, which would allow that. It passed 30 of 30 starved. | Nothing. |
| `an_idle_mate_that_loses_large_packets…` | One of 144 loads took 16.7 s, against 13. That is also what [P6f](bugs/P6f-idle-mate-that-loses-packets.md) took, so load may not be all of it. It passed once since. | Nothing. It takes four minutes, too long to run alone. |

Ten tests of dead gates took over a minute together in that run, the two unexplained ones among them. They all search every process's descriptors, so a search that was slow or blocked across the machine would explain it. That is a guess.

## The slow head

The test cut a head's storage to a fiftieth. Under promise 5 a link with a twentieth of its room has failed, and [since a fall to a twenty-fifth is detected](overdue-reads.md), its rack reads the head's open chunks again: 90 to 320 KB of 8 MB. The planner logs `the link to … has fallen`.

- At 0.06, which is no failure, the test still requires that nothing is read twice, and that stealing beats its control.
- At a fiftieth, a new test keeps the limit of 64 reads begun while slow. It also requires that healthy heads repeat none of each other's reads, and that under 64 chunks are read again.

We first kept the limit of 64 at 0.06 too. It failed 3 of 26 runs, with 1.1 to 1.3 MB begun. In the one whose log we read, the rack waited 10 s for that head, which is [N9](bugs/N9-slow-reader-in-a-large-rack.md).
