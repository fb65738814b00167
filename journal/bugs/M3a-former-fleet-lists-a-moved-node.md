# M3a. `ls --fleet` counts a node that has moved to another fleet
Status: open

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** The former fleet listed the node, and the other fleet's models.

**Cause.** `Question::Status` carries no fleet's id.

**Fix.** None. Every question should carry it.

**Test.** `test_a_fleet_does_not_list_what_a_node_loads_in_its_next_fleet` in `python/tests/test_reports.py`, which is expected to fail.

**Cost.** None.
