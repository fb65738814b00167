# C7. A second part, or any version after a pause of the gate, stayed mutable
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** One reader's write reached another.

**Cause.** A flag on some files counted as one on all. After a failure the agent rested twenty times as long as that had taken.

**Fix.** The state counts the flagged files. One verdict on whether the service answers replaces the rest, and an unanswered flag counts as perhaps set.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_second_part_is_immutable_before_its_reader_starts`, and D12's.

**Cost.** A failed flag is tried each second.
