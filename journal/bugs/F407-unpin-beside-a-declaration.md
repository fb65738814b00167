# F407. An `unpin` beside a declaration on other nodes never ends its pin
Status: fixed

**Found by** a separate test by a model, with no fault. The fix that makes `gc` keep a fleet's pins bred it.

**How it showed.** After a confirmed `unpin --domains`, no node had the pin, and `gc` still kept the version as in use.

**Cause.** An unpin notes the declarations that will refuse it, and one that notes any ends no pin. It noted those of other nodes too.

**Fix.** It notes only those that include one of its nodes, present or absent. While the registry is in doubt it notes all.
Comparing the targets alone was weighed, but they may name domains on one side and nodes or labels on the other.

**Test.** `an_unpin_ends_its_pin_though_the_version_is_declared_on_other_nodes`.

**Cost.** An `unpin` of a declared version lists the fleet once more.
