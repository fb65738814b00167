# A11. A failed or torn listing, or a damaged tag, was taken for "not needed"
Status: fixed

**Found by** a separate test of the store's tools, by a model, and a separate comparison with other services' behaviour, by a model.

**How it showed.** A mount's ENOENT, one flipped bit, or a tag that was being set on btrfs got a tagged version retired or freed.

**Cause.** Whatever was not found was left out.

**Fix.** A folder is absent only if its parent agrees, and a bucket's listing must be one. A file that is listed but not found, or a tag that names no record, is damage. Tags are found by their moves too, and records by their notes.

**Test.** `nothing_changes_if_a_tag_names_no_record_or_something_listed_is_not_found` and `a_tag_counts_though_a_listing_is_an_error_with_200_or_a_read_finds_nothing_once`. The torn listing was shown only on btrfs, outside the suite: 0 of 500 runs, where it had been about 40.

**Cost.** A tag of a withdrawn version now fails `versions` and `gc` until it is removed.
