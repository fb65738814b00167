# A10. A tagged version's files went, since `gc` knew them by another path
Status: fixed

**Found by** a separate test of the store's tools, by a model, and a separate comparison with other services' behaviour, by a model.

**How it showed.** By a link made during the hashing, a link that `gc`'s container could not follow, a store inside another, or another letter case.

**Cause.** Files were told apart by their paths' text, once.

**Fix.** A file whose bytes a staying version may have goes only once that one's is seen to be another file. A link that cannot be followed, or another store above or below, keeps the version retired. [A10b](A10b-unseen-outer-store.md) remains.

**Test.** `the_bytes_of_a_kept_version_go_only_once_its_own_copy_is_seen`, `files_stay_if_their_folder_is_moved_and_linked_after_the_hashing`, `files_stay_that_lie_in_an_inner_or_an_outer_store_too` and `a_hard_link_holds_nothing_up`.

**Cost.** Each survey looks at every such twin. Nested stores cannot use `--delete-files` where they overlap.
