# N103. A lender that loses large packets holds up every load, and on a busy machine for 16 s or more
Status: fixed

**Found by** `an_idle_mate_that_loses_large_packets_is_not_waited_for`, which now and then failed beside other work, with loads of 14.5, 16.7 and 22 s against 13.

**Cause.** There were two, both found by reading against those times.

- A borrower gave a read up after two stalls only if its latest call to the lender took under 250 ms. On a busy machine a call can take longer, and it then waited out all five stalls, which is 16 s.
- Nothing remembered the failure. The same load could give that lender another read, which makes 22 s, and each later load lost 6 s again. So the test drew 144 times, and ran for four of the five minutes that it may.

**Fix.** A read is given up once no byte has come in 5 s and in twenty times the *quickest* call, which is promise 5's own rule: a queue holds up every call, and a busy processor only some.
A lender whose chunk has stalled with no byte gets no reads for ten seconds, or until a chunk of it comes, unless our own storage fails us.

**A first try that fell short.** The new test still failed in 8 to 20 of 24 runs that shared eight cores, with loads of 5.2 s where 2.8 would do.
We guessed that the load cancelled the read before it stalled, and judged the lender however the read ended: 17 of 24 still failed, and that was undone.
The 5.2 s were the wait for a *reply*. On a busy machine the reply shares a packet with the chunk, and is lost with it. So a lender whose reply never comes is remembered too.

**The rest was ten minutes at first.** A separate test healed the path and then slowed the loader's own storage. Its idle peer read 0 of 120 chunks, and loads timed out at 100 s, where 0.4.0 took 13.

**Test.** `a_lender_that_loses_large_packets_is_not_asked_by_the_next_load` failed without the fix. The older test is unchanged.

**Cost.** A lender that lost one chunk's first packets goes unused by that agent for ten seconds. One that goes on losing them still costs a later load up to 6 s.
