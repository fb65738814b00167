# P17a. A throttled login fails loads, and a hub's lasting refusal never does
Status: fixed

**How it showed.** AWS answers 400 when it throttles logins or decryption, as it may when a fleet restarts. After P17's fix that failed the
load. A hub's or a registry's 400 or 451, on the other hand, was still tried again for ever.

**Cause.** Only two of AWS's passing errors were known, and sources had a rule of their own.

**Fix.** One rule says which answers are final, for stores and sources alike, and it knows more of the errors that pass.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_passing_trouble_that_aws_reports_with_400_fails_no_load` and
`test_hub.py::test_a_file_that_the_hub_will_never_give_fails_the_load`, which fail without the fix. The errors are imitated.

**Cost.** A passing trouble that is reported as some other 4xx still fails a load that no other node can help.

**Review.** A source's answer was judged without its body, so the same troubles failed loads there: [P17b](P17b-passing-trouble-behind-a-source.md).
