# N8j. A supplier of an earlier build held loads up for 30 s
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** One file had changed. Its reader failed after 36 s instead of 6, and a sound part on the same node took 38 s instead of 8.

**Cause.** An agent of protocol 9 hangs up on every inquiry. [N8c](N8c-lender-restarts.md)'s fix took that for a restart, and kept calling.

**Fix.** Its handshake counts as a no (`lending::can_read`). The loads now take 6.2 and 8.3 s.

**Test.** Those loads were run against the release's binary. No test in the repository repeats them.
