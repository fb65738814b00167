# S21a. A member makes a healthy agent report failing storage
Status: open

**How it showed.** One errand for a made-up version sets `storage_failing` on the lender. It takes the secret, and reads nothing. This is what is left of [S21](S21-errands-for-unpublished-files.md).
**Cause.** A made-up version looks like a real one that the lender's mirror lacks, which must be reported ([T23a](T23a-typo-blames-every-lender.md)).
**Fix.** None. To ask for the manifest first would prove nothing, since anyone can make one up and name it by its true digest. Only a publisher's signature could tell the two apart.
**Test.** `a_made_up_version_is_not_blamed_on_storage`, in `crates/relay/src/tests/lenders.rs`, is expected to fail.
**Cost.** None.
