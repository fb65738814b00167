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

## A second review, of what changed after 0de7aac

By someone who wrote none of it, from every commit up to "Give the relay's sender, background pacing and troubles types of their own".
Two checks had lost something and are tightened. **One is still looser than at first.**

| check | what changed | verdict |
| --- | --- | --- |
| A full disk costs no load (c868f1f) | A link to `/dev/full` became a folder, since links are no longer followed. The open then fails, and no write does. | **Tightened.** `a_disk_that_fills_up_below_its_cap_costs_no_load` fills a real file system. |
| A benchmark's verdict (808f1d5) | The test's limit on `slowest` became one on `serving`, so the usual limit went untested. | **Tightened.** It has both. |
| The window after a slow first chunk (200b0f0) | Two chunks, where the deleted test allowed one. | **Looser by one chunk, and kept.** The window now doubles with each round, so two is the least that it can pass with. It is capped both by the rate and by the bytes landed, and this test fails only if both caps go. |
| A failed early start's exit (f50f930) | Death by SIGTERM became the codes 124, 65 and 1. | Stricter: one signal served for every cause. `supervisor.rs` checks that the command gets SIGTERM, and then SIGKILL. |
| Killing the watcher (f50f930) | Four cases are gone. | As strict. `run` now does the watcher's work, and is killed at the same four steps. The one excuse for a kill that missed went too. |
| An early `run` may be the parent (38b03eb) | The judge wanted the same process. | The interface changed. Only early readers get this, all must now keep their process group, and two lies show that both checks bite. |
| Exit 73 (38b03eb) | Right if no placement fits, and not only if the bytes exceed the caps. | As strict as can be met, since files are never split. The judge tries every placement, and allows nothing for pages or bookkeeping. |
| Fuzzing a status (0ecfdbb) | It left the frames' seeds, with their assertion. | As strict. It no longer travels in that form. Its own target must have seeds, each a list of one node, and must accept them all. |
| Rot in memory (c868f1f) | The helper now has the cache track the file again after spoiling it. | As strict. Otherwise the write is noticed at once, and the scrub and the peers' reports are never tested. |
| A deleted file is loaded again (c868f1f) | 4 chunks, not 16. | Stricter. |
| The protocol's snapshot (2391874, 658cdf9) | It gains the fleet's commands, and loses the manifest's body. | As strict. Two tests in `manifest.rs` pin that body's bytes, in both formats. |
| Prometheus and the chart (e77c459) | Starting Prometheus moved to a helper, and the example's timeout is spelt `600s`. | The same assertions, and more. |
| Scenarios that extend others (808f1d5) | Their fleets moved to `packed.toml`. | The same numbers and limits. |
| When a thread codes (9a2bb6f) | A busy thread with a core to itself now codes. | A new rule, and not a new excuse. Decoding is held to the old verdicts, though one stretch is 90% busy where it was 80%. |

The cache's other commits changed only names and signatures in its tests.

## A third review, of the patient rules

By someone who wrote none of it, from 97330a5 to "Record the check of far links, short stalls and an upgrade".
Three checks are tightened. **The new `delayed` family is excused from two rules that it breaks.** No older family draws a delay
that earns its excuses, and their seeds, workloads and limits are unchanged.

| check | what changed | verdict |
| --- | --- | --- |
| "No stampede" and "crossing once" | Not judged if hosts are 200 ms late or more. | **Weaker than in other families, and kept, because the system fails them.** Without the excuse 5 of 200 seeds fail (11, 12, 105, 108, 171), with up to 2.7 copies read that peers held and 1.7 through an uplink. Promise 5 is still judged. |
| Going idle | Delayed fleets had 80 s, not 20. | **Tightened to 40 s,** which is still weaker. At 20 s, seeds 369 and 413 of 1,000 fail. |
| The simulated kernel | It now tells a caller that an agent has stopped, in every family. | **It was kinder than a real one, and is tightened.** It spoke a round trip and a tick too soon, and even to a caller that had hung up over a second before. All 7,000 seeds still pass. It is still never wrong, whereas a real call whose handshake alone loses packets could be. |
| `a_little_to_spare_keeps_a_bypass_going_and_does_not_start_one` | Deleted, as the rule moved to the outlet. Only its second half was tested there. | **First half restored,** in `spare.rs` with the old figure and in `outlet.rs`. The rule itself changed: a fifth to spare now starts a bypass if it lasts, and 14% never does. |
| Verdicts | A failed link needs a stalled waiter, and a waiter has no backlog. | A new rule, tested more strictly. Both ends' grades are asserted, the old input is kept with its new answer, and twelve changes of grade are timed. |
| Forgoing a grant | The test that lent chunks are not forgone went with `Ledger::lent`. | Its successor tests the new rule as strictly. The old purpose is now guarded only in the simulator, by promise 5 and `a_lender_does_not_read_again_what_it_read_for_a_slow_rack`. |
| A long pause earns no more than a short one | The short one is 2.5 s, not 2. | Looser by as much as the cap rose, so that round trips of 2 s fit under it. It still fails without a cap. |
| A jam after silence | The lines first learn their distance. | The same assertions, on a narrower case. Silence before any measurement no longer shows a jam so soon, and no unit test covers it. |
| The window | Nothing since the second review. | Still looser by one chunk. |
| A late reader gets every answer | Pings have no number, so a fixed count is sent and answered. | As strict on loss. Order no longer means anything, and it newly asserts that the relay stopped reading. |
| The fuzzer's seeds, the snapshot, a node's first answers | They follow the new messages. | As strict. No other message's name contains `Ping` or `Pong`. |
| One path in every tier | The model in the way is 5% larger. | As strict, with the same assertions. Random sizes sometimes left no room for the move, and waiting was then right. |
| "Review the checks that changed since 0de7aac" | A full disk, and a limit on `slowest`. | Stricter: it only adds. So do the new tests of tampering, hung mounts and unread logs. |

## A fourth review, of four later changes

- **Unmounting before killing agents (65da224): as strict.** Only the order of teardown changed. The mount still hangs through every assertion.
- **The delay line's devices (9312374): as strict.** They come up before any frame is copied, which ends a crash of the rig. Delays and limits are the same.
- **The protocol's snapshot (4077bd5): stricter.** `PeakRates` was sent but exempt, as `Record`, and is now pinned. The rest is renaming.
- **Competing flows in `stalls` (97330a5): weaker than its uncommitted draft, which the system failed.** They end after 30 s, and a load then gets 120 s more, so one that stands still beside them passes. Repeated reads are still judged, but under flows for 30 s at most. No older check is loosened.

## A review of the hung store's and the packing's tests

By someone who wrote none of them. One had lost something, and is restored.

- **The idle lender ("Give up on a hung store directory before a read has begun"): as strict.** "It has not yet logged a hang" became "served within 12 s". The hang used to be
  logged after 12 s, so both race the same timeout, and the new clock starts sooner. The old form cannot return, since the hang is now logged after a second. It bounds a timeout and not a speed:
  it fails if opening is given 12 s, and passed three times of three on two busy cores, where the whole test took 5.6 s. Neither form would notice a wait of 10 s.
- **Packing against brute force ("Bound the work of fitting a large set…"): stricter.** A third kind of set joined the draw, and the cases rose from 3,000 to 4,500, so each old kind keeps its 1,500.
  "Decide whether a set fits as if nothing evictable were cached" changed no draw, and only added the next test.
- **Large sets beside leases (the same two commits): weaker, and restored.** It went from 6 to 8 versions to 9 to 11. Smaller sets of many files are not searched exactly either, and no test drew them.
  It now draws 6 to 11, with twice the cases.

## A review of the simulator's and the chain's tests, after e0879fe

By someone who wrote none of it, up to "Give lending a type of its own". This one was only read, and nothing was run. No limit or random draw of the
simulator changed, and it has no new excuse. **One failing seed was set aside, two rules went with their tests, and the model of lenders has a gap.**

