# A109. A wrong clock or `--at-least` let `gc` delete an upload that was needed
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A host whose clock was eight days fast freed what had just been retired. With `--at-least`, an upload went that a silent node had leased and pinned.

**Cause.** The grace went by the host's clock, and an excused node counted as using nothing.

**Fix.** `gc` reads the store's clock from the date of a write. No upload is freed unless every node has answered.

**Test.** `test_the_grace_goes_by_the_stores_clock`, `no_upload_is_freed_while_a_node_is_excused`.

**Cost.** One write for each run. A dry run writes nothing, and so goes by the host's clock.
