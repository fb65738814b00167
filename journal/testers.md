# Testers

Five people who wrote none of the code tried to make 5fb41bb lose data or answer wrongly, each in one part, on real processes. A find counted only if it repeated, and its control passed.
**None got a wrong byte, a mix of versions or a broken lease. They still made 44 finds,** many of which take no fault at all. So the outside check, which that build had all but passed, covers less than it seems to.

| part | finds | the worst |
| --- | --: | --- |
| the fleet | 8 | A load failed although an idle node could read ([P8a](bugs/P8a-lender-that-cannot-reach-storage.md)). |
| the cache | 13 | A read-only disk lost every copy ([H6a](bugs/H6a-read-only-disk-evicts-every-copy.md)), and a version was evicted for itself ([L14a](bugs/L14a-version-evicted-for-itself.md)). |
| clients and stores | 11 | An early Python engine skipped a shard, and succeeded ([W2s](bugs/W2s-python-sees-the-links.md)). |
| the operator's tools | 6 | An abandoned command undid a later one ([L10c](bugs/L10c-abandoned-command-acts-later.md)). |
| the security table | 6 | Two keys in etcd froze every agent ([S19](bugs/S19-two-keys-freeze-the-fleet.md)). |

## The record against the promises

The first of them played the outside check's 26 stretches and more of their own, with 37,682 calls and 1,511 faults, and judged the record with a new checker.
Of [the 60 promises](../docs/promises.md), 47 held, and **4, 6, 11, 12, 18, 20 and 39 broke**. Promise 40 was inconclusive, since the machine had stalled, and 10, 27, 54, 57 and 59 were not exercised.

## Testing the fixes

Other testers then had half an hour with each group of fixes. **Nearly every group had made a new bug, or left part of the old one.** Each file's review has the details.
Most were mended. Four fixes were undone, since their harm took no attacker: [S10g](bugs/S10g-member-crowds-out-peers.md), [P7c](bugs/P7c-domains-each-take-the-cap.md), [P7d](bugs/P7d-first-chunks-beyond-the-cap.md) and [P23](bugs/P23-slow-reader-of-storage.md).
The fixes' own tests and the simulator had passed each time. A fix here should not be trusted until someone has compared it with the build before, on real processes.

## Not tried

Kubernetes and systemd, Azure and GCS, a real bucket, failing writeback, and a planner with the secret that lies cleverly.
These were suspected from reading, and not run: a write error that is lost with its inode before the sync; a member that reads an unpublished file in a published folder through a lender (since shown: [S21](bugs/S21-errands-for-unpublished-files.md));
and a flood of connections that displaces far members when there is TLS but no secret (since shown: [S7h](bugs/S7h-flood-under-tls-alone.md)).
`--nodes` takes only 64 KiB of names, and says so badly.
