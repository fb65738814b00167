# S12. Deep paths in a manifest stop every cold load on a node
Status: fixed

**How it showed.** Each empty file that was 1,000 folders deep cost 10 s of a blocking thread, and a manifest could hold
thousands.

**Found by** the first reviews, of fe1f93d.

**Cause.** Making folders costs the cube of their depth, and only a path's length was bounded.

**Fix.** A manifest's folders are at most 64 deep, and their depths add up to at most 2^20. That holds wherever one is decoded.
The worst that is left, 500 files at depth 64, took a debug build 5 s on a busy machine.

**Test.** `crates/model/src/manifest.rs::folders_that_are_too_deep_or_too_many_are_refused_from_any_source`, which fails without
the fix.

**Cost.** An earlier version beyond these limits no longer loads.

**Review.** A version 70 deep from the old build was called damaged, with the advice to publish it again, which cannot work. The refusal now says why, and `an_earlier_version_that_is_too_deep_is_not_called_damaged` fails without that.
