# V11. Pods with several volumes deadlocked
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** Each had some room, and waited for the other's.

**Cause.** Each volume was admitted by itself.

**Fix.** A pod that has some room goes first, and of two the older. The other leaves the queue, and gives back volumes that no container uses (`crates/csi/src/volume/turns.rs`).

**Test.** `two_pods_that_each_have_one_of_two_volumes_start_in_turn`.

**Cost.** A pod that gives way loses its place in the queue.
