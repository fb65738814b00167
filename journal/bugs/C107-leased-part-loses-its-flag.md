# C107. A leased part is writable while another loads
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** An idle file was evicted for another part. Five seconds into that part's load, a container's root opened a leased file for writing.

**Cause.** To change one file, the agent cleared the flag on all, and did not set it again during a load.

**Fix.** It lifts the flag only from the files that it is about to change, and from the folders that name them.

**Left.** An immutable file cannot gain a name. So its flag is still off for the moment that it takes to link it into another part.

**Test.** `a_leased_file_keeps_its_flag_while_others_are_evicted_and_loaded`.

**Cost.** None.
