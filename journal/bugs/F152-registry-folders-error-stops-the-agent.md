# F152. An error from `--registry-dir` stops the agent
Status: fixed

**Found by** an outside checker of 0.4.0.

**How it showed.** The shared file system was unmounted, over a mount point that could not be written. A restarted agent exited, and served nothing of its cache.

**Cause.** Opening the directory tolerated a hang, but no error.

**Fix.** Only a folder that is seen to be unsafe is refused. Otherwise each request makes the folder if that has yet to succeed, and fails with the cause if it cannot. That replaced a loop of retries.

**Test.** `directory::a_directory_that_cannot_be_made_is_a_registry_that_is_down`.

**Cost.** A mistyped folder is a warning and a failed `doctor`, as a mistyped etcd is.
