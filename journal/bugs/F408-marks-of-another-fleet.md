# F408. A node that changes its fleet compares one fleet's numbers with another's
Status: fixed

**Found by** a separate test by a model, with no fault. 0.4.0 has it too, but for a former member.

**How it showed.** A version was pinned on an agent with no registry. When that joined a fleet, an older `unpin` and `evict` took the pin and the copy.
A node that moved from staging to production never obeyed a standing pin there, since staging had unpinned that version at a later date.

**Cause.** The marks of what a node has obeyed are numbers of one record, and went with it to the next.

**Fix.** A node that joins another fleet begins new marks. Its copies and pins did not see that fleet's orders, so keeping wins, and `status` shows it.
It keeps the marks of the last fleet. If it goes back there, only what it has loaded or pinned meanwhile wins, and it obeys the rest.

That bred a bug, which a separate test found: a lone agent drew a new id at each start, so its second start pushed out the real fleet's marks. Running alone now counts as one fleet.
A pin from a release that ran alone has no marks at all, and is kept in the same way.
Another test found that a member of 0.4.0 lost its marks if it was upgraded alone. They are now kept for the next fleet that it joins.

A test that failed once showed a third. After a registry is emptied, a blank agent may begin a record whose id is lower, in the same second or by a slow clock. Every node then seemed to have changed its fleet, and kept what it should have evicted.
An id that changes while the agent still has its record is now only a new name.

**Tests.** `a_fleet_whose_record_takes_another_id_is_still_the_one_whose_eviction_a_node_has_missed`, `a_member_of_0_4_0_that_is_upgraded_alone_keeps_its_marks_for_its_fleet`, `a_node_that_has_started_twice_with_no_registry_obeys_the_eviction_that_it_missed`, `a_node_that_joins_another_fleet_keeps_its_own_and_takes_that_ones_pins_whichever_numbers_are_higher`, and `a_node_that_has_run_alone_keeps_what_it_did_there_and_obeys_the_rest_of_what_it_missed`.

**Cost.** A node that comes from elsewhere keeps a copy that its new fleet has evicted, until the command is repeated.
