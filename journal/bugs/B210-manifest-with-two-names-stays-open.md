# B210. Publishing again left a manifest open, if its version had two names
Status: fixed

**Found by** a separate reading of changed tests. It is the rest of [B108](B108-manifest-is-never-narrowed.md), and 0.4.0 has it too.

**Cause.** A version that had another name was never narrowed, since 0.4.0 may have opened it on the operator's word, and left no mark of that. A first try, which ignored this, locked agents out of production.

**Fix.** A record now says that it was published without `--manifests-guarded`. The manifest is narrowed if every other name's record says so. 0.4.0 drops that field whenever it writes one.

**Test.** `test_publishing_again_closes_a_version_that_has_two_names`. `test_what_the_operator_has_opened_stays_open` guards the other side.

**Cost.** If 0.4.0 published several names, each must be published again, and the last closes the manifest.
