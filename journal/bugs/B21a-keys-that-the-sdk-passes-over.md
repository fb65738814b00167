# B21a. A named AWS profile with malformed keys went on as the machine
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** Its keys were indented, pasted with `export`, or under `[profile NAME]` in `credentials`. An agent also started though a profile's or a container's token file was not there.

**Cause.** The fix of [B21](B21-broken-profile-goes-on.md) saw only the keys that the SDK kept, and checked only two kinds of token file.

**Fix.** The text of the profile's sections is searched for a login's keys, and both files are checked.

**Test.** `python/tests/sources/test_logins.py`.

**Cost.** These token files too must exist when the agent starts.
