# B2b. A bucket refuses every proof
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** `prove`'s publishing step failed, so it could neither record a proof nor withdraw one. That step was run with no engine.

**Cause.** It uploads a temporary folder, which has mode 700, and the fix of B2a refuses what is private.

**Fix.** `prove` gives `--uploads-guarded`, since a proof holds no weights.

**Test.** `test_a_bucket_takes_a_proof`.
