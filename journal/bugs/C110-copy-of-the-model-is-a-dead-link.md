# C110. `cp -r {}` leaves a dead link, and `tar` and `find` see no files
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Each exited with 0.

**Cause.** A version's path is a symbolic link, and those tools do not follow their argument.

**Fix.** `{}` and `$CHAINLOAD_MODEL_DIR` end in `/.`. Both do, so that they stay equal. We first tried a plain `/`, which GNU `tar` drops.

**Test.** `tools_that_follow_no_link_see_the_files`.

**Cost.** The path's last word is no longer the digest, to `basename`. `cp -r {} DIR` puts the files straight into a `DIR` that exists, and `cp -a` gives that the model's read-only mode.
vLLM with no `--served-model-name` has the ending in its model's name. Transformers 4 names its copy of a model's own code by that last word, so versions share one folder for it.
