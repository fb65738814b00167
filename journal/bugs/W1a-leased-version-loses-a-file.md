# W1a. A leased version lost a rotten file until another reader came
Status: fixed

**How it showed.** The scrub, a peer or a restarted agent found rot in a file of a running server. Since W1 such a file stops opening, and
nothing fetched it again, for days perhaps. A server that looked later could take it for a file that the model lacks.

**Cause.** Only a load mended a version.

**Fix.** The agent begins that load itself whenever a leased version loses chunks, and at its start. It makes one attempt for each loss, for as
long as the lease lasts. It leaves to the next reader a version in which root has given away, or put in, a file or folder that is not the
agent's, since replacing those could cost the reader sound files. The file is still missing while it is fetched, as W16 and W17 now say.

**Test.** `crates/cli/tests/cluster/local/rot.rs::a_leased_version_gets_a_rotten_file_back_though_no_other_reader_comes`, which fails without
the fix. `a_node_that_a_peer_catches_mends_its_copy_before_its_next_reader` now waits for the log to name the rot, and not for `ls` to say
"not ready", which no longer lasts.

**Cost.** The rotten chunks are fetched sooner.

**Review.** Spoilt a spread version, with the agent up and down; one whose lease a queued load waited for; and an early one, five
times. All were mended. One with a whole twin in the accelerator was not: W1b. The changed test had dropped the check that `ls` says
"not ready" after rot, so `an_idle_agent_finds_rot_in_memory_and_on_disk` now has it. Pausing the agent in
`an_unprivileged_agent_undoes_...` keeps every assertion, but the scrub no longer meets an accident half done.
