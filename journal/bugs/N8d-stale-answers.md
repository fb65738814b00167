# N8d. A denied load waited or failed on answers that no longer held
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** After one 503 at its only helper, a part had no chunk for 130 s. A borrower that had waited out 15 to 40 s of outage exited with 77 as soon as storage was back.

**Cause.** [The canvass](../canvass.md) asked each agent once until a chunk came, however long that took.

**Fix.** One that was quick to say no is asked again after 10 s, and then ever less often. The silent are not, since each costs 30 s. And the canvass begins again, once, when the node's own storage comes back (`member/canvass.rs`).
The two loads now take 30 and 21 s. Six denied parts beside a busy store had also failed in 2 of about 10 runs. That was not traced, and was not run again.

**Test.** `a_no_is_asked_again_until_the_load_is_to_fail` there, and `python/tests/sources/test_canvass.py::test_a_denied_load_does_not_fail_on_answers_from_an_outage_that_has_ended`.
