# V6. The pods of one replica can get two versions of a tag
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** A tag moved between two pods' starts.

**Cause.** Each pod resolves it, and the plug-in does not know which pods form a replica.

**Fix.** A new volume refuses a tag or a URL unless it has `wholeReplica: "true"` (`csi/src/request.rs`). One that has a record keeps its version, so 0.3.0's pods outlive an upgrade and a reboot.

| option | why not |
| --- | --- |
| An admission policy for the kinds of groups that we know, as in 0.3.0 | It missed StatefulSets, claims that are bound late, and Kubernetes before 1.30. It is deleted. |
| Work out which pods form a replica | Every object and call is the same for one replica of two pods as for two of one. Only the engine knows. |
| Refuse all tags | A pod that serves alone comes to no harm. |

**Test.** `a_name_that_can_move_is_refused_unless_the_pod_is_a_whole_replica`.

**Cost.** One attribute for those who use tags.
