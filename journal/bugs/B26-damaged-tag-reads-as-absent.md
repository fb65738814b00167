# B26: a tag whose files are all damaged reads as absent
Status: fixed

With junk in a tag's head and in its first `.taken` mark, `resolve` said that there was no such tag, `versions` exited with 0, and `gc` retired the tagged version.

**Cause.** A mark that is not white space was taken for a web server's page for what it lacks, in every kind of store. Until 0.4.0 the damaged head itself raised the error.

**Fix.** In a store that has listings, such a mark counts if it is listed. Over plain HTTP it counts if its answer differs from that for `@0.taken`, which nobody writes. A damaged head with no move is an error too.

The same held for a file that the server refuses with 403, and one such mark above a late head gave the version before. Pages are compared by their first four bytes, since they may go on with the path or the time.
A server that answers 403 for what it lacks now costs two more requests for each absent file, and there a refused file still looks absent: the answers are the same.

Tests: `test_a_tag_with_every_file_damaged_is_not_taken_for_absent`, `test_over_plain_http_a_damaged_tag_is_neither_absent_nor_stale`.
