# A21c. Without the hub, `gc` freed no fine-tune that had its base's tokenizer
Status: fixed

**Found by** a separate test of the cache and the store, by a model.

**How it showed.** A base was published from a hub, and three checkpoints had its `tokenizer.json`. Where the hub could not be reached, `gc --keep 1 --delete-files` failed at every run, and kept the old weights too.

**Cause.** The fix of [A21b](A21b-copy-that-a-hub-has-lost.md) doubted every file that an unheard source might have lost, even if another kept version had those bytes.

**Fix.** A source need not be heard about a file of which a kept version has been seen to have a whole copy. Sparing the file instead would have left it behind for good.

**Test.** `test_a_hub_is_not_needed_for_a_file_that_a_kept_version_has_too`.

**Cost.** A21b's remains where no kept version has the file with the source's chunk size.
