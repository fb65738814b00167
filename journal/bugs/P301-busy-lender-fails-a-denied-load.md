# P301. A lender that was only busy let a denied node's loads fail
Status: fixed

**Found by** a separate test of the agents, by a model. 0.4.0 has it too.

**How it showed.** Storage refused one node, and served its rack peer at 3 MB/s. The node asked for 20 versions of 8 MB, and a third of them exited with 77.

**Cause.** An errand waited 5 s for room in the lender's memory, and was then refused. The borrower cannot tell that from a refusal by the lender's storage.

**Fix.** An errand from a borrower with no other way keeps its place for as long as the lender's storage is giving bytes. Room that frozen borrowers hold still leads to a refusal.
Hanging up was considered, but an inquiry takes that for a no too.

**Test.** `a_borrower_with_no_other_way_waits_for_room_while_storage_gives_bytes`, in the relay.