| check | what changed | verdict |
| --- | --- | --- |
| Seeds that once failed | `uneven` 3303 joined this new list, then failed in another way and was taken off. | **Weaker than its draft, and the system still fails it.** A crawling host goes a minute without a chunk, which the judge calls a breach of promise 4. It is an [open bug](../docs/limits.md), and nothing now guards what the seed first found. The other twelve only add. |
| The simulated handshake | Only a connection's first message waits for it. Every message used to, until the call was accepted. | Kinder, and right. Messages stay in order, so none arrives before the handshake's two round trips are over, as with TCP. |
| Simulated lenders | One that wants the version refuses, and `Lent` is told before the read. | The refusal matches `origin/lending.rs`, and reads are counted as before. **The model is still kinder in one way:** it tells `Lent` only of reads that succeed, and a real lender tells it of those that fail too. So no seed has a domain that wrongly believes that it has read a chunk. |
| Promise 5's message | It names the longest silence. | As strict. The figure is only printed. |
| The table of grades | A failed link is graded so after 250 ms, not 500. | As strict: the times are still exact. It is the rule that became hastier. |
| A jam (`talk/lines/queues.rs`) | Each line has its own peer, and is first measured as near. | The same assertions, on a narrower case, and the prompt peer still decides the second. Lines that were never answered no longer show a jam. `a_jam_takes_two_peers_that_were_known_to_be_near` now shows that they, far peers, and two lines to one peer do not count. |
| `a_node_whose_own_link_crawls_does_not_ask_every_standby` | Deleted with its rule. | **Restored later,** with a rule, in `transfer/bypass.rs`. It was lost, though the first review counted on it. Such a node then asked every standby that has upload to spare, which [once filled queues for a minute](bypass.md#behind-a-jammed-uplink). Only the simulator's stalls and time limits would notice. |
| The three tests in `transfer/bypass.rs` | Deleted. | **Partly lost.** A node that is slow itself may now take from a standby, so that assertion went with its rule. A silent primary, having enough, and no second copy in a site are tested in `downloader.rs`, the last more strictly. A primary that is only slow is tested there again. |
| Large sets beside leases | 6 to 11 versions, not 9 to 11. | Stricter. With 400 cases for 200, each old size is drawn as often as before. |
| The other unit tests | They follow new names and messages. | The same assertions. Four new ones and two new scenarios only add. |

## A review of the checker's rig and the cache's check for leaks

By someone who wrote none of it, from 884cc11 on. The rig was only read. One check had lost something, and is restored.

| check | what changed | verdict |
| --- | --- | --- |
| Tampering and bad memory | They also draw from `filling/`. | As strict as before those files moved. No way or target was dropped, but old seeds draw other files. |
| Noise in holes | The same. | Stricter: it fails unless it finds a half-filled file. |
| The intruder's judge | A read in `filling/` counts as one of weights. | As strict. Such a read must have the hash of a whole, right file. |
| The scrub finds a changed byte | A file that goes as it is read means "look again". | As strict. That counts as not found, and the time limit is the same. |
| Nothing is left after evicting all | Any empty `unpin.*` in memory passed, in every test. | **Weaker, and restored.** Nothing may be left, except in the one test that restarts with pins. That one demands exactly the notes that are due. |

## Kills at each step of the cache

`a_kill_at_any_step_of_an_early_start_shows_only_whole_files_and_takes_none_away` failed once at a load of 99. The child's thread that verifies an adopted copy
took a step after the script's last, so the child died with the whole version shown. The cache then rightly refused to show its reader the early view again.
Delaying that thread by 150 ms, and the script's end, repeats it. In that one case the test now demands the refusal, and that every file opens. Its other assertions are unchanged.
Once a thread has drawn the fatal step, the others now stop at their next, so that the script cannot end first and cut the series short.

## The simulator's tests, from 6baa2bb to bbf0389

By someone who wrote none of these changes. No draw, limit or rule of the simulator's judge changed, and no seed was dropped. One existing test changed, and the rest only add.

| check | what changed | verdict |
| --- | --- | --- |
| The expected failure of R7 | It plays eight orders of messages, and expects any false proof of silence, where it expected a write-off. | As strict. The first order is the old seed, and the mark can go only once all eight pass. |

Later, 272aaa0 made a link's buffer a setting, with the old default, and told the meter what a node lends. The judge is unchanged. R9's expected failure moved from `tenth` 5004847 to 20000745.
**That swap was weaker: it hid a regression.** Someone who wrote neither played both fleets in 100 orders of messages.

| orders that read a chunk twice, and that waste reads | 58ed6a6 | 612fc37 | after [R7d](bugs/R7d-own-chunks-fill-the-uplink.md) |
| --- | --- | --- | --- |
| `tenth` 5004847 | 0 and 12 | **18** and 7 | 0 and 0 |
| `tenth` 20000745 | 2 and 7 | 3 and 7 | 1 and 6 |

The first was [R7c](bugs/R7c-lost-packets-taken-for-errors.md)'s doing, and is back in the tests as a seed that passes. The second was chance. Of 8,700 other `tenth` seeds, 5 failed in each of the first two builds.
R7d made 20000745 pass in its own order, by chance too, so its expected failure now plays that order and three more. That of R1 plays `uneven` 1047938 in its own order again, as well as in the next, which now passes by chance.
Both are [judged below](#the-last-fixes-to-the-chain).

## The registry's test of a passing seat

By someone who did not write the change. It had come to queue behind the leaver's poll before it looked. That was **weaker:** it hid [H11c](bugs/H11c-leaving-in-mid-poll.md), whose fix
makes `leave` itself wait for that poll. The test is as it was before.

## The early start's kills, and the clock for `vllm serve`

By someone who made neither change.

| check | what changed | verdict |
| --- | --- | --- |
| `test_a_kill_costs_only_time` | Its proxy takes one step at a time. | As strict: each victim, step and assertion is the same. Without the lock, `agent-load` left an agent running in 2 runs of 15, and in all 15 when the restart was delayed by 0.1 s. With it, all 30 restarted the agent once and left none. |
| [`vllm serve` is gone within 15 s of its load failing](checking-the-fixes.md) | The clock starts at the first corrupt byte that storage sends, and not when the shards are released. | Fair, by reading; it was not run again. The 14 runs that set the limit were timed from that byte too. No load can fail sooner, and the project's own test starts its clock later still. The six runs that failed by the other clock stay on record. |

## The tests of L8e and L5b

By someone who wrote neither change.

| check | what changed | verdict |
| --- | --- | --- |
| `a_rollout_on_hold_ends_with_the_one_that_holds_it` | It demanded that the first of three rollouts be deleted at once. Now a target must stage the second and never the first, which must then be deleted. | As strict: it fails with the original bug, with the first fix, and without the hold. It moved from a directory to etcd; the same chain held in a directory, by hand. |
| The expected failure of L5b | Its case now has to pass, with two tiers and after a reboot too. The mark moved to an `unpin` whose copies are gone. | Stricter. The test sets the folder's time, which a real restart need not: the old case, with memory alone, held with the real fe1f93d. |

## The fuzzer's late lenders

Since [R8a](bugs/R8a-slow-lender-drowned-in-ballast.md) a borrower that has measured no rate sends no probe, and the nodes of the `late-lenders` scene had measured none.
So `late_lenders_are_probed` failed. They now have a peak rate, as real ones do. The test keeps its limit, and also demands the ballast.

## The kills and the crawl, by someone who wrote neither

| check | what changed | verdict |
| --- | --- | --- |
| Kills at each step of the cache | A reader that has been shown the whole version is refused the early view. Threads stop after the fatal step. | As strict. That branch demands that every file opens and is right, so a whole view that came too soon still fails. The script can still end first if it has no step left, which loses only a step beyond its own. |
| `sim/crawl.rs` | New. The checker's case changed only in a comment. | It tests what it says: the crawl outlasts the limit, and its expected failure shows that a wait is seen. It lacked the checker's crawling planner of a rack other than the first, and now has one. |

## The wire's tests that listen twice at one address

One failed once with "address in use", at a load of 85. By reading, a child that another test was starting still had a copy of the first listener. They now wait for any such child, and no assertion changed.
A separate review agrees that they are as strict. Each still binds once, with no retry, and fails if it cannot. The lock covers both places where those tests start a child. They passed when run.

## The test of a rollout that stays ended

By someone who did not write the change.

| check | what changed | verdict |
| --- | --- | --- |
| `a_replaced_rollout_stays_ended_though_no_agent_saw_the_next_expire` | It goes on to wait until the registry is empty, and looks again for the old version. | Stricter: every earlier step and assertion is the same, and it fails without the sweep. The sweep takes up to 67 s of the 120 s that it waits. |

## A read-only `/usr`, the late lenders and a split test

By someone who wrote none of them.

| check | what changed | verdict |
| --- | --- | --- |
| `test_a_python_with_a_limit_on_its_files_starts_and_so_does_the_next` | `/usr` is read-only. | As strict: both cases fail if Python may cache our two files. It needed the right to mount already. Without that it is skipped and listed if `mount` is waived, and otherwise fails with that advice. |
| `late_lenders_are_probed` | The scene's nodes have a peak rate. | Stricter, by reading, and it passes: the same limit, and ballast too. The other scene is unchanged, and has no peak rate. |
| `a_planner_does_not_grant_absent_chunks_that_a_follower_claimed_to_be_reading` | It is three tests. | As strict, by reading, and all pass: between them they take each case once, with the same assertion. |

## Two tests that raced a restart

- **The rolling upgrade** needed eight restarts to fit into a load of about 15 s. At a load of 150 to 370 each took up to 6 s, and six runs of six ended with "the load is over, so this shows nothing".
  Now the agents that are left restart during another load. Each restart still comes in mid-load, and all the loads together may read only the tenth of a copy more that the one could.
  Where the restarts fit into one load, nothing has changed: at a load of 140 both forms passed. It fails with a new build that forgets the old protocol.
  One run of three met [R12](bugs/R12-juniors-plan-apart.md), which could then fail the test if agents got no processor for a second.
- **`test_a_kill_costs_only_time`** ran `evict` without waiting for the agent that it had restarted after the last file. It failed once, and does so at will if the agent starts 2 s late. It now waits, and no assertion changed.
  With every agent 0.7 s late, no other of 300 Python tests raced its start.

A separate review read both. The second is as strict. The first is too where one load holds all the restarts. Otherwise it has the same limit, but fewer restarts may meet in one load.

## A prefetch that must wait

`a_prefetch_waits_rather_than_evict_a_leased_version` gave `prefetch` 0.3 s, and demanded the message of a rollout that had begun. On two busy cores it once had not begun by then,
and `prefetch` rightly said so. The test now gives it 5 s, for all of which the leased version must stay. Its assertions are unchanged.
Someone who did not write the change read it, and found it as strict: the same status and message, and a lease that must hold for longer. It no longer shows that a rollout begins within 0.3 s, which nothing promises.

## The listener's shortage of descriptors

Since [S10f](bugs/S10f-allowances-add-up.md) a dialer cannot take the last descriptor. So `the_listener_outlasts_a_shortage_of_descriptors` now connects before it uses them all up. It keeps its demands, and adds two about the reserve.
The expected failure that added up the allowances is replaced by an attack on a real agent, since they still add up to more.

By someone who wrote none of them:

| check | what changed | verdict |
| --- | --- | --- |
| `the_listener_outlasts_a_shortage_of_descriptors` | It connects first, and tests the reserve. | As strict: it does not pass if the listener panics at the shortage, or never tries again. It also fails without the reserve. The error now comes from the check for room, not from `accept`, and the same code handles both. |
| `all_of_one_peers_allowances_fit_in_the_descriptors_that_the_unit_gives` | The same sum must fit in seven eighths. | Stricter, by reading. |
| `all_of_one_peers_allowances_fit_in_few_descriptors`, an expected failure | `allowances_that_add_up_leave_descriptors_for_readers` replaces it. | As strict about what is left for readers: without the fix the agent has all 512 in use. But it is narrower. It makes only incoming calls, and leaves outgoing ones to the wire's test. And the old sum, which would still fail, also meant that one peer leaves room for other peers. No test now shows that it may not. |

## The tests of leases, now that a tie has two names

By someone who did not write the change.

| check | what changed | verdict |
| --- | --- | --- |
| `local/leases.rs` | Two names of one tie count as one. The move into a container renames both, and the deletion by hand removes both. | As strict. No assertion or limit changed. Either name alone still counts as a tie, so a leftover one still fails. Ties of two processes never count as one, since the pid comes first. |

## The last fixes to the chain

By someone who wrote none of 2e9cb9e, 53ae392, 612c936 and dc2c67a. The third changed no test. No draw or limit changed, and the new fault `Far` excuses nothing.

| check | what changed | verdict |
| --- | --- | --- |
| The meter's expected failure of P6b | A test in the simulator replaces it. | As strict on the wait, which is what a user sees: it takes 31 s without the fix. **Not the same claim:** the meter still does not forget, and nothing tests how soon a healed node plans or lends again. |
| R1's expected failure, `uneven` 1047938 | 2e9cb9e played another order of messages, and dc2c67a plays both. | The first change was **weaker:** by that commit's own account, the seed's own order had come to break promise 4, and was no longer played. Now as strict: its own order shows the false fall again, and the mark can go only once both pass. |
| R9's expected failure, `tenth` 20000745 | It plays its own order and three that were picked for failing. | As strict: the mark can go only once all four pass. Its own order passes by chance, and a new failure there would be hidden by the other three. |
| `tenth` 20005091 and `delayed` 20004533 | 2e9cb9e picked orders that still failed. Now those and their own must pass. | Stricter. Each test fails without its fix, and both fleets pass in about 30 other orders. |
| `tenth` 5004847 | It must pass again. | Stricter. It fails without R7d, and passes in 30 other orders. |
| `tenth` 20006331 | It must pass, where it was an expected failure of R1. | Sound, since it passes in 30 other orders. But **it does not test R1d, as its name says:** it passes without that fix. Only the unit test does. |
| R7's two expected failures behind a slow uplink | They are gone, and their seeds must pass. | **Weaker.** Both causes are still open, and no test shows either now. `tenth` 20006315 still goes alone and reads a chunk twice with the order of messages 8, and 20005091 has a false proof in 5 orders of 30. R7's remaining test shows only a false silence. The first has since been restored, with that order. |

From 77000000, 900 fresh seeds each of `tenth`, `uneven`, `lopsided`, `delayed` and `churn` were played at 58ed6a6 and after these fixes. None failed in either, and none took twice as long and 10 s more.
Nine had a false proof before, and five after. They did not show [P12e](bugs/P12e-crawling-member-keeps-a-domain-waiting.md), which a scripted case did.

## Four scenes that a busy machine spoilt

Each failed once at a load of 170. No assertion or limit changed. These notes are by the author of the change.

| check | why it failed | what changed |
| --- | --- | --- |
| `an_honest_fleet_at_one_address_is_kept`, `a_flood_of_subscriptions_leaves_time_for_other_loads` | Before the attack, the victim read 40,000 chunks of 64 bytes from storage, a round trip each. On two busy cores the first got through 1.4 MB of 2.6 in its 120 s at 5fb41bb, and 1.5 MB at 1259be3. | The chunks are alike, and it copies them from a version of one. It holds as many as before. |
| `the_manifests_of_waiting_loads_share_one_allowance_and_leave_room_for_smaller` | Its clients left their reports unread, so after about 100 s the agent dropped them, as it should, and the allowance never filled. | They read. Debug builds also optimise `miniz_oxide`, which took most of the time. |
| `a_peer_that_reads_late_gets_every_answer` | The kernel took 237,000 answers. The relay's own queue stayed in bounds, and only its end of the connection had a fixed buffer. | The reader's buffer is fixed too, at its usual size. |

**Review,** by someone who wrote none of it. All four are as strict as before, and each fails once its protection is taken out. The honest fleet fails if a real version's chunks count as made up, or if its sets are overcharged. The late reader fails if the backlog has no bound, or if a full one costs the connection or an answer. The waiting manifests fail with no allowance, with no headroom, or if one is never given back. The flood takes 0.56 to 0.57 of the thread with its fix and 0.92 to 0.93 without, in the old scene and the new alike. That share is of wall time, as it always was, so a busy machine can hide the fault: one run of four passed without the fix, beside other tests.

The other 28 files of tests and rigs that lost lines between 5fb41bb and 3fa21757 were read, and no limit was loosened. Most changes follow a new field or argument, and three are stricter: a listing may not read `/proc/locks` at all, one scene of R12 is no longer excused, and an evicted copy may not come back. One check was lost. [W2s](bugs/W2s-python-sees-the-links.md) rightly replaced the only test of `os.readlink` on a late file, but the new one does not call it, and all of `test_patience.py` passed with that stand-in turned off.
It calls it again now, and fails without it.

## Checks that changed after 3ff2a59

Each was read by a separate review that had not written it. The bugs' files have their words.

| check | verdict |
| --- | --- |
| The simulator's rule of keeping quiet | The same for one version, and **looser for several,** since each now has its own allowance. `uneven` 22002152 and 24004573 pass by that alone. In the second, 1,115 of the 1,120 messages were offers, none repeated, and all had been held to the smallest version's allowance. |
| The tests of L8m, L8n, L8o, L10d, S19g and S19i | As strict, or stricter. |
| The tests of W5c and P15b, which are expected to fail | They took any failure for the known one. They no longer do. |
| H46's two, which replace one | They cover more, but allowed 120 s where it allowed 10. They now allow 10. |
| The tests of L5k, L5m, L14f and P24, whose fixes were undone or changed | Sound. |
| L8o's test of a rollout that was waiting | **Weaker:** it now plays two versions of one model, and its scene with two models is an expected failure. L8s's test looks only once, after 3 s. |
| S21's four, which replace two | Sound. |

## The other checks that lost lines after 3fa21757

Read up to 25c75df1 by a separate review that had written none of them. None was run for this. No limit was loosened, and no test was lost.

| check | what changed | verdict |
| --- | --- | --- |
| `what_a_slow_reader_has_begun_is_read_by_another_rack` | It had to pass, and is now an expected failure, since P23's fix was undone. | **Weaker,** as P23 says. It stops at the first of its six scenes that is held up, so the later ones are not played. The limit is the same. |
| The simulator's tests of R13, P8g and P8d | Three expected failures must now pass, in the same scenes. Each has a harder case that is expected to fail. | Stricter. |
| H20d's expected failure | It moved to `pinned_path.rs`, and must pass. | Stricter. It also checks the bytes and the tier. |
| Two tests of an unpin's note, in `flags.rs` | Each plays two cases, where it played one. The note that is dated an hour ahead is tried in its old format and its new one. | Stricter. |
| L5m's expected failure, and the backup beside a companion | Their setups became helpers. | As strict: the same scenes and assertions. |
| The chart's alerts | Two more cases of `AgentDown`. | Stricter. The old cases are judged at the same times. |
| The simulator's manifest fetches | Five may go to lenders at once, where a new one ended the last. | As strict. The real relay does the same, by the same constant. |
| The faults `ChunkErrors` and `LoseBulk` | New, and used only where a test asks for them. | As strict. The other faults act as before. |
| The lab's etcd | Each has a cluster id of its own. | As strict. |
| The rest | Imports, visibility, a new argument or a helper's option. | As strict. No assertion changed. |

## Two checks that changed with the `run` that stays

A separate review read both.

- **`polling::*` counts the thread's CPU time, and no longer the wall's.** On an idle machine the two are the same, so it is as strict there. On a machine that gives
  the thread under half a core it can no longer fail, where it used to fail whatever the code did: three times at loads of 64 to 230, since the first hundred looks take about 3 CPU-s.
- **`streams_signals_and_the_commands_end_pass_through` waits for exactly two threads,** where it asserted at most two at one moment. A thread that stays still fails it.

## With the mends for a change of planner

- **`uneven` 3303 plays 32 orders, and may fail 5,** as the build before did. Its one pinned order had passed by luck, and now fails: see [successions](successions.md).
- **`adapters_hardly_delay_a_restart` allows 1.001 copies again.** It had been given room for hedges after it failed.
- **`a_rack_does_not_go_back_to_a_collapsed_planner` lost its rack of two after that failed,** in 3 rounds of 8. A separate review found that weaker, and wrote the case again as an expected failure.
  It also found the test of 3303 weaker for the one order that had passed, though it plays 31 more.
  Both tests [now allow no failure](last-mends-of-chains.md).

## With the rings for parts

A separate review read both.

- **`what_nobody_wants_is_not_read…` allows `received < 1.002`,** where it asked for 1.0. As strict: one needless chunk would make it 1.0033.
- **The simulated reader drops a dead agent's offer of a folder that lacks its part.** The real client drops every such offer, so that is right. But it also stopped checking that a whole version's folder is whole then.
  With the excuse kept to parts, `parts` 5500 to 5999 pass.

## Checks that changed after 17dc3f97

- `what_is_tagged_leased_pinned_or_rolled_out_stays_...` (cluster/gc.rs) expected `restore` for the leased and pinned versions after a run in doubt, so it encoded A5. It now expects `keep`.
- `a_load_or_a_write_that_begins_during_the_hashing_loses_nothing`: its callback now runs in every survey, so it acts only once the sweep is posted, which is after the hashing. Its assertions are the same.
- The new `a_pause_amid_the_deletions_...` failed 1 run of 40, with one file lost: its pause could fall between a file's last look and its deletion, which is A7b. It now saves only the files after that one, of 200.
- The checker's `spoilt` deleted or replaced a file only in the whole version's folder. A part now has a hard link, whose bytes stayed right, so its reader rightly succeeded. Now each name of the file is changed.
- The test of stealing failed once because its control, with stealing off, kept nothing. Only that control is now played again, up to three times. The run with stealing, and both limits, are the same.
- The tests and fixtures of packs and differences are those of 55530738 again. The two tests of their keys went with the keys, and B1a is open in their place.
- Two tests of an archive with `..` expect another message. It is still refused.
- `test_the_request_of_a_killed_command_undoes_no_later_one` holds each of five writes, where there were four.
- A test of the socket's parts expected `open` to be refused. It now expects that for a file outside the ranges (C20).
- The storms of `copies`, `ranges` and `wiretap` are in `scripts/test` again.
- The simulator's judge of refusals accepts one for a load that only its own version's pinned chunks keep out, which is D7's rule (`parts` 357). For an empty part, its judge of tiers is as before D2 (`parts` 525 and 548).
- `test_early_paths.py`: `test_with_no_gate_a_path_waits_only_for_what_lies_under_it` required a path to become text while shards were late, which is E9. Its successor requires the same of the path's own methods, and four new cases require text to wait.
- `engines/test_follow.py`: the short test starts its three fresh servers in two batches. Its checks are the same.
- Three tests of volumes waited for the guard to end. It now lasts, so they wait until it has closed the gate's device.
- `cache/src/tests/parts.rs`: a spread part is read beneath its gate, which that rig lacks. Its write to a file no longer uses the agent's own helper, which unlinks a file with two names.
None. The made-up agent in test_chart_room.py gained `args`.
- `a_frozen_agent_whose_name_is_then_taken_..._until_it_is_gone` is now `..._forgotten`: stricter (F5).
- `a_node_with_no_disk_keeps_its_pins_through_reboots_...`: a former name keeps its pin after another name's `unpin`; the old expectation was the clones' loss (F3).
- `commands_for_made_up_digests_leave_nothing` is now `unpins_of_...`: evictions are recorded, and their bound has its own test (F9).
- `a_backup_that_is_moved_into_place_...` now requires the evicted copy to go, and the other to stay (F9). With F6 it waits for the verification.
- Tests that start a detached rollout for an absent node (registry/{abandoned,floods,replacements,rollouts}.rs, the checker's cases/rollouts.py) expect exit code 1 (F13).
- `coded::after_a_power_cut` keeps the marks' time in step, as a device that loses writes would (F6).
- The test of clones in a home folder has virtual cards and an `unpin` again. The other two strict forms are the expected failures F3a and F5a.
- python `test_a_part_stays_staged_while_another_part_loads` has lost its expected-failure mark (M3). Its assertion is the same.
- cache `promotion::a_pinned_one_is_copied_up_if_there_is_room_and_otherwise_refused_until_unpinned` (was `..._waits_for_unpin`), and the expected failure of L14c in `rising`: both expect the refusal in place of the wait.
- cluster `a_read_only_disk_loses_no_copy_to_a_load_or_a_prefetch` relied on a backup that tries to displace staged copies. It now ends their staging first; its assertions are the same.
- testing/sim/src/room.rs `will_do`: `--tier accel` needs each chunk of the reader's part in the accelerator, where it needed the whole copy there. For a whole version that is the same.
None.
- `fails_at_most` is deleted. Its seven uses play 32 rounds and allow no failure. Four are expected to fail: N6 twice, R9 and P12. N6's other two seeds are new tests.
- Damaged codings play in the clear and encrypted. H23's expected failure is back, as H23b. `polling` is unchanged.

Separate reviews, by models, read the changes to the tests of the store, the fleet and the cache. They found them as strict, or relaxed with good reason, but for these:

- The test of a node with no disk had come to assert a new bug: a former name undoes an `unpin`. Its old assertion is back, as the expected failure of F3c.
- The line of `cluster/gc.rs` that now expects `keep` no longer covers restoring a leased or pinned version.
- The new `needs::a_spread_version_gives_any_file...` went from 20 kept chunks to 16, and `protocol.rs` exempts two types that travel as JSON.
- The checker's `spoilt` is weaker: a change to only the whole version's name of a file goes untested.
- `cache/src/tests/parts.rs` no longer checks the reader's path of a spread part.
- The simulator's judge of room is looser in the two ways above, which the review found reasonable.

## Checks that changed after d54fbcec

| check | change | why it is as strict |
| --- | --- | --- |
| `a_file_that_root_has_given_away_and_written_…` | The next reader asks before the first drops its lease | In between, the gate could rightly end for want of readers. No assertion changed |
| `Rig::shell`, for `a_frozen_gate_holds_up_only_those_inside_it` | Each shell has its own file for standard error | The first wrote over the second's words. No assertion, limit or timing changed |
| `test_a_server_that_outlives_its_launcher_…` | For a spoilt version, `evict` may give 66 as well as 0 | The agent removes such a version by itself. A sound one needs 0, and both must now lose their path |
| `wipe` in `floods.rs` | It deletes 5,000 keys at a time. | It only clears up. etcd timed out on 66,000 at once, twice, on a starved machine. |
| `a_file_that_hangs_keeps_no_other_from_being_read` | Its calls name their files, and it is no longer expected to fail. | It also demands that the hung file is still refused. |
| The snapshot of protocol 10 | It gains the question `Published` | That protocol is unreleased, and an agent that lacks the question answers with nothing. |
| `test_a_version_lives_its_whole_life` | Two more kinds of bucket, and it moves a tag | Nothing was removed. |
| `test_a_copy_outlasts_an_outage_of_the_bucket_and_reads_its_source_once` | It also runs without `--uploads-guarded` again | That case allows just the one byte that the check for a login reads. |
| `a_file_that_is_not_the_one_meant_stays_even_if_the_deletion_is_killed` | A rename stands for the kill, where a callback panicked | It checks the same four outcomes, and that the file which was meant does not return. |
| `knows`, the setup of three tests in `early.rs` and of `supervisor.rs` | It loads one byte's range, where it began a whole load and cancelled it | On a starved machine that load could finish. The node still has the manifest and lacks the weights, and no assertion changed |
| The simulator's early loads | They now name one first chunk, as a real model's small files do. | No older test has an early load. |
| `a_collapsed_holder_is_never_waited_for_on_an_agents_first_load` | It was expected to fail (P5). | It must now pass 32 rounds. |
| `a_long_queue_makes_nobody_read_what_peers_hold` | Its 32 rounds were expected to fail, 29 for N6 and 3 for R7. | All 32 must now pass. |
| the snapshot of protocol 10 | `Report` gained an attribute, by which the client reads 55530738's `away` | Its fields are the same, and it is sent only to clients |
| `test_one_that_lacks_the_single_scale_of_a_layers_input_gives_no_answer` | It is no longer expected to fail. | The same assertion must now hold. |
| `test_one_that_lacks_the_scales_of_a_layers_channels_is_refused` | It is now the first case of `test_a_quantised_one_that_lacks_a_tensor_is_refused`. | The checkpoint and the assertion are the same. |
| Three tests in `test_umasks.py` | They no longer expect a warning, and two read the tag as each user | Nobody is shut out now, so there is nothing to warn of. |
| `test_filling_a_store_with_moves_that_name_no_forerunner_moves_no_tag` | It writes the old moves from number 1, where it had stripped this build's | That is what 55530738 writes, and a second test uses that build's own files. |
| `test_what_is_left_of_a_deleted_tag_undoes_no_new_move` | It deletes moves 1000001 and 1000002 | Those are now a tag's first two. |
| `test_a_copy_outlasts_an_outage_of_the_bucket_and_reads_its_source_once` | It gives `--uploads-guarded` | The new check for a login reads one byte. The limit is unchanged. |
| The tests of a pack's modes, in `test_packs.py` and `pack.rs` | They give `--packs-guarded` | Without it every pack is private, which has its own test. |
| `test_hub.py`, `test_oci.py`, `test_layers.py` | Agents get `CHAINLOAD_SOURCES` for every source | That is the old default. No assertion changed. |
| `a_daemon_in_a_dead_gate_is_ended_while_there_is_no_agent`, `a_reader_that_waits_in_the_gate_does_not_outlive_a_failed_load` | No longer expected to fail; they wait for the end instead of sleeping 2 s | Without the fixes the process never ends |
| `a_load_that_only_an_unremovable_version_keeps_out_is_refused` | Its timeout is 30 s, and not 5. | It must still not time out, and must now name the remedy and load after it. |
| `test_a_draining_gate_leaves_no_load_behind` | The agent uses `chainload gate`, as in the chart. | The late load must have no gate, and must then succeed. |
| `volumes::views` | `tar` no longer warns of a moved ctime, which failed 2 of 15 runs. | Its archive is still compared with the source, and the ctime has its own expected failure (C1b). |
| `a_container_that_starts_late_on_a_sub_path_of_a_dead_gate_gets_no_answer` | The container must also die. | A container that hung for a minute used to pass. |
| the tests of absent nodes in `lost_members.rs` and `attendance.rs` | They need a failure, where they needed success. | That is M8b's fix. |
| `rot_in_any_part_of_a_coding_costs_that_chunk` | It waits for the counter, which rises just after the chunk is dropped. | It still needs exactly 1, and looks later. |
| the checker, and the expected failure of P15b | A load that storage denies must exit with 77, and not 65. | It is the code that the manual lists, and no other is allowed. |
| the alerts' test in `test_chart.py` | The counter of refused handshakes starts at 0, and not absent. | The agent now exports it so. Cases for a restart and a missed scrape were added. |
| `test_a_fleet_does_not_list_what_a_node_loads_in_its_next_fleet` | No longer expected to fail, and first waits until the node has joined its next fleet | It makes the same 60 looks |
| the property test in `registry/src/etcd/turn.rs` | Replaced by the one in `wishes/tests.rs`, with the code that it tested | It has the same events, adds wrong dates and repairs that are cut short, and no longer excuses lists that went separate ways |

A separate review, by a model, read most of those changes, and found these weaker. So were the check of a kept group in `test_umasks.py`, the full disk's test and the protocol's snapshot. All but the last below have been restored since:

- M3a's wait leaves out a moved node that has not yet joined its next fleet.
- The property test of wishes no longer says which of two rival rollouts wins.
- `knows` no longer starts from a cancelled load.
- The two tests of a dead gate have lost their bound of 2 s.
- `volumes::views` excuses `tar`'s warning for an early reader of a gate with binds, which is the open bug C1b. Every other case is strict again.

## Tests that set a trial aside

The review below searched the whole tree for tests that allow a rate of failures. None passes on a share of seeds or rounds, and the runner retries nothing. Two allowances were tightened, and these remain.

| where | what it allows | what it could hide |
| --- | --- | --- |
| `with_one_planner` in `greedy_peer/followers.rs` | Up to 7 trials of 8 in which the planner hangs up on an onlooker too, as it must once it has been held up for 1.4 s. The first other trial is final. | A planner that often drops everybody for no cause. |
| `one_that_is_overtaken_while_its_client_waits_is_given_again` | Nine `no_answer` in ten tries, since the test itself holds the command back, and the peer waits only 3 s. The first real answer is final. | A command that often goes unanswered. |
| `test_a_prefetch_that_has_lost_nothing_does_not_rest` | Three trials of four in which it rests before it has any bytes. | A prefetch that often rests too soon. |
| `features/copies.py` in the checker | It loads until one load saves bytes. | A pack or a difference that is seldom used. |
| `expect_failure` in the simulator's `seeds.rs` | Any breach other than the named one, in those seeds. | Another bug that only they show. |

## Checks that changed after 12ddd462

A separate review, by a model that wrote none of them, read every check that changed up to d18d6889. The rows have its corrections.

| check | change | why it is as strict |
| --- | --- | --- |
| The simulator's lender | It now lends while it loads, and from its own copy, to a host that storage has refused. | **It is a little kinder than the relay,** which lends its own copy only from memory, and whose borrower is not patient after a first "missing". No rule of the judge changed. |
| `no_fresh_seed::breaks_a_promise_for_a_cause_that_is_not_traced`, `wastes_work` | Split by cause. | Every seed is kept. Six must now pass in every round, and the rest are still expected to fail. |
| `one_targets_bad_view_…` | Each `prefetch` has 200 s, and the test shows the agent's log if that runs out. | It also fails on that timeout, or if an agent has died. |
| four tests in `supervisor.rs` | They follow a process by its open file in `/proc`, not by its number. | The same processes must be dead or alive. Another that has taken the number no longer counts. |
| `test_tag_sees_a_lost_folder_where_absence_is_denied` | It was B8a's expected failure, and now demands 65 | Its gateway allows a listing, which `tag` now uses. `..._though_it_may_not_list` is the expected failure. |
| `test_umasks.py`, `what_is_tagged_leased_...` | Restored: the warning of a kept group is checked where there are no ACLs, and a leased, a pinned and a rolled-out version must each be restored | They demand what the lost lines did. |
| A17b's test, and `a_load_counts_if_only_...` | They delete the new files of uses too | Otherwise the node would not have lost them. |
| A20a's test | The part's reader ends before the whole is loaded | **That was weaker.** The old order still fails, and is back as the expected failure of [A20b](bugs/A20b-rollback-hangs-an-early-reader-beside-a-part.md). |
| B4d's expected failure, and the second of B4c | They play 55530738's writes in order, with its `@turn` | Their files were numbered from 1,000,001, which no build makes now. The real build was run too. |
| `test_a_node_that_waits_for_another_name_still_lends` | The other name has a record in the store, and its file gets the 503. Only then was its mark removed | **That was weaker:** an unpublished name whose record gets the 503 had no test. It now runs both, and both pass. |
| `any_history_keeps_what_is_needed_and_admits_what_fits` | It is no longer ignored | It now runs with the suite |
| `cache/src/tests/parts.rs` | A spread part is read by its reader's path again, which must lead to a mount point, and is followed beneath that | The rig still has no gate |
| `test_a_full_disk_is_not_counted_as_a_failing_one` | It watches for 60 s again, and then for the second try | Restored, and stricter |
| `the_manifests_of_waiting_loads_share_one_allowance_…` | The load that finds no room must queue, where it had to fail | That is S13b's fix. The bound is the same, `--no-wait` must give 75, and the load must get its manifest later |
| `a_trim_waits_for_the_service_and_takes_no_leased_file` | It waits until the load has asked for room, and not for a failed trim | That trim was D4d. Its assertions are the same |
| `a_prefetch_that_a_job_keeps_evicting_…` | If the prefetch had ended before the job evicted it, it is asked for again | In that order the test waited for what no promise gives (Q9). Its limits and workload are the same. The review accepted that, but the excuse also covered the first round, when no job can have evicted it. It no longer does. |
| `test_it_is_spared_though_another_process_waits_for_the_failed_one` | No longer expected to fail. It watches the server for 20 s, where it gave the kill 90 s. | The watcher decides within 2 s of a wait and one more attempt. It now demands the right bytes too. |
| The snapshot of protocol 10 | `Hello` gains a last variant, `Reading`. | No other encoding changes. An earlier build hangs up on it, and a load beside a senior of 55530738 was run. |
| `an_address_that_has_had_its_time_is_not_answered_on_a_trunk` | It waited a minute for no answer, and came to wait only a second after the trunk was seen to rest. | **That was weaker:** a trunk that rested for 1.1 s would have passed. It waits the minute again, and also fails if the trunk never rests. As first restored it failed 13 times in 15, since the relay rightly closes a trunk with no line after a minute. Only an earlier close fails it now. |
| `test_a_store_that_is_unmounted_in_mid_load_...` | It demanded exit code 1, and now that the load waits and then finishes. | It still forbids 65 and 66, and demands the cause in `status`, and the right bytes too. The agent is also stopped while the store is moved, since an unmount is atomic. Its model had gone from 30 to 10 MB, and is back at 30. |
| `test_only_a_successor_lets_go_of_its_dead_launchers_lease` | It is split. All five cases must keep the lease in `test_a_server_that_opens_another_model_keeps_its_dead_launchers_lease`. Letting go is C2c's expected failure, `test_a_successor_lets_go_of_its_dead_launchers_lease` | Stricter about loss, and NOT as strict about letting go: that fix was undone |
| `test_each_pod_of_a_replica_starts_early_on_its_own_part` | The suite now also runs with `--gate binds`, where the part must be whole at the start | With passthrough, it must start early as before |
| `volumes::views` | `tar`'s warning fails the second round again, which now waits until the files are immutable. The first round still excuses it | It is NOT as strict as at d54fbcec: that needs a fix of C1b |
| `a_changed_range_fails_its_reader_with_no_agent` | No longer expected to fail. Its range is in a file with holes, and its agent has no privileges | It also needs success before the change, and failure after a truncation. It had lost its run with root's agent, which is back. |
| `a_reader_that_works_in_its_whole_version_outlives_the_gate` | Its `run` lacks `CAP_SYS_PTRACE` | The assertion is the same. With it, the paused `run` would make the call wait instead of fail |
| `a_daemon_in_a_dead_gate_is_ended_while_there_is_no_agent`, `a_reader_that_waits_in_the_gate_does_not_outlive_a_failed_load` | No longer expected to fail. They have their bound of 2 s again (this replaces their row, and their line among the weaker ones) | The second failed that bound, at 2.06 s, until the product was fixed |
| the property test in `witness.rs` | A ghost's life is read beside its registration, as agents now do | Stricter about visits, after each of which it restores etcd. **Weaker about ghosts:** an unread one is never drawn. That case still fails, and is the expected failure of [F10e](bugs/F10e-unread-registration-undoes-forget.md), on real agents. |
| `a_version_whose_files_are_gone_replaces_no_rollout` | It needs 65, and not 1 | That is the manual's code for a missing file |
| `test_a_fleet_does_not_list_what_a_node_loads_in_its_next_fleet` | Strict again: its wait is gone | The product was fixed |
| N5b's expected failure | Its manifests have their real paths, under `.chainload/` | **That was weaker:** the fix exempted those folders, and a model's own still counted as hung after 8 files. [N5b](bugs/N5b-sound-files-share-the-trials-of-hung-ones.md) has what became of that case. |
| `a_version_without_files_does_not_replace_a_rollout_...` | It needs 65, and not 1 | That is the manual's code for a missing file |
| `a_rollback_to_0_2_0_finds_the_pins_and_its_unpin_holds` | Before the reboot it also writes the note that 0.2.0 writes | Its imitation was wrong. A test with the real 0.2.0 fails without the fix |
| F3a's expected failure | It now needs `pin`, `unpin` and `evict` to be refused, and the pin to be there once the list is back | It had demanded the opposite of promise 137. The product is unchanged |
| the listing beside hundreds of silent nodes | Five listings must all have the junior | As an expected failure it looked until one did not |
| `an_earlier_builds_start_that_never_met_ours_...` | The later start must hold, where it was the later end | The old rule was F12i. It has eight cases, and had two |
| `test_a_lost_rollout_does_not_replace_a_briefer_one_of_55530738` | Its rollout has a lease, as that build's do | The assertion is the same, and fails on the last build |
| the protocol's snapshot | It covers types that are only read, so `SentReport` is in it | Nothing left it |
| `knows` | It starts from a cancelled load again | If half of the model had arrived by then, it evicts that and begins anew |
| the property test of wishes | Strict again: the last start under a key must hold against each rival that it saw or that has an earlier date | It found a case of F12j at once. But its date had come to advance at every event, so equal dates were rare. Half of its cases have them again. Its rollouts all have `lifetime_seconds`, where none had. |
| `test_one_that_was_saved_without_its_tower_still_serves_text` | It turns pictures off, and no longer expects a warning. | Text must still be served, a picture must get 400, and a new test requires the former start to fail. |
| `test_a_hook_that_no_longer_fits_fails_alone` | It lists one more hook. | Every hook is still broken in turn. |
| `neighbours::a_small_part_does_not_wait_for_a_large_one` (simulator) | Removed. | It was an expected failure that could never pass, as the simulator lacks the relay's rule. The Python test of that name checks real agents. |
| `a_leased_version_is_mended_under_its_second_name_…` | It waits until its reader's command has started, before it crashes the agent | Every other wait and assertion is the same. It timed out once, probably since it crashed the agent too soon. That cause was not shown. The review found it as strict, though it no longer meets a crash between the lease and the command's start |
| `test_filling_a_store_with_moves_that_55530738_made_of_a_new_tag_moves_no_tag` | This release makes the old store's last move, where 55530738 did. | **That lost a case,** which is back as `test_nor_does_it_if_55530738_made_the_last_of_them`, and passes. |
| `Agent.start` in `conftest.py` | It waits up to 20 s for the agent to listen or end. | No assertion changed, and no test signals an agent on the line after `start()`. It is a little easier: a first command's timeout no longer includes the agent's start, and no client meets a missing socket by chance. |
| `a_load_of_a_bad_source_fails_although_the_tries_of_others_leave_no_gap` | No longer expected to fail, and it has two more faults. | Stricter. `Denied` keeps its 20 s and 100 tries. Only the new faults have 40 s. |
| `test_a_neighbours_unpin_leaves_the_pin_…` | The tier is moved aside, where it was deleted. | The agent still starts with no tier. The steps and assertions are the same, and F3e is still expected to fail. |
| `test_a_forgotten_node_that_returns_just_before_a_restore_counts` | No longer expected to fail. Its loop is in a helper. | It still looks every 0.2 s for 50 s. |
| `so_is_one_after_an_evict_of_that_version_has_failed` | No longer expected to fail. It repeats `evict` until that fails for the files, and not for a lease. | Stricter. It has the same 30 s, from the rig, and also demands the remedy, the same after a restart, and a load afterwards. |
| `a_trim_takes_no_file_that_it_cannot_free_…` | No longer expected to fail. It looks for a failed trim once the load has queued, and not for 120 s. That load has 300 s, and not 30. | It watches for less time, so it would miss a late trim. But the version must now be whole, and the load, whose end was never checked, must succeed. |
| `test_an_earlier_head_undoes_no_move_of_either_release` | It replaces `…_of_a_series_that_55530738_began_anew`. | Stricter: it checks after each release's move, and the history too. |
| `test_what_is_left_of_a_deleted_tag_undoes_no_new_move` | It deletes moves 1 and 2, and not 1,000,001 and 1,000,002. | They are the same first two moves. |
| `a_clock_that_was_set_back_during_a_load_…` | No longer expected to fail, and it no longer needs birth times. | That term only forced the expected failure. It now restarts twice. |
| `racks_of_mixed_sizes_are_on_time_with_plain_queues` | No longer expected to fail. | Stricter: 48 s in four rounds, where it was 51 s in two. |
| `the_last_idle_host_of_a_large_rack_gets_a_turn` | Racks of 40 and 80 must pass. P8d's expected failure has two domains. | Stricter: the old case must now pass. |
| `links_that_were_swapped_for_slower_ones_…` | A second expected failure of N11, for time. | The first is unchanged, and the README names both. |
| `a_file_that_is_not_the_one_meant_stays_…` | A removal now has two steps. | The same files must stay or go. One that is dropped halfway must also leave its file. |
| `a_lasting_trouble_outlasts_…`, `rising.rs`, the registry's `both.rs` and `outages.rs`, `await_the_gate` | They follow a changed interface. | No input or assertion changed. |
| `registry/lost_members.rs` | Split into seven files. | Every line is kept, and one assertion is added. |
| `scripts/known-issues` | It no longer excuses an open bug with no test. | Stricter. |
| `stage_checker` | `storms` for `calms`, and 7 jobs for 6. | Stricter: storms bring the calms along. The seed and times are the same. |
| `scripts/test-kubernetes` | It runs with both kinds of gate. | Stricter. |
| The tests of L14h, P7c, D6a, D5c, T12c, S7h, N5a, P15d, N2, N2a, H39a, N8, N16, P8g and P9c, two of P9d's, and the first of B4c's | No longer expected to fail. | Their limits and workloads are the same. Those of D5c, T12c and N2 demand more. |
| `an_honest_fleet_at_one_address_is_kept` | Up to 20 honest joins could fail, and another address had 20 tries. | Stricter: none may fail. |
| `test_a_prefetch_that_has_lost_nothing_does_not_rest` | An early rest waived its last assertion. Now that trial is made again, four times at most. | Stricter: an agent that always rested at once used to pass. |

## Checks that changed after d18d6889

| check | change | why it is as strict |
| --- | --- | --- |
| `test_a_denied_load_waits_for_its_lender_to_come_back` | A fourth case, in which a reader of another part comes | The first three are unchanged |
| `test_so_is_one_that_was_admitted_just_before_the_true_one_came` | Renamed `test_so_is_one_whose_own_reads_hang_until_the_true_one_has_joined_it`. A new test, which passes, has the old name. | Its body is unchanged, and it is still expected to fail (B13f). |
| The simulator's judge of "can never fit" | A pin also keeps the chunks that a reader is loading into its copy. | It is slightly less strict. Those chunks have their room, and stay once they land. `parts` 357 failed in 56 of 100 orders, and now in none. |
| `restart` in `test_timing.py` | It unmounts a killed agent's gate before it deletes the tier. | That only clears up. It twice met the gate's read-only files. |
| `no_input_panics_hangs_or_exhausts_memory` | Its targets are three tests. | The same inputs and seeds. Together they passed the 300 s that any test has, at a load of 240. |
| `a_full_etcd_drops_nobody_and_is_reported` | It repeats its cut every 20 s until the agent reconnects. | No assertion or limit changed. At a load of 240 the agent never registered again. By reading, the cut came before its streams; that was not shown. |
| `what_even_root_alters_is_put_right_…` | Before its last `evict`, it waits for the killed `run`'s command to die. | That eviction only clears up. At a load of 240 the command was still alive, and rightly kept its lease. |
| `reads_a_chunk_twice_for_a_cause_that_is_not_traced` | It is now `reads_a_chunk_twice_because_three_versions_share_a_slow_link`, a test of R1, and must fail with a false fall. | The seed is the same, and the reason is narrower. |
| `test_a_warm_node_finds_the_one_peer_whose_mirror_does_not_lag` | It must now pass, and its agents join one by one | The same 13 agents and 40 names |
| `a_private_umask_shuts_no_publisher_out_and_a_grace_needs_its_unit` | It expects two more files in `sweeps/`, the spares | Every file there must still be readable by all |
| `test_a_load_that_runs_out_fails_no_reader_of_a_cached_version` | It waits until the file system is full or the load has ended, not for 5 s. | It fails without the fix. |
| `test_a_part_whose_holes_were_filled_outlasts_a_load_that_fits_beside_it` | It looks once, not for 10 s. | The other version is on disk by then, so any eviction is over. It fails without the fix. |
| `test_a_brief_read_of_a_part_takes_no_other_versions_only_copy`, an expected failure | It is now `test_a_brief_read_of_a_part_evicts_nothing_in_vain`, with a Rust test that forces the race. | It is less strict: it also forbade a leased part to displace an idle version, which the manual describes. |
| `a_leased_version_is_mended_under_its_second_name_…` | It waits until its reader's command has started, before it crashes the agent. | (Replaces its row.) Every other wait and assertion is the same. A separate review, by a model, showed that the earlier crash could leave `run` with no lease. |
| `a_dead_gates_files_are_free_…`, and others that kill a gate | They wait for the gate's last thread, and not only its first. | No assertion changed. They were meant to begin with a dead gate. |
| `test_it_is_not_used_before_it_is_free` | It continues the gate once the agent has named it, and covers a trim too. | The load must now succeed, where a timeout passed, and the tier must never have been full. |

## With files immutable from the first reader

| check | change |
| --- | --- |
| `polling::*` | Strict again: only the time between polls counts as free, so loads that never rest fail on a starved machine too. |
| `a_trim_takes_no_file_that_it_cannot_free_…` | Strict again: it watches for 35 s, which is past the last timer of a queued load. |
| `test_a_brief_read_of_a_part_evicts_nothing_in_vain` | It tries its twenty lengths of lease again. It still allows a part to displace an idle version, as the manual says and [D21](bugs/D21b-brief-read-empties-the-disk.md) needs. |
| The checker's `spoilt` | Strict again: it deletes or replaces the whole version's name, the part's, or both. |
| Tests that change a tier after a reader | They wait for the flag to go, or lift it. `a_reader_that_never_drops_its_lease_…` and `so_is_a_compile_cache_that_is_spoilt_…` have an agent without root, where the last look still runs. |
| Tests of holes, of hashing ranges at exit and of an older hasher | Deleted with their subject: ranges are copies. So is the property test of when the flag is wanted. |
| The expected failures of C5c and W17 | Deleted. Both are stated limits. |

## Checks that were shortened or deleted after 02c03792

A model that wrote none of these changes read each removed assertion. "Gone" means that 0.4.0 gives up its subject on purpose, with a step in the changelog.
**One removed step hid a loss,** [F27](bugs/F27-second-restore-at-new-urls-sets-the-record-back.md). Every other restored case passes.

| check | removed | verdict |
| --- | --- | --- |
| `version_9.snap` | The snapshot, and the test of its digest | Gone: no earlier protocol is spoken. The current snapshot covers two more crates. Nothing will stop an edit of it once 12 is released, so that test should return then. |
| `pin_lists.rs` | Two lists that part ways; lists found by name, card or machine id | Gone: one list, one owner. `another_agent_in_a_state_folder_…` and `a_renamed_node_…` still require that no pin is inherited or lost. |
| | A rollback to 0.2.0, and its unpins (F15a) | Gone: no downgrades. |
| `backups.rs` | The move to a second backup's URL | **Restored, and fails:** F27. |
| | A kill straight after each confirmation; an expired rollout; a backup that an earlier release wrote | Restored. |
| | A start that reaches an emptied or restored etcd first | Covered by `what_one_agent_knew_…`, and on three backends by `a_restore_or_a_loss_…`. |
| | Forgotten nodes; a cancellation in a full etcd; a drill with the same cluster id | Gone: there is no `forget` of nodes, a command must be recorded, and the cluster id is not what tells a drill apart. |
| `both.rs` | An agent that freezes between reading and writing | Restored, on all three backends. |
| | The rest | Moved to `conformance.rs` and `directory.rs`. Rollouts became edits, with 12 at once for 6. |
| `unregistered.rs` | A selector against labels that could not be registered; being cut off from an etcd that is then emptied | Restored, as obedience on return. |
| | Commanding an agent that has no registry; the roster, and who may enrol in it | Gone. `absent.rs` requires that it obeys once it is back. An agent that was relabelled meanwhile is not named as absent, if its old labels do not match. |
| `lost_data.rs` | The loss of the registry's directory | Restored, as obedience on return. |
| | Absent nodes fail a command after etcd is emptied | Gone. The warnings moved to `absent.rs`, and `what_one_agent_knew_…` covers obedience. |
| `absent.rs` | Absent nodes fail commands, `gc` and `prefetch` until forgotten; the limit on calls to those long gone | Gone: they are named for ten minutes, and obey on return. No test now restarts a target of a waiting `prefetch` within its lease. |
| `floods.rs` | Five cases of a list of rollouts that is too long, or is compacted between its pages | There is no such list: the record is one value. `a_record_of_the_greatest_size_…` covers the refusal, and ending an entry when it is full. |
| `leases.rs` | Ties, the agent's keeper, and H23b | Gone. `daemons.rs` covers the keeper of `run`, though not on a kernel without `close_range`. |
| `test_leases.py` | Children with no descriptor; the check of ranges at exit; an older hasher; C5c | Gone. C2c's expected failure must now pass. |
| `gc/doubts.rs` | Deletions among files that were published in place | Gone. But uploads are still deleted, so these are restored for them: a folder that is moved and linked, a kept version that links to one or lies in it, a hard link, and a lost manifest. |
| `test_restores.py` | A rollout that 55530738 writes to a restored etcd; forgotten nodes | Gone: no downgrades, and no `forget` of nodes. The remaining test also requires another rollout to survive. |
| `a_disk_that_fills_up_below_its_cap_…` | Nothing, but the check for room now refuses before any write | It no longer met a failed write, and nor did any test on a real disk. `a_disk_that_fills_up_in_the_middle_of_a_copy_…` does, for a prefetch. A background copy from memory is too quick to catch. |
| The checker's `labels` | An absent node was excused for ever | Strict again: it must obey `pin`, `unpin` and `evict` on its return, and stay so. |
| The checker's `catalog` | `gc` deleted no file | Strict again: all but one version are uploads, published again while their files go. |
| The checker's early readers | Only root asked for `--early` | Strict again: others ask in `early`, `combinations` and `tempest`, and must get the whole version. |

The same review read dae6ae1d, which keeps clear bytes out of lent pages, and found it sound. Only two places write such pages, both with bytes straight from an encrypted socket.
Records there are opened through a shared reference, a parcel's secret is opened into a buffer of its own, and `start_tape` copies only what follows the last opened record.
The only other `sendfile` is of a tier's file, on a link in the clear.

## Checks that changed after da20ba22

Someone who wrote none of these commits read each change. **Three ask for less than before, and each must.**

| check | what had changed | verdict |
| --- | --- | --- |
| `test_a_kill_costs_only_time` | The outside reader makes its full check only while `run` has a lease. | **Looser,** and rightly: nothing is promised to a path with no lease. Bytes are still checked throughout, and the command's own check is unchanged. |
| `test_an_earlier_copy_of_all_of_a_tags_files_…` | A backup from before the first move gives "in doubt". | **Looser** in availability. Its bytes are those of a rollback. It still forbids the old version, and a later backup must still resolve. |
| `test_a_load_that_no_check_has_seen_…` | It starts under `--adapters`. | **Narrower,** as the design now is. Its case for vLLM 0.36 has not been run since. |
| `test_a_plain_start_takes_any_loader` | It has no waiver. | As strict: it requires an answer, and the warning for just the unchecked loader. Only `test_vllm_hooks.py` now covers the waiver. |
| The tags' `rig` | Its bucket honours conditions. | As strict. No write of a tag but the closing one has a condition, and the other kind of bucket has a test. |
| The old head's bytes, in two tests | They must begin as they did, and go on with `#`. | As strict, with more denied writes, and the old move's date. |
| Three other tests of tags | A write by hand of the same digest, six denied writes, and a reopened head. | Stricter. |
| The documented withdrawal, and `a_withdrawal_spares_a_lease_…` | A refused `evict` no longer acts later. | As strict for the new promise: the copy must be listed with no lease. `a_node_never_acts_…` checks that it stays. |
| `with_any_clock_…` | The test itself numbers the order above the node's date, which is half as large. | As strict, together with `a_node_whose_clock_is_ahead_…`, which has the real numbering. |
| Four tests of readers that cannot hold a gate | A seccomp filter stands for the old launchers. | As strict. Another user and a container must now start early. Root with no `CAP_SYS_PTRACE` has no case of its own. |
| `no_call_fails_…` and its twin, and `gate_processes` | A second user too, and no busy gate is missed. | Stricter. |
| `a_second_try_waits_…` | It takes the shared budget. | As strict: the same assertions. |

### With the one schedule

These were read, and not run, by someone who wrote none of them. **Two tests of the schedule are looser, and no promise had to make them so.**

| check | what had changed | verdict |
| --- | --- | --- |
| `any_models_end_near_the_floor` (6fc12e02) | Its slack beyond 1.1 floors went from 0.5 s to 2 s, with the same seed. | **Looser.** It matches the new rule that versions within 2 s have waited alike, but the slack is given to every draw, and not only to those. |
| `shares_keep_to_the_budget_…` (6fc12e02) | All shares may add up to just under twice the budget, where 1.5 times was the limit. | **Looser,** though within promise 20. Adapters can stay above the budget for as long as they last, so the manual's "briefly twice" and "at most a quarter" say too little. |
| The three tests of `index/scheduler.rs` | Deleted with it. | **Narrower:** they required a reader for every version. What replaces that assumes that reads end, and bounds no wait for a turn. Real agents broke promise 4 in both ways, as below. |
| P7d, P7e and P7f in `caps.rs` | Expected failures must now pass, and a new one keeps P7d open. | Stricter, with the same limits. P7e also requires that someone reads. |
| `stalling_planner.rs`, the hostile fleet and the simulator | They answer runs, budgets and errands. | As strict. Each chunk of a run is still checked. The simulator knows that a borrower's storage is failing before a real one would. |
| The simulator's `check_overdue` (808f68c7) | An overdue read excuses that lender's reads for that borrower, and no longer the whole fleet. | Stricter. It still excuses those that had already landed. Beside da20ba22 it is looser, as promise 5 now is. |
| R1's seed 22003935 (808f68c7) | It is expected to fail again. | The same line as in da20ba22, and R1 is still listed. |
| The checker's `unprivileged` (c60351fa) | It must start early, where it had to wait and say why. | As strict, for a promise that has changed. The checker no longer has a reader that must wait. `combinations` and `tempest` still assume that such a reader does, and judge it as a plain one. |
| `a_run_in_a_job_whose_shell_has_gone_…` (0bbdfe52) | New. | Sound, but **the fix is partial.** If the shell goes after `run` has started, a stopped neighbour is still woken. That was seen twice on real processes, and not without `run`. |
| `so_does_a_declaration_that_is_above_a_pinned_one` (aa161451) | It waits for the higher pin, and no longer ends at the first "No space left". | Stricter: D42 must pass, and the lower pin must go. It allows one failed try, which the fix needs. |

**What real agents of 0bbdfe52 did,** by storage's log, in fleets of three to eight on a busy machine.

| trigger | 0bbdfe52 | da20ba22 |
| --- | --- | --- |
| Reads of 70 adapters hang, and a sound one is asked for. Default flags. | **No read in 100 s.** | 0.2 s |
| Reads of two versions hang, with `--storage-readers 1`. | **No read in 130 s.** With one, 3.4 s. | 3.4 s |
| 22 versions share one reader, with no fault. | **89 s without a chunk,** twice. | 3 s, with four readers |
| A borrower's link falls to a sixtieth, and a lender's rack then loads. | 12 and 20 s, where it takes 5 with no fault ([P6](bugs/P6-collapsed-loader.md)) | 81 s |

A version with a read in flight keeps its place, so twice the budget of hung ones let no other begin. One that waits is told to, which slows its backstop tenfold.
With no fault, no rack read a chunk twice: not with idle racks reading, latecomers, cancelled loads, parts, early starts or a cap on the rate.
Idle readers that were killed, frozen, cut off, denied, slow, hung or given wrong bytes failed no load, and full ones kept their pinned and leased versions. Most of these cases ran once, and volumes were not tried.

### A second reading, with runs

Someone who wrote none of these read each, and ran those with figures at 6b98aa71. **Three checks of the checker were looser than they had to be, and are tightened. So are two of the schedule and one of the simulator, which are not yet.**

| check | what had changed | verdict |
| --- | --- | --- |
| The checker's `commands_answer` (6606c761) | A command may call a node absent once any fault has struck that node, or etcd, at any earlier time. | **Nearly empty** a few seconds into a storm, and no lie tested it. Now the fault must be one that can unregister a node, within the last 30 s. A lie is planted. |
| `early`'s `unprivileged` (c60351fa) | It must start early, and no reader was left that must wait. It was also judged as a plain reader. | **Looser.** It is now judged as early, and `without_io_uring` must wait and say why, alone and beside root's gate. |
| `combinations`, `tempest` and `rig/load.py` (791b8e01) | Three in ten readers of other styles became unprivileged early ones. | **Narrower:** fewer readers closed their descriptors or left heirs. The styles are drawn as before, and half of the early readers are unprivileged. |
| `labels` (7f42decb) | An absent node must obey on its return. | As strict as the new promise. In the storm only half of the commands wait to see it, and the scripted case always does. |
| `catalog` and `rig/models.py` (7f42decb) | Seven of eight versions are uploads. | As strict: `gc` deletes files again, and must leave the eighth's. That is checked only at the end, which is enough, since nothing writes them again. |
| `any_models_end_near_the_floor` (6fc12e02) | 2 s of slack for 0.5. | **Looser than it must be.** Two of 200 draws pass 0.5 s, with 0.64 and 0.78, and both have two models within 0.7 s of each other. |
| `shares_keep_to_the_budget_…` (50882d71) | It stops after 8 s, where it ran 6 s for each version. | **Narrower.** At the old length the cap on the rate still holds, and nothing now checks that. 92 of 300 draws pass twice the budget, all with more versions than readers, and the worst has 38 readers for a budget of 1 ([P7e](bugs/P7e-a-reader-for-each-version.md)). |
| The simulator's `streams.rs`, overdue reads (5e3e681f) | A lent read of 5 s, and twenty times its time from storage, excuses a second. | **Looser than promise 5.** The time runs from the launch, so it counts our own queue and a slow hop. This was read, and not run. |
| The same file's errands and runs (6fc12e02) | A lender waits for its grant, and one request has several chunks. | As strict: each chunk is checked, and a refused errand reads nothing. |
| `examples/shapes.rs` (0256335e, 5e3e681f) | More shapes, and a window of 256 MiB for those at true rates. | It asserts nothing of its own, and lost no shape. Figures at true rates from before 5e3e681f do not compare with later ones. |
| The stand-in kubelet (3bcb647d) | Its volumes ask to start early. | As strict: the old tests still go through a gate, and three new ones have the default. |

The outside checker was adapted to 0.4.0 and given stretches for `apply`, the directory registry, the budget for storage, `--on-change`, `--release-when-ready` and `run hf://`.
Its breach of promise 75 in `costs` was its own mistake: it counted what a node had read for other nodes' models.

## Checks that changed after 6b98aa71

Someone who wrote none of these read each removed or changed line of a test, up to 0f99d189. **One check was looser than it had to be, and is tightened. One of the simulator's still is.**

| check | what had changed | verdict |
| --- | --- | --- |
| `a_reader_that_lets_go_of_the_device_…` (638031c2) | It starts an agent before it expects the readers to have gone. | **Looser,** since that agent would kill them itself. It now first requires, with no agent, that each has gone or has SIGKILL pending, and that `run` exits with 1. |
| The simulator's `check_overdue` (5c3b9e06) | The usual time is that of the path's slowest link, and a lender's own load excuses nothing. | Stricter, but **still looser than promise 5.** The time runs from the launch, so it counts the wait behind the borrower's own earlier reads. This was read, and not run. |
| The same, with a bucket | A lent read whose first byte is 5 s late is overdue. | Looser, as promise 5 now is: twenty times the longest usual wait is 4 s. It excuses only that lender's reads for that borrower. |
| The simulator's "going idle" | Up to 25 s for 20, if the bucket answers a read in the last 5 s or later. | Looser, and the old limit was wrong: a cancelled load lets its reads land, and the bucket may take all 20 s. Without a bucket it is unchanged. Any read earns the 5 s, even one that should not have begun. |
| `shares_keep_to_the_budget_…` | It has its old length. Beyond 8 s, the two counts are skipped if versions outnumber readers. | As strict as [P7e](bugs/P7e-a-reader-for-each-version.md) allows. The cap on the rate is checked throughout again. |
| `any_models_end_near_the_floor` | 0.5 s of slack, or 1 s if two models come within 2 s. | As the second reading asked. Nearly every draw has such a pair, so the slack is in effect twice what it first was. |
| The stand-in kubelet and `testing/kubernetes` (3bcb647d, c718e6ee) | Their volumes ask to start early. | As strict for early volumes. The new default has only three tests and one on a real kubelet, and none of those spoils a file. |
| The checker's `commands_answer`, `early`, `combinations` and `tempest` (f21aa1f5) | They were tightened by the second reading itself. | Stricter, and `commands_answer` has a planted lie. |
| Tests and snapshots of messages | They expect the standard words. | As strict. |
| The registry's tests, and the decoders' fuzzer | They call `roster` and `memory::decode` for deleted wrappers. | As strict: the same values. |
| Upgrades from a release | A case is skipped if that release has no such flag. | As strict: of those tested, only the newly added 7e4c547e lacks `--early`. |
| `version_12.snap` | Two more fields. | Sound, since protocol 12 is not yet released. |
| The family `Long` | It plays 40 seeds and replays one, where others play 1,000 and 20. | New. No other family lost a seed. |

### The tests that were weaker at 02c03792

These were read at d27d0524, and not run. **Four kinds are still weaker.**

| test | now |
| --- | --- |
| `the_lists_of_many_followers_…` | Strict: just 128 must be kept. |
| `test_lagging_mirrors.py` | Strict: no agent waits for the last to join. |
| `a_spread_version_gives_any_file_…` | Strict: it has the case of 20 chunks again. |
| `a_first_chunk_that_took_ages_…` | Strict: the path counts for one chunk. |
| The simulator's "keeping quiet" | A host has one allowance again. |
| The checker's `spoilt`, `polling::*` and `a_trim_takes_no_file_…` | Strict, [as above](#with-files-immutable-from-the-first-reader). |
| A half-dead gate, and a crash between a lease and its command's start | Each has a test. |
| C2c's expected failure, and the registry's `witness.rs` | The first must pass, and the second has gone with its subject. |
| `volumes::views` | **Still excuses** `tar`'s warning in the first round, though only with binds ([C1b](bugs/C1b-second-part-fails-a-tar.md)). |
| `test_a_brief_read_of_a_part_…` | **Still allows** an eviction, if the part then reaches the disk. |
| The simulator's room, "can never fit" and lender | **Still looser.** `room.rs` is unchanged, and the lender learns of a borrower's failing storage too soon. |
| [Five tests that set trials aside](#tests-that-set-a-trial-aside) | **Four remain.** `one_that_is_overtaken_…` has gone. |

## A slow head, on each side of a twentieth (4383c703)

Reviewed by someone who did not write it. The test demanded one read while a head's storage ran at a fiftieth, which promise 5 calls a failure, and which agents now detect.
One read is now demanded at 0.06, and the limit on reads begun stays at a fiftieth. **As strict as the promise allows.** Its author did not see the new test fail.
