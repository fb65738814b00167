# B13g. A part with no bytes loads under a wrong name, and the node keeps that name
Status: fixed

**Found by** a separate test of the last fixes, by a model. No fix bred it: 55530738 fails its test too.

**How it shows.** On a lone, cold node with a sound store, `run qwen@D` exits with 66, but `run qwen@D --only=empty` starts, and `ls` then lists `qwen@D`.
Once `run llama@D` has loaded the version, `run qwen@D` starts on all of it.

**Cause.** As in [B13f](B13f-wrong-name-just-before-the-true-one.md), a cold load's name is tested only by its reads. This part needs none, and the cache then trusts the name.

**Fix.** Such a load reads the version's record, and is refused if the store clearly lacks it and no peer confirms it. A store that is down or denies it proves nothing, as in [B13b](B13b-wrong-name-with-no-store.md).

**Test.** `test_a_part_with_no_bytes_gives_a_wrong_name_no_credit`. No separate test has tried this fix.
