# A12. A deletion that landed late undid a confirmed `publish`
Status: fixed

**Found by** a separate comparison with other services' behaviour, by a model.

**How it showed.** A gateway answered 504, `gc` ended, and the request then took the manifest of the version that had been published again.

**Cause.** `gc` always ended its sweep.

**Fix.** It leaves one open for the paths of any deletion that had no clear answer. [A12b](A12b-very-late-deletion.md) remains.

**Test.** `a_deletion_that_lands_late_undoes_no_publish`.

**Cost.** Those paths cannot be published for an hour.
