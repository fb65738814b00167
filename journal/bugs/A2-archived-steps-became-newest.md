# A2. Archiving old steps made `gc` delete the newest
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** Steps 1 to 3 were moved and published again, and steps 4 and 5 lost their only copies.

**Cause.** A record had only its latest date.

**Fix.** It keeps the first too, and `--keep` keeps the newest by either.

**Test.** `publishing_an_old_version_again_keeps_it_and_displaces_no_newer_one`.

**Cost.** Up to twice `--keep` versions stay. A first date that an earlier build has overwritten cannot be recovered.
