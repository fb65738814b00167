# M11. `doctor` passed a login that may only read etcd
Status: fixed

**Found by** a separate test of the operator's tools, by a model, as a lead.

**How it showed.** A running agent's role lost its right to write, and `doctor` still said `ok`.

**Cause.** It only read. To renew a lease takes no right, so the agent stayed listed.

**Fix.** It also deletes a key that is never there, which changes nothing.

**Test.** `test_doctor_fails_a_login_that_may_only_read`.

**Cost.** One more request for each `doctor`.
