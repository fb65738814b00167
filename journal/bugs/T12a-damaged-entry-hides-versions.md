# T12a. One empty tag file makes `versions` list nothing
Status: fixed

**How it showed.** `versions` failed at the first tag or record that it could not parse.

**Cause.** Any error ended the listing.

**Fix.** It warns that the listing is not whole, names the entry, and lists the rest. Errors of storage itself still fail it.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_damaged_tag_or_record_is_named_and_hides_no_other_version`, which fails
without the fix.

**Cost.** In 0.2.0 it exited with 0 after such a warning. It now exits with 1.

**Review.** Only read, and its test run. Nothing was found.
A second review cut a record short: `versions` warned that it was not whole, and listed the rest.
