# A7c. `gc` goes on deleting after a deletion has found a change
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** A trainer saved one file into a folder that was being freed. `gc` spared that file, deleted the rest, and kept the path from being published for an hour.

**Cause.** A failed condition counted as an outage, and the second attempt reported a changed file as deleted.

**Fix.** A change is a clear answer, and stops the folder's deletion with the usual warning.

**Test.** `test_a_deletion_that_finds_a_change_spares_the_rest_of_the_folder`.
