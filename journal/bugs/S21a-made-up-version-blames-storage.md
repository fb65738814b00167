# S21a. A member makes a healthy agent report failing storage
Status: fixed

**How it showed.** One errand for a made-up version sets `storage_failing` on the lender. It takes the secret, and reads nothing. This is what is left of [S21](S21-errands-for-unpublished-files.md).
**Cause.** A made-up version looks like a real one that the lender's mirror lacks, which must be reported ([T23a](T23a-typo-blames-every-lender.md)).
**Fix.** The lender cannot tell the two apart, but the borrower can. So the lender only answers that its store lacks the version, and the borrower names it in `status` if its own store has that version.
A compromised agent can then lie only in its own status. To ask for the manifest first would have proved nothing, since anyone can make one up.
**Test.** `a_made_up_version_is_not_blamed_on_storage`, in `crates/relay/src/tests/lenders.rs`. `a_lender_whose_mirror_lacks_a_version_is_reported` asked for the opposite on the same evidence. It now asks that `status` names the lender,
and that the lender reports itself once it loads.
**Cost.** An idle agent with an empty mirror no longer raises the alert on `storage_failing` before its own first load.
