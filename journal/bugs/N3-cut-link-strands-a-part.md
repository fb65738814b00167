# N3. With parts, one cut link stalls a load for minutes
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** A load of 4 s took 284.

**Cause.** A rack that cannot reach the fleet's planner follows it through a proxy, if two other racks can carry chunks round the cut. That was judged for the whole version,
but a rack relays only the slices that it loads. So a slice counted as held, although nobody could bring it.

**Fix.** `Roster::refuse_stranded` also judges each slice. The cut rack then plans for itself, as it does in a small fleet. The first reproduction takes 9.3 s.
An upstream for another slice still gives the backstop hope. We left that, since a calm fleet may wait so for slow storage.

**Cost.** The cut rack may read from storage what it could have had from a third rack.

**Test.** `one_cut_link_strands_no_part`. All 16 rounds of six orders failed before, and none does now.
