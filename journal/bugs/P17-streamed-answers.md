# P17. An HTTP store that sends no `Content-Length` never loads
Status: fixed

**How it showed.** Each right answer was taken for an outage. So were an odd `Last-Modified`, a range of unknown total, and
answers such as 400 and 451.

**Found by** the first reviews, of fe1f93d.

**Cause.** `object_store` fails on any header that it lacks or cannot parse, and we took every unknown error for a passing one.

**Fix.** It is shown only the length and the range of a web server's answer, in the form that it wants. A wrong range, a redirect
to nowhere, and any 4xx that does not ask for another try now fail the load, with the cause.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_web_server_needs_only_the_right_bytes` and
`test_an_answer_that_will_never_do_fails_the_load`, which fail without the fix.

**Cost.** A proxy that answers 400 for a while now counts as one that answers 403 does.

**Review.** Timeouts, 429 and 5xx are still tried again, and a refusal fails a load only if no other node can help. AWS's throttling was taken for a refusal, and a hub's refusal for an outage (P17a).
