# K3. A long absence misses commands
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** A node that was down for 260 evictions never obeyed an earlier `unpin` and `evict`.

**Cause.** The record dropped them without a trace.

**Fix.** It keeps a floor for each group of versions. A node that is behind one drops the fleet pins that the record lacks, and idle copies: see [replaying](../which-is-later.md#replaying-and-no-clocks).

**Test.** `a_node_that_has_missed_more_than_the_record_remembers_still_obeys_and_keeps_the_rest`.

**Cost.** Such a node may drop copies that no command meant. A pin that was given on the node stays.
