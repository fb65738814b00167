# F11a. A version that lacks a file replaces a good rollout, if storage is slow
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** The last of 1,200 files had gone, and each request took 150 ms. `prefetch` replaced the good rollout, and failed only later.

**Cause.** The look for its files had 10 s, and a timeout counted as a pass. So did a 403 or a 503.

**Fix.** Each file must be confirmed, or the replacement is refused. So that a sound version still passes, 32 are looked for at once, and not 8, for up to 90 s. That case is refused after 15 s, and after 26 s at 300 ms.

**Test.** `test_a_far_store_is_given_the_time_to_say_whether_it_has_every_file` and `test_a_version_whose_file_is_in_doubt_replaces_no_rollout`.

**Cost.** Where the files cannot all be confirmed in 90 s, the old rollout must be cancelled first, as the refusal says.
