# Checks that changed with the code that they judge

A review of 0de7aac found six checks that had been loosened, dropped or redrawn by someone who needed them to pass. Someone who
wrote none of those commits has since read each. Three are restored, two are as strict as they can be, and **one is not as strict**.

| check | what had changed | now |
| --- | --- | --- |
| The simulator's flood limit (c611e0d, db69960) | With chunks under 4 MiB, a host may send 8 messages for each chunk that its link carries in 100 ms, if that is over 1,000. | **Kept, and looser for those fleets.** See below. |
| An agent's death during `no_memory` (5042af5, dea36d3) | Any death was excused during the fault, and the runtime's panic at any time on a node that had ever been starved. | Narrowed. Only SIGABRT is excused, and both only during the fault. Panics had no time, so they are now recorded as they happen. Rust aborts when it cannot allocate, so that much must stay. |
| An early reader that is stopped (839fb66) | Its exit code was the command's, so any cause on record would do. | Restored. `run --early` now exits with the load's code, so the special case is gone, and that very code must have its cause. |
| `denied` in the storm's draws (d1225de) | Two entries were added, so old seeds play other storms. | Kept. No fault was removed, and each of the others is drawn 16/18 as often. `denied` excuses only its own node. A seed never fixed the timing, so the bugs that old seeds found are guarded by scripted cases and not by those seeds. |
| Tests deleted with the old detectors (e5ba220) | Five have not returned under their names. | See below. |
| The fuzzer's three findings (4ff2b9b) | Saved bytes, which no longer had to decode. | Restored, as [typed tests](../testing/hostile/src/fleet/findings.rs). Each fails with its fix taken out. |

## The flood limit

We put the first limit back, and 23 of the 6,000 seeds in the tests failed, every one on an `Offer`. A node offers each chunk to each
subscriber as it lands, so a link that carries hundreds of small chunks in 100 ms passes any fixed count without being in a loop.
The limit was made to catch a livelock, which has no bound, and it still does. It would no longer notice such a fleet becoming a few
times chattier. With the default chunk size it is unchanged. Sending offers in batches would let the first limit return.

## The deleted tests

| test | now |
| --- | --- |
| `a_first_chunk_that_took_ages_does_not_open_the_window` | Ported to `transfer/window.rs`. The window may now double with each round, so it allows two chunks where it allowed one. The bug allowed hundreds, and the test fails if the window follows the rate as it did then. |
| `a_choke_is_remembered_until_more_than_a_trickle_has_passed` | Lives on as `a_jam_is_remembered_until_more_than_a_trickle_has_passed`. |
| `a_choked_node_with_many_upstreams_asks_only_a_few` | Lives on as `a_node_whose_own_link_crawls_does_not_ask_every_standby`. |
| `a_large_chunk_is_remembered_until_a_trickle_would_have_carried_it` | Its mechanism is gone. What it was for is in `a_huge_chunk_on_its_way_is_no_sign_of_slowness`, and in the simulator's `huge_chunks_of_another_model_do_not_look_like_an_idle_link`. |
| `an_upstream_that_leaves_our_call_unanswered_is_taken_to_have_stopped` | Its mechanism is gone. `a_slow_or_silent_primary_is_gone_around` has the rule, but no unit test has an upstream that never answers at all. |

## Two checks that changed in this review

- `run --early` may now stay as its command's parent. So for an early reader the judge accepts `run` as the process or its parent, and it
  now requires the same process group of every reader.
- A refusal as too large (exit 73) was right only if the bytes exceeded the caps. A file is never split, so it is now right only if no
  placement of the files fits, which the judge finds by trying them all.

## Tests that did not run, or could not end

Nineteen Rust tests returned early without root, mounts or FUSE, and counted as passed. We could have marked them `#[ignore]` and had CI
ask for them, but then root's plain `cargo test` would leave out most of the tests of security. So they fail instead, unless the
ability is [waived](../testing/abilities/src/lib.rs). The FUSE test also took *any* error from its mount as a reason to skip.

A shell's background job ignores SIGINT, and so does all that it starts. `scripts/test &` therefore waited for ever on the lab's Ctrl-C test.
The lab now handles the signal, and the script restores it for everything else.
