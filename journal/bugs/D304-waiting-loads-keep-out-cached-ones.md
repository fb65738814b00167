# D304. Loads that waited kept out cached sets, and cached parts with long requests
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it showed.** Beside nine servers with 31 `--with` each, whose model storage withheld, `--no-wait` of two cached versions waited until its timeout. Beside 64 waiting ranks with 5,000 ranges each, a 65th for a cached version was hung up on.

**Cause.** A user has an allowance of versions, which bounds descriptors, and one of long requests, which bounds memory. A load kept its share of each for as long as it waited.

**Fix.** There are two lanes, each with both allowances. A request is read in the first, and stays there only if all that it asks for is in memory. In the second it is charged by its real length. To drop the allowances while a load waits would have left both resources unbounded.

**Test.** `test_a_cached_set_passes_those_that_wait_for_storage` and `test_a_long_request_for_what_is_cached_passes_those_that_wait`.

**Cost.** A user may take twice as much of each. Cold loads still queue behind that user's 256 waiting companions, or 64 MiB of waiting requests.
