# B105. A paused download sets a hub name back
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Another server took over at a newer commit. The first woke, and servers then had two versions.

**Cause.** `publish` looked at the name, and later wrote it with no condition. Without `--once` it did not even look.

**Fix.** The move depends on what the name stood for before the hub was asked. If that has changed, `--once` takes the other's version. Any other publisher asks the source again, and moves the name only if its own commit is still the newest.

**Test.** `python/tests/sources/test_url_moves.py::test_a_slow_publisher_does_not_set_a_name_back` and `test_a_paused_first_download_takes_the_version_that_another_has_named`.

**Cost.** One more lookup for each `publish` of a URL.
