# S10g. A member can keep an agent's other peers out
Status: open

**How it showed.** In the review of [S10f](S10f-allowances-add-up.md), two addresses with the secret held 1,792 of a real agent's 2,048 descriptors. Its rack loaded the right bytes, but in 5.2 s instead of 0.2, and read two copies.
**Cause.** Allowances go by address, and below 60,000 descriptors those of one address add up to more than peers may have. By arithmetic, seven addresses do it at 65,536.
**Fix.** None was tried. S10f's reserve keeps the agent serving its readers. Smaller allowances would help only against one address, since the secret does not tell members apart.
**Test.** `crates/relay/src/peers/allowance.rs::all_of_one_peers_allowances_fit_in_few_descriptors`, which is expected to fail.
**Cost.** None.
