# L15. In a bucket, a confirmed tag went back
Status: fixed

**How it showed.** A gateway held one `PUT` for over 30 s. `tag` gave it up, tried again and succeeded, and so did a later `tag`. Then the first request landed.
**Found by** a separate review of the clients, on real processes.
**Cause.** The write had no condition.
**Fix.** It replaces only the tag that it saw. S3 knows an object by its bytes, so a rollback would match again: each tag is therefore one space longer than the last. Readers of every build trim that.
A bucket that ignores conditions cannot be fenced by anyone, which stores.md says. Nor is a first `tag` fenced if its login may not list.
**Cost.** One `HEAD` for each `tag`, which so fails on a bucket that lacks that method.
**Review,** by a separate review. Against moto, the late request was fenced, 24 rival commands succeeded, the padding wrapped at 4096 bytes, and the earlier build read every tag. Behind a proxy that gives no ETag, a weak one, or 412 for a right one, a tag can no longer be moved, which the earlier build could. One `400 RequestTimeout` makes the next write unconditional, and the tag then went back again.
Both are mended: a condition is dropped only if it is refused though nobody has moved the tag, or there is no ETag, or the 400 is final (`test_a_tag_drops_its_condition_only_in_a_bucket_that_cannot_judge_it`).
**Review,** by a separate review. After the second fix, the separate review's script passes: tags move with no ETag, a weak one or a wrong 412, and a passing 400 keeps the fence. Nothing new was tried.

**Closed** by [numbered moves](../numbered-tags.md), which replace the conditions and their tests. Those had left the fault in any bucket that ignores them.
**Test.** `python/tests/sources/test_tags.py::test_a_tag_stays_though_any_earlier_request_lands_late`, and the two after it.
