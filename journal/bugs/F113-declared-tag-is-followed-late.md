# F113. A declared tag is followed late
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** In a domain of 16, about one move in 27 took 15 to 20 s.

**Cause.** Readers were drawn at random, so sometimes there was none. And the 10 s began after the last look had ended.

**Fix.** The two longest-standing agents always read, every 7 s, and many tags at once.

**Test.** `the_longest_standing_agents_always_read_the_tags`.
