# A115. A failed `publish` kept another version's upload from being freed for an hour
Status: fixed

**Found by** the seeded test of `gc` under faults, after the fix of [A100](A100-upload-that-a-kept-version-needs.md), before its release.

**How it showed.** A `publish` was paused while its version was freed, and failed. An unrelated upload with the same `config` then stayed retired.

**Cause.** A freed version counts as kept for an hour after such an attempt. Its files were gone, so the other upload seemed to be the last copy of its `config`.

**Fix.** Only a published version can have a last copy. One that may yet be published keeps just the files at its own places.

**Test.** `whatever_befalls_a_request_what_was_confirmed_or_used_loads_and_the_rest_is_freed`, which keeps that seed.

**Cost.** None.
