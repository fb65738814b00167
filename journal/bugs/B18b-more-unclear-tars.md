# B18b. Four kinds of tar are published as other files than `tar` unpacks
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** 160 random archives were compared with GNU tar. A folder of the oldest format became a file. A link with a size hid the next entry. A name was lost in a Solaris header, or before a global one.

**Cause.** The reader knew none of these. The last came with the fix of B18a.

**Fix.** The first is a folder, and the others are refused.

**Test.** `test_a_layer_that_would_be_unpacked_otherwise_is_refused` and `test_a_folder_of_the_oldest_format_is_no_file`.
