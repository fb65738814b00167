# M3a. `ls --fleet` counts a node that has moved to another fleet
Status: fixed

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** The former fleet listed the node, and the other fleet's models.

**Cause.** `Question::Status` carries no fleet's id.

**Fix.** The id follows the question, where 55530738 ignores it. An agent that does not have the same id gives no answer, for itself or as a delegate.
At first only one that was in touch with another registry kept silent, and the test waited for that. So a node that had yet to reach its next fleet was still listed.

**Test.** `test_a_fleet_does_not_list_what_a_node_loads_in_its_next_fleet` in `python/tests/test_reports.py`, and
`nor_does_one_that_has_moved_to_a_folder_to_no_registry_or_to_an_etcd_that_it_cannot_reach`.

**Cost.** An agent that has lost both its state folder and etcd is listed as not answering. It already refused commands.
