# A21b. `gc` deleted the last copy of a tagged version that its hub had lost
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** As [A21](A21-last-copy-of-a-tagged-version.md), where the tagged version was published from a hub whose history was then squashed.

**Cause.** A source's files cannot change, so they counted as sound without a request. But they can go.

**Fix.** Their last chunk is read too. If the source is down or denies that, the going version stays retired, and `gc` fails with the cause.

**Test.** `test_a_copy_on_a_hub_counts_only_if_it_is_still_there`.

**Cost.** To delete files whose bytes a kept version may have at a source, `gc` must be able to read that source.
