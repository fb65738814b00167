# B26: a tag whose files are all damaged reads as absent
Status: fixed

With junk in a tag's head and in its first `.taken` mark, `resolve` said that there was no such tag, `versions` exited with 0, and `gc` retired the tagged version.

**Cause.** A mark that is not white space was taken for a web server's page for what it lacks, in every kind of store. Until 0.4.0 the damaged head itself raised the error.

**Fix.** In a store that has listings, such a mark counts if it is listed. Over plain HTTP the tag still reads as absent, but nothing is deleted by that view.

Test: `test_a_tag_with_every_file_damaged_is_not_taken_for_absent`.
