# V3. A file that was mounted over another changed back
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** Once the model was whole, the path gave the file beneath.

**Cause.** Any inner mount of the version was taken for the gate's own, and covered.

**Fix.** Only a file in its own place counts as the gate's.

**Test.** `a_file_that_is_mounted_over_another_stays_there`.

**Cost.** Such a container stays in the gate.
