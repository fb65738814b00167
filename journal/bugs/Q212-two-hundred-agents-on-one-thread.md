# Q212. A test runs 200 agents on one thread, and they do not join in time
Status: fixed

**Found by** CI on a busy machine.

**How it showed.** `two_hundred_agents_in_one_domain_…` waited a minute in vain for the whole fleet, at a load of 100 to 200 on 32 cores.

**Cause.** Probably starvation; the failure was not seen again. All agents shared one thread of a debug build, and joining took 10 and 24 s at a load of 90. No one function stood out in a profile.

**Fix.** The test's runtime has eight threads. Its limits and workload are the same.

**Test.** That one.

**Cost.** None.
