# N8c. A denied load failed when its lender restarted or paused
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** It exited with 77 about 2 s after its lender had stopped, or 7 s after that had paused.

**Cause.** [The canvass](../canvass.md) took a refused call, or 5 s of silence, for a no. An agent that was shutting down said no itself, and one that had left the registry might not be asked.

**Fix.** The last 32 agents to have given the load a chunk are asked too, and are called until they answer, for up to 30 s. One that is shutting down hangs up on such a borrower.

**Test.** `python/tests/sources/test_canvass.py::test_a_denied_load_waits_for_its_lender_to_come_back`. The simulator does not call again.

**Cost.** A hopeless load takes up to 30 s longer to fail if one of its suppliers has gone for good.
