# V1. A part's `subPath` folder had only empty files
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** With `only: unet/*` and `subPath: unet`, a Job read every file as empty, and succeeded.

**Cause.** The plug-in bound each file over an empty stand-in, and the kubelet's bind of a `subPath` is not recursive.

**Fix.** A part's folder has [plain files](../hard-links-for-parts.md), so it is mounted as a whole version's is. The plug-in refuses an older agent's folder of symbolic links.

**Test.** `crates/cli/tests/cluster/local/gates/volumes/views.rs`.

**Cost.** None. The limit of 4,096 files has gone.
