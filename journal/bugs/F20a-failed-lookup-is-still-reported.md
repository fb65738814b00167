# F20a. `storage_failing` stayed at 1 for 15 minutes after a failed lookup
Status: fixed

**Found by** a model, while fixing [F20](F20-mended-storage-is-still-reported.md).

**How it showed.** A `run` of a tag or a short digest timed out during an outage. Two minutes after the store was back, the idle node still reported it.

**Cause.** F20's fix asks again only for manifests, records and chunks.

**Fix.** It repeats the last failed lookup too. Any answer but a denial ends the trouble, even that there is no such tag.

**Test.** `an_idle_node_stops_reporting_a_failed_lookup_once_the_store_answers_and_not_before`.

**Cost.** Up to 30 more lookups for each outage.
