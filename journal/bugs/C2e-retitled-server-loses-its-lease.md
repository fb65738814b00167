# C2e. A server that sets its title loses its lease when its Python launcher is killed
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** The launcher got SIGTERM 3 s after it had started the server, whose model was then evicted.

**Cause.** A new title overwrites the token in `/proc`. Python's keeper noted children only when the launcher's exit handlers ran.

**Fix.** It follows the reader's descendants once a second, as `run`'s keeper does. A launcher that is killed within that second is part of [C2a](C2a-daemon-that-sheds-every-sign.md).

**Test.** `test_a_server_with_no_token_keeps_the_lease_of_a_killed_launcher`.

**Cost.** Each second, a keeper reads a file for each thread of the reader and its descendants, and lists the descendants' descriptors.
