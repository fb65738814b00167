# S10g. A member can keep an agent's other peers out
Status: open

**How it showed.** In the review of [S10f](S10f-allowances-add-up.md), two addresses with the secret held 1,792 of a real agent's 2,048 descriptors. Its rack loaded the right bytes, but in 5.2 s instead of 0.2, and read two copies.
**Cause.** Allowances go by address, and below 60,000 descriptors those of one address add up to more than peers may have. By arithmetic, seven addresses do it at 65,536.
**Tried, and undone** (0ec835e4). Once three quarters of the descriptors were in use, whoever held most lost its newest connection. Three to twenty addresses then no longer kept a peer out, though 32 with 32 connections each did.
But a separate review found that it harmed honest fleets. In a rack of 66, an idle senior with 1,024 descriptors and 13 versions closed its own planning lines: chunks were read twice in 6 of 6 runs, which took 11 to 44 s instead of 5 to 8.
With 256 descriptors it dropped every `unpin`. That takes no attacker, so it is worse than this bug.
S10f's reserve keeps the agent serving its readers. Smaller allowances would help only against one address, since the secret does not tell members apart.
**Test.** `crates/relay/src/peers/allowance.rs::all_of_one_peers_allowances_fit_in_few_descriptors`, which is expected to fail.
**Cost.** None.

**Tried, and not kept:** halving each allowance of descriptors, and quartering that of questions, so that one address can take 1,664 of 2,048. Eight honest agents with 256 descriptors then each loaded 13 versions
in 9.1, 9.4 and 10.8 s, against 1.1, 4.3 and 6.3 s, in turn, on a busy machine. That again harms fleets with no attacker.

**What no fix can avoid.** A member with 66 addresses shows the same secret and makes the same calls as an honest rack of 66. One must be turned away, and the other served.
