# P5. A healthy node took a whole version at the pace of a holder whose link had collapsed
Status: partly fixed

**How it showed.** On real links, a load of 1 s was held up for over 10 s in 58 of 124 trials with chunks of 1 MiB. It now was in
none of 132, with chunks of 128 KiB and 1 MiB, and the first reproduction takes 7 or 8 s.
**Cause.** Speeds went by whole chunks, which take seconds on such a link. The test for a fall needed the loader's own peak rate,
waited for its own fetches, and began again with each plan.
**Fix.** What arrives is counted by the byte (`health/inflow.rs`). The test gives up fetches that are in its way, outlasts a plan,
and can go by the holder's peak. A loader that has proven a deep fall in its own domain reads storage at once. A planner proves
one from a standing queue and a crawling fetch (`health/crawl.rs`). **Still open:** on an agent's first load, a holder whose link
shows no queue cannot be told from a loader that was always slow, and is waited for. With a queue of 4 s and chunks of 4 MiB, a
first load took 17 s in the simulator.
**Test.** `testing/sim/tests/sim/collapses.rs::a_collapsed_holder_is_not_waited_for_by_its_mate` and two more there, which fail
without the fix. `a_collapsed_holder_that_shows_no_queue_is_not_waited_for_on_an_agents_first_load` is expected to fail.
**Cost.** The protocol gains `Crawl`, and fields in `Plan`, `LinkStats` and `Allowance`.

**Review.** The first reproduction took 10 s and 6 s on a busy machine. Beside a holder at a 200th that also kept pausing, 399 simulated nodes loaded in 9 s and read one copy.
