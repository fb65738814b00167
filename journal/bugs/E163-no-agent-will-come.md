# E163. `run` waited without end for an agent that nobody would start
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. With no daemon it did so for the exact version that it had just printed, which its refusal of `--only` asked for, and for a model page's address.

**Cause.** Only an `hf://` name got an own agent.

**Fix.** So does a version that the user's own store has. A web address is refused. Any other name still waits, as it must on a node that is booting, but `run` says at once that no agent may come.

**Test.** `python/tests/sources/test_hub_conventions.py`: `test_the_version_that_a_run_has_printed_loads_with_no_daemon` and `test_a_pages_address_is_refused_and_a_hopeless_wait_is_announced`.

**Cost.** None.
