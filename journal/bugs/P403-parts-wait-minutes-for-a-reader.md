# P403. Parts that outnumbered the readers waited minutes for one
Status: fixed

**Found by** a model, on real processes.

**How it showed.** Eight nodes wanted a file each, with two readers. Four of them went 89 to 150 s without a byte.

**Cause.** Whose turn it was was drawn by lot, every 20 s.

**Fix.** At both levels, the part that has waited longest gets the next reader (`permits::deal`). Turns are short enough for all to have one in about 20 s, but last 2 s, and until a chunk has come for each reader. The longest wait is now 16 s.

**Not built.** A counter that advances by the number of readers needs no memory. But domains get uneven numbers of them, so it can skip the same parts for ever.

**Test.** `testing/sim/tests/sim/budget.rs::ranks_that_outnumber_the_readers_take_turns_at_them`.

**Cost.** Such versions change their readers more often. With over thirty parts for each reader, a round still takes over a minute.
