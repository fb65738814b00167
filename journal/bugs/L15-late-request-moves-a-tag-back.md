# L15. In a bucket, a confirmed tag went back
Status: fixed

**How it showed.** A gateway held one `PUT` for over 30 s. `tag` gave it up, tried again and succeeded, and so did a later `tag`. Then the first request landed.
**Found by** a tester of the clients, on real processes.
**Cause.** The write had no condition.
**Fix.** It replaces only the tag that it saw. S3 knows an object by its bytes, so a rollback would match again: each tag is therefore one space longer than the last. Readers of every build trim that.
A bucket that ignores conditions cannot be fenced by anyone, which stores.md says. Nor is a first `tag` fenced if its login may not list.
**Test.** `python/tests/sources/test_racing_publishers.py::test_a_tag_stays_though_an_earlier_request_lands_late`.
**Cost.** One `HEAD` for each `tag`.
