# L8c. An agent sent `HEAD` to a plain HTTP store
Status: fixed

**How it showed.** The checker's `fleets` stretch: one `HEAD` for each file, whenever a rollout replaced another. Agents are to need only `GET` and `Range`. No release had this.

**Cause.** The fix to [L8a](L8a-rollout-without-files.md) looks for each file. A server that refused `HEAD` was then asked for a byte of a chunk.

**Fix.** A plain server is asked for the byte after the file's last. 416 says that the file is there, and 404 that it is not.

**Test.** `crates/store/src/backend/remote.rs::a_plain_server_is_asked_for_a_file_with_get_and_for_none_of_its_bytes`, which fails without the fix.

**Cost.** Over plain HTTP, a file that was cut short passes, as one that was overwritten does ([L8b](L8b-rollout-of-overwritten-files.md)).

**Review.** Only read. A server that ignores `Range`, or gives any answer but 404 or 416, leaves the file in doubt, which counts as sound. So no honest rollout is refused.
A second review tried servers that answer 416, 400, 403, an empty 206 or the whole file. Each rollout went through, with `GET` alone.
