# V6. The pods of one replica can get two versions of a tag
Status: open

**Found by.** A separate test of volumes, by a model.

**How it showed.** A tag moved between two pods' starts.

**Cause.** Each pod resolves it, and the plug-in does not know which pods form a replica.

**Tried.** From Kubernetes 1.30 on, the chart refuses a pod of a LeaderWorkerSet of several pods whose inline volume names no exact version
(`replica-policy.yaml`). That was checked by hand against a real API server, with such pods' labels and no controller.

No fix is possible for other groups, or for a claim. The kubelet tells a plug-in only a pod's name, and a policy cannot read a claim's volume.
So the second pod of a replica looks exactly like a new replica, which must get the new version.

**Test.** `the_pods_of_a_replica_agree_on_a_tag_that_moves_as_they_start`, which is expected to fail.

**Cost.** Such a LeaderWorkerSet gets no new pods until it names a digest.
