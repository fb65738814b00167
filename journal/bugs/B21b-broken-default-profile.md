# B21b. A broken default AWS profile went on as the machine
Status: fixed

**Found by** a separate test of the cache and the store, by a model.

**How it showed.** The keys of `[default]` were blank or pasted with `export`, or a named profile's were pasted with PowerShell's `$Env:`. An agent also started though its `source_profile` was missing, or named a missing token file.

**Cause.** The fix of [B21a](B21a-keys-that-the-sdk-passes-over.md) looked only at the profile that was named, and only for a key after a space.

**Fix.** The default profile's keys get the same check, and `source_profile` is followed.

**Test.** `python/tests/sources/test_logins.py`.

**Cost.** To use the machine's role, blank keys must be removed from `[default]`.
