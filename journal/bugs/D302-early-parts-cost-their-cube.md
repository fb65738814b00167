# D302. 200 early readers with a part each did not start in a minute
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it showed.** Each wanted one file of 3 kB. The agent took 0.5, 1.6, 6 and 28 to 42 CPU-seconds for 25, 50, 100 and 200 of them.

**Cause.** Each reader had all the copy's files checked, one reader at a time, and each check looked for the file in every part's folder. Each then had the flags and the leases of every other part looked at.

**Fix.** A part's reader has only that part's files checked, unless the copy has just become whole. A file is looked for only in the parts that list it, and flags are set only where they are known to be missing. The sentinel still looks at every part each second.

**Test.** `parts::the_load_of_a_part_opens_no_file_of_another`.

**Cost.** A change to an idle file is no longer found by the reader of another part, but by its own next reader or the sentinel.
