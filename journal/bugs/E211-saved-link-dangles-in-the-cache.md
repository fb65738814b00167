# E211. A saved link dangles in the user's cache
Status: fixed

**How it showed.** Found by a separate test of this release's fixes. A command gave a weights file a second name by a symbolic link. The same script failed from then on, also without `run`, and the hub's client called the repository corrupt.

**Cause.** The user's cache got the link like any saved file, and what it led to was deleted when the command ended.

**Fix.** The cache gets no symbolic link. It stays where it was saved, and `run` warns.

**Test.** `python/tests/sources/test_by_name.py`, `test_a_saved_link_does_not_dangle_in_the_users_cache`.

**Cost.** A later command does not see a saved link, even one to a lasting file.
