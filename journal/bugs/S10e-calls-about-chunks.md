# S10e. A hostile planner took all of an agent's descriptors, by naming ever new lenders or upstreams
Status: fixed

**How it showed.** A member became the planner of a running load, and named its own addresses as lenders, twenty at a time. Each declined its errand and kept the line.
An agent with 2,048 descriptors had none left within 25 s, and a cached load waited until the attack ended. Ever new upstreams did the same to an agent with 512.
**Cause.** Only control connections were counted. A load kept every idle connection to a lender, and a chunk stream outlived its upstream by 5 s.
**Fix.** All the other connections that loads open share one allowance. A load keeps at most 128 idle ones to lenders, and adds none once half of that allowance is used. The first attack now takes 162 descriptors.
**Test.** `crates/cli/tests/cluster/greedy_peer/planner.rs::ever_new_lenders_leave_descriptors_for_others` and `crates/relay`
`streams::no_call_about_chunks_is_made_once_all_have_used_up_their_allowance`, which fail without the fix.
**Cost.** While such an attack lasts, other loads may be unable to fetch from peers, and then read storage. Honest loads share the allowance too:
with 1,024 descriptors it is 256 streams, or 64 with threads of their own. 30 honest agents with 256 descriptors each loaded 4 versions at once in about 1 s or in 12 s,
before this fix and after it.
**Review.** Both tests fail without the fix. With 1,000 trickling upstreams, a real agent kept within these allowances, but a stream takes two descriptors and counts for one. Beside the other allowances that is too many for a small limit: [S10f](S10f-allowances-add-up.md).
