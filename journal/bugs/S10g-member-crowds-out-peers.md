# S10g. A member can keep an agent's other peers out
Status: partly fixed

**How it showed.** Two addresses with the secret held 1,792 of a real agent's 2,048 descriptors. Its rack loaded the right bytes, but in 5.2 s instead of 0.2, and read two copies.
**Found by.** The review of [S10f](S10f-allowances-add-up.md).
**Cause.** Allowances go by address, and below 60,000 descriptors those of one address add up to more than peers may have. By arithmetic, seven addresses did it at 65,536.
**Fix.** Once three quarters of an agent's descriptors are in use, all callers together keep only as many as one address may have connections (`peers/callers.rs`). Whoever holds most loses its newest connection, again and again.
A stream with a thread counts for 4, and a question for 64. An address that holds 32 or fewer loses none, nor does one that is the only caller. No allowance has shrunk.
**Test.** The four in `crates/cli/tests/cluster/greedy_peer/crowding.rs`, with 3 to 20 addresses. Each reads two copies without the fix, and one with it. With the fix, nine addresses also failed against 16,384 descriptors. 65,536 was not run.
S10f's test now spreads its 1,024 calls over 32 addresses, since four can no longer hold on to them. It still fails without the reserve.
**Cost.** In such a shortage an honest address that holds over 32 can lose connections, and the agent warns of it. An agent that is asked by several at once may then give one no answer.
400 honest agents with 1,024 descriptors each, and 80 with 256 and three versions, closed no connection, and read one copy of each version. Each had its own address. A fleet at one address was tested only in `callers.rs`.
**Still open.** With connections alone, a member needs an address for every 37 descriptors of its victim, or about 1,800 at 65,536. 70 addresses with 32 connections each still kept peers out of 2,048.
Without that floor, a large honest fleet on few descriptors would close its own connections, where now its latest callers only wait.
Calls that a hostile planner has a loading agent make are not displaced, nor are unfinished handshakes. By arithmetic, with those one address is enough below 60,000 descriptors, and about 500 at 65,536.
`crates/relay/src/peers/allowance.rs::all_of_one_peers_allowances_fit_in_few_descriptors` is expected to fail.
