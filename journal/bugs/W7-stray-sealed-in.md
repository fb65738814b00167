# W7. A stray file was sealed into the version
Status: fixed

**How it showed.** A file that root made while another was being hashed was given to every later reader.

**Found by** the first reviews, of fe1f93d.

**Cause.** Strays were removed before the hashing, and the folders' fingerprint was taken after it.

**Fix.** The folders are listed after their fingerprint is taken. Unless they hold exactly the version's names, the seal begins again.

**Test.** `crates/cache/src/tests/last_look.rs::a_stray_that_is_made_during_a_seal_is_not_sealed_in`, which fails without the fix.

**Cost.** One more listing for each seal of a changed version.

**Review.** No stray that was made at a random moment of a load reached the next reader.
