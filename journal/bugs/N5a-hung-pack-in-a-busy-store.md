# N5a. A hung pack is waited for while the rest of its store answers
Status: fixed

**Found by** a test of what the fix of N5 left, by a model.

**How it showed.** In a directory store, the second of a pack's two files hung, while the agent loaded a small file of another version every 0.1 s.
The load had not ended after 90 s, where promise 81 says about 10. With no other loads, 480 loads took 3 to 22 s.

**Cause.** By reading: `Watchdog::wait` begins its patience anew whenever any call to the store makes headway. That suits a file that nothing can stand in for, but not a pack.

**Tried.** N5's fix, which helps only once a call has been given up.
A test with no other loads was dropped: in 2 of 30 runs, all of its 16 agents took under 15 s.

**Fix.** For a file under `packs/`, only the call's own headway extends its patience. A fixed limit would give up on a pack that is merely slow, and read its chunk twice.

**Test.** `test_a_hung_pack_is_given_up_while_the_rest_of_the_store_answers`, which failed 8 runs of 8 without the fix.
