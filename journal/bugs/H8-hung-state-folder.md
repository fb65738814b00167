# H8. A disk that hangs at start hangs the agent, through its state folder
Status: fixed

**How it showed.** The agent logged that the tier was off, never served, and ignored SIGTERM.

**Found by** the first reviews, of fe1f93d.

**Cause.** The state folder was made and read on the agent's thread, with no time limit.

**Fix.** Both get 5 s, on a thread that can be left behind, and the agent goes on with no state. Peers are saved outside the blocking pool.
The disk tier is now opened and read through the watchdog too, where a rehearsal used to be followed by the real thing unwatched.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::an_agent_serves_though_its_state_is_on_a_disk_that_hangs`, which fails without the fix.

**Cost.** A start beside a hung disk takes 10 s.

**Review.** The first reproduction passes. With `--state-dir` on a frozen disk too, four agents in turn each served within 15 s.
