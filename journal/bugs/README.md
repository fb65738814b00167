# Bugs

One file for each bug found in or since commit fe1f93d: how it showed, its cause, its fix, its test, what the fix cost, and what a second person tried against it.
An id with a letter, such as W1a, is a relative that was found later. Those whose second line is not `Status: fixed` are the README's
[known issues](../../README.md#known-issues), and `scripts/test` checks that each has a test that is expected to fail.

| group | what went wrong |
| --- | --- |
| W | Wrong bytes, mixed versions and lost leases |
| L | Confirmed, and then lost |
| T | Success that was not true |
| S | Security |
| P | Loads that hang, fail or wait for another node |
| R | A domain reads a chunk twice |
| H | Crashes and hangs on one node |
