# P20. One cut answer with no length failed a load
Status: fixed

**How it showed.** A web server ended its answers by closing the connection. If one with a manifest, record or tag was cut short, `run` exited with 65, or `resolve` with 2. A source's chunk did the same.
**Found by** a separate review of the clients, on real processes.
**Cause.** Any end passed for the whole, and damage is permanent.
**Fix.** Before a web server's file is called damaged, it is asked for the next byte. A source's answer is held to its `Content-Range`.
**Test.** `test_an_answer_with_no_length_that_is_cut_short_*`, in `python/tests/sources/test_odd_stores.py` and `test_hub.py`.
**Cost.** One more request for a damaged file. A server that answers that with 500 is taken to be down.
**Review,** by a separate review. Cut manifests, records, tags and chunks were retried. Files that really were empty, halved or too long were still called damaged within 2 s, behind nginx and behind Python's own web server.
