# N2a. Three parts that hang stop a sound one
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** An HTTP store never answered for three files of 8 MiB, and a reader on one node waited for each. A fourth wanted a sound file of 20 MiB of that version.
After 125 s storage had not been asked for any of it, against promises 4 and 75. So it was in all five runs, with 3 to 16 such parts.
It took 0.2 s alone, 6.5 s beside one and 19 s beside two. The build before N2's fix hangs too.

**Cause.** After a failure a head has room for one read, so the hung waiters were found one after another. Each took longer to fail, 8 s and then 24,
and `Turns` forgets them all after about 30 s with no change.

**Fix.** Once one waiter stands aside, one chunk of each of the rest goes first (`crates/relay/src/session/turns.rs`). A head whose storage is failing begins
such a chunk beside reads that are late, one every half second (`Head::may_pass_hung_reads`). When one lands, those that it has passed stand aside too,
and their reads no longer take up the window. Beside 16 hung parts, the sound one takes about 10 s.

**An attempt that lost.** With only the trials side by side, the sound part got two chunks in a minute. The hung reads still filled the window, and their waiters were still served.

**Test.** `python/tests/sources/test_waiters.py::test_a_sound_part_does_not_wait_for_each_of_many_that_hang`.

**Cost.** A store that hangs is asked for up to 64 reads by each head with several waiters or an early reader, where it was asked for one.
