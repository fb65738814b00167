# N2a. Three parts that hang stop a sound one
Status: open

**Found by** a separate test of the relay, by a model.

**How it showed.** An HTTP store never answered for three files of 8 MiB, and a reader on one node waited for each. A fourth wanted a sound file of 20 MiB of that version.
After 125 s storage had not been asked for any of it, against promises 4 and 75. So it was in all five runs, with 3 to 16 such parts.
It took 0.2 s alone, 6.5 s beside one and 19 s beside two. The build before N2's fix hangs too.

**Cause,** by reading. `Turns` learns of each hung waiter only when one of its own reads fails, so they fail one after another.
And it forgets them all once about 30 s pass with no change. A hung read that takes longer than that to fail would start the round again. That was not traced.

**Fix.** None has been tried, for lack of time. A waiter that has not had a read yet should go before those that have failed.

**Test.** `python/tests/sources/test_waiters.py::test_a_sound_part_does_not_wait_for_each_of_many_that_hang`, expected to fail.
