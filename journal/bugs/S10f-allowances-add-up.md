# S10f. With few descriptors, one member's allowances added up to more than all of them
Status: fixed

**How it showed.** A member planned a load, named 1,000 of its own addresses as upstreams, and then opened 1,100 idle connections. A real agent with 2,048 descriptors ran out of them.
**Cause.** Each allowance is a share of the descriptors, and together they come to 175%. Each address also has its own.
**Fix.** No connection to or from a peer gets a descriptor of the last eighth. The kernel gives out the lowest free number, so nothing is counted, and no allowance has shrunk.
**Test.** `crates/cli/tests/cluster/greedy_peer.rs::allowances_that_add_up_leave_descriptors_for_readers`, which fails without the fix, and `crates/wire/tests/descriptors.rs`. The first attack itself was not run again.
**Cost.** Three system calls for each look at the port, and one for each call. An agent with seven eighths of its descriptors in use, for whatever reason, makes and takes no calls.
With fewer than 60,000 descriptors one member can bring that about, and loads then read storage. A stream's thread starts after the check, so a burst of them can take some of the reserve.
80 honest agents, in racks of 64 and 16 and with 1,024 descriptors each, loaded three versions at once. None used over 311. A fleet of 400 was not run.
**Review.** Both tests fail with the fix taken out, and the wire's also with only the dialer's check out. Honest peers can be locked out, as the cost says. Two addresses with the secret held 1,792 of a real agent's 2,048 descriptors.
Its rack of three then loaded the right bytes in 5.2 s, not 0.2 s, and read two copies. Without the fix that agent's own load failed. Two seconds after the attack, a load took one copy and the usual time.
One address with 1,100 idle connections cost nothing, nor did 2,400 connections without the secret. By arithmetic, a member with seven addresses can do the same at the unit's 65,536 descriptors.
The checks for a stream's alarm and for its thread were only read, and the fix added no test of them.
