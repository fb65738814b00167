# D9. One user froze the agent, or kept out long requests
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** Patterns of 1 MB took every thread, and 64 idle connections every place for a long request.

**Cause.** A pattern's length was not counted, and all users shared those places.

**Fix.** Names have at most 4,096 bytes, and long patterns count as several. Each user has 64 places, and ordinary users 80 between them.

**Test.** `a_name_that_no_file_could_have_is_neither_matched_nor_repeated` and `one_users_long_requests_keep_out_nobody_elses`.

**Cost.** A longer pattern is refused.
