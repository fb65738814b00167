# Tests of bugs that show at a rate

**The problem.** Any new message reorders a simulated run. We played the simulator's tests, without the sweeps, on unchanged code with every order shifted by 100, 200, 300 and 400.
In each shift two to five tests failed that should pass, and about a dozen tests of known bugs stopped failing. So those tests said more of their order than of the product, and blocked every change.

**What we did.** Such a test now plays *rounds* (`testing/sim/tests/sim/orders.rs`). Each has the same scenario and limits, and round 0 is the order that was pinned.

- A test of a known bug plays on until a round fails for the bug's reason, up to 400. A pinned seed passes over orders that meet another bug first, which it never played before.
- A test that passed by luck plays 32 rounds. It allows as many failures as the product had in those same rounds when it was converted, for that one reason. Round 0 may be among them. The rest of its cases stay as they were.

| test | case | bug | rounds of 32 that failed before the bucket's reads and the index | with them |
| --- | --- | --- | --: | --: |
| `rereads::a_link_at_six_or_seven_percent_is_no_failure` | a rack of four, six orders a round | [R1](bugs/R1-false-fall.md) | 5 | 5 |
| `seeds::latecomers_need_not_bring_a_version_into_a_site_twice` | `sited` 1004763 | [R9](bugs/R9-wasted-work.md) | 19 | 12 |
| `seeds::loads_of_a_bad_source_behind_a_slow_uplink_can_end_within_a_minute` | `crowded` 191762 | [P12](bugs/P12-a-minute-without-a-chunk.md) | 20 | 18 |
| `collapses::a_collapsed_loader_is_not_waited_for_in_another_rack` | chunks of 128 KiB and small messages first, twelve runs a round | [P6](bugs/P6-collapsed-loader.md) | 14 | 8 |

With the index, four cases of known bugs became too rare to find, and now must pass: `lopsided` 20004718 (R9b), `tenth` 20000745 (R9), `tenth` 20006315 in order 8 (R7), and a first load beside a collapsed fellow with chunks of 4 MiB (P6).
The second and third only went quiet in their pinned orders, and are not shown to be cured.

**What lost.** New seeds would prove nothing. The worst count of several blocks of orders would leave room for chance, but is looser than the product's own rate.
So a change that only reorders may still exceed a limit. It must then make the bug rarer.
