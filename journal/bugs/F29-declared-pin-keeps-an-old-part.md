# F29. A part that was no longer declared stayed pinned
Status: fixed

**Found by** a separate test, by a model.

**How it showed.** A file declared one part of a model with `pin = true`, and the next file another part and a second model. Those fitted, but `apply` waited for room "held by" the first model until its timeout.
One reader of the whole version had the same effect, and `unpin` and `evict` both refuse a declared pin.

**Cause.** A pin names a version, and keeps all that the node has of it.

**Fix.** A pin that only a declaration has asked for keeps just the declared parts (`Ledger::keeps`). Until those are known, as after a restart, it keeps everything. So does an operator's pin.
Releasing the pin when the part changes was weighed. The old files would still be there when it is set again.

**Test.** `crates/cli/tests/cluster/registry/declared.rs::a_declared_pin_keeps_only_its_part_and_an_operators_keeps_all`, which fails without the fix.

**Cost.** None.
