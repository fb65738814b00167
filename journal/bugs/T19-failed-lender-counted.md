# T19. A failed lender was counted as a second read
Status: fixed

**How it showed.** One idle node with a bad credential raised `storage_rereads_total`, although storage sent each chunk once.
**Found by** the first reviews, of fe1f93d.
**Cause.** A lender says that it has read a chunk before it tries, as promise 5 needs, and never took that back.
**Fix.** It reports a read that storage refused (`Report::unread`), and the next read of that chunk is not counted. The chunk
still counts as read when grants are decided, which is the safe side.
**Test.** `crates/cli/tests/cluster/storage_views.rs::a_read_that_a_lender_was_refused_is_not_reported_as_a_second_read`, which
fails without the fix.
**Cost.** One more field in a report.

**Review.** The first reproduction says "fixed". A second review tried a denied planner, three denied lenders, an empty mount, a refused connection, two loaders, a denied loader
and a new planner. Storage sent no chunk twice and nothing warned. A true second read still did.
