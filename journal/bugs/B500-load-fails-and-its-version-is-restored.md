# B500. A load fails with 66, and `gc` then restores its version
Status: not a bug

**Found by** [an outside check](../testing-the-third-fixes.md#the-outside-check-of-the-promises), once, as a retired version that did not load. A model traced it.

**How it showed.** That check calls any 66 a breach if a `gc` that ran meanwhile restored a version. Its record was not at hand, so what follows is the one way that was found to get that verdict. A real `gc` was paused just after a mark:

| paused after | `versions` lists it | `run` | `gc` then | trials |
| --- | --- | --- | --- | --- |
| the first mark | yes | 0 | restores it | 5 of 5 |
| the final mark | no | 66 | frees it | 5 of 5 |
| the final mark, and it goes on while twelve more loads are being refused | no | 66 | restores it | 10 of 10 |

**Cause.** The version was freed, and no longer retired: it had had no use for a whole grace. An agent notes a use before it reads the record, and retracts that when the load is refused. If `gc`'s last question comes in between, it finds a use.

**Why it stays.** The 66 was true when it was given, and `gc` errs towards keeping. If the use were noted only after the read, `gc` could delete under a load that had been admitted. See [A102](A102-closed-version.md).

**Test.** `a_use_just_before_the_final_mark_restores_the_version`, `a_load_that_is_refused_as_unpublished_is_no_use`.
