# M1a. `history` counts the bytes of overlapping parts twice
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** Two parts waited for one file on a lone agent. `history` gave 62.9 MB from storage, which had sent 41.9. After a crash it gave 21 MB from peers.

**Cause.** A load that ends adds what it fetched and the relay has not yet counted. It took for such bytes those that another part had counted.

**Fix.** A load knows what the others have counted meanwhile, and only the last to end adds the rest.

**Test.** `test_overlapping_parts_count_each_byte_once_and_invent_no_peer` in `python/tests/test_history.py`.

That alone lost bytes of parts that do not overlap: one counted another's, and had no room left for its own. So a part that ends now takes its bytes from those that saw them first.
