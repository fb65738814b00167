# N8h. A denied load failed if another reader came or left while its lender restarted
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** It exited with 77 after 6 s, in 3 runs of 3.

**Cause.** A change of the node's part began a new canvass, which forgot the suppliers that [N8c](N8c-lender-restarts.md) waits for.

**Fix.** They are kept if one has given a chunk in the last 30 s (`Canvass::handle_new_part`). With no such limit, readers that keep coming would keep a hopeless load from failing.

**Test.** `python/tests/sources/test_canvass.py::test_a_denied_load_waits_for_its_lender_to_come_back`.

**Cost.** N8c's wait, and so [N8k](N8k-sound-part-waits-for-a-lost-supplier.md), now apply to these loads too. Four hopeless parts whose supplier had stopped failed after 35 to 42 s, instead of 6 to 12.
