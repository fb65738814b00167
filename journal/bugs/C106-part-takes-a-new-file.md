# C106. A part's directory takes new files
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** What one container's root saved in a part's directory appeared under another server, which exited with 0.

**Cause.** Only a whole version's folders got the immutable flag.

**Fix.** A part's folders have it for as long as that part is leased.

**Test.** `a_parts_folders_are_immutable_for_just_as_long_as_it_is_leased`.

**Cost.** A few system calls for each folder, at each start and once a second.
