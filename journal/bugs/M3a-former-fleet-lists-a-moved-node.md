# M3a. `ls --fleet` counts a node that has moved to another fleet
Status: fixed

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** The former fleet listed the node, and the other fleet's models.

**Cause.** `Question::Status` carries no fleet's id.

**Fix.** The id follows the question, where 55530738 ignores it. An agent that is in touch with another fleet's registry gives no answer, for itself or as a delegate.

**Test.** `test_a_fleet_does_not_list_what_a_node_loads_in_its_next_fleet` in `python/tests/test_reports.py`.

**Cost.** None.
