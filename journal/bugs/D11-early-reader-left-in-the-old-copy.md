# D11. An early reader is left in an old copy
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** Its load into RAM failed while `run` was paused, and another ended in the accelerator. `run` said that the weights had followed, and the command hung in `open`.

**Cause.** The wait was content with any whole copy, unless the reader was in the accelerator.

**Fix.** It follows the copy in which the part is leased and unfinished, in either tier, and so fills it.
That alone did not cure the case on a real agent. So an early load that fails is also tried again for as long as it has readers, which did.

**Test.** In `crates/cache/src/tests/needs.rs`: `an_early_reader_is_followed_to_its_own_copy_though_another_is_whole`. The second try was checked only on a real agent.

**Cost.** None.
