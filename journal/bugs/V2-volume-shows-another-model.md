# V2. A volume showed another model
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** An inline volume and a PersistentVolume of one name got one target, and both were confirmed.

**Cause.** The second request was not compared with the first.

**Fix.** One for another model or part gets `ALREADY_EXISTS`.

**Test.** `a_second_volume_at_one_target_is_refused`.

**Cost.** None.
