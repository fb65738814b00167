# V17. KServe's claims do not mount
Status: fixed

**Cause.** KServe sets `readOnly` on the container's mount, and not on the pod's claim. The plug-in sees only the latter, and refused, since a runtime makes a mount writable again unless the container asks otherwise.

**Fix.** A `ReadOnlyMany` volume is accepted all the same, but shown only once the version is whole and immutable. KServe itself has not been run.

| other option | why not |
| --- | --- |
| Accept it, and trust our read-only mount | One tenant's root could then change every other's weights. |
| Lock the mount's flag by passing it through a user namespace | Some nodes have none, and the kubelet cannot bind a `subPath` that has locked mounts inside. |

**Test.** `a_claim_that_its_pod_does_not_call_read_only_mounts_and_cannot_be_changed`.

**Cost.** Such a pod has no early start, and no part.
