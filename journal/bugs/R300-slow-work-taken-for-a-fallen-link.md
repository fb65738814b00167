# R300. Small files, a slow disk or a cap on sending were taken for a fallen link
Status: fixed

**Found by** a separate test of chains, by a model.

**How it showed.** With no fault, a rack read 36 to 100% of a version again, with "the link has fallen" as its proof. Its agents had each loaded another model at full speed.
The version had 40,000 small files, or was staged on a disk twenty times slower than the link, or the agents had `--max-send-rate`.

**Cause.** A loader that got under a nineteenth of its peak rate for a second, with prompt pings and a full window, took that for proof.

**Fix.** It asks the same peer for ballast meanwhile, and ballast that outruns the chunks clears the link: see [the decision](../evidence-about-a-link.md).

**Test.** `rereads.rs::chunks_that_are_slow_for_another_reason_than_the_link_are_not_read_again` in the simulator, and
`pasts.rs::a_cap_on_sending_is_not_taken_for_a_fallen_link_by_agents_that_have_loaded_fast` on real agents.

**Cost.** The protocol gains `WantBallast`.
