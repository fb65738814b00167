# V6. The pods of one replica can get two versions of a tag
Status: open

**Found by.** A separate test of volumes, by a model.

**How it showed.** A tag moved between two pods' starts.

**Cause.** Each pod resolves it, and the plug-in does not know which pods form a replica.

**Refused where a group shows.** From Kubernetes 1.30 on, the chart refuses a pod of a LeaderWorkerSet of several, or of a pod group of Kueue or the coscheduling plug-in, that names no exact version (`replica-policy.yaml`).
We had thought that a policy cannot read a claim's volume. That was wrong: it can take every PersistentVolume as a parameter, so claims are now refused too.
A claim that is bound only after its pod was made slips past, unless its volume names it in `claimRef`, as the example's does.

**No fix is possible for other groups.** Take two pods of a StatefulSet, and a tag that moves between their starts. If they are one replica the second must get the old version, and if they are two it must get the new one.
Every object in the cluster, and every call of the kubelet, is the same in both cases. Only the engine knows.

**Test.** `test_a_pod_of_a_group_must_name_an_exact_version_inline_or_by_its_claim`, on a real API server, with such pods' labels and no controller.
`the_pods_of_a_replica_agree_on_a_tag_that_moves_as_they_start` is expected to fail.

**Cost.** Such a group gets no new pods until it names a digest. Each of its pods is checked against every PersistentVolume.
