# D10a. Refusals flooded the log
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** Each refused name of 1 MB was logged whole.

**Cause.** The log's bound counts lines.

**Fix.** A name of over 4,096 bytes is refused without being repeated.

**Test.** `crates/model/src/selection.rs::a_name_that_no_file_could_have_is_neither_matched_nor_repeated`.

**Cost.** None.
