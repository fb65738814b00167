# S303. No blank agent joined a registry that was 5 s late
Status: fixed

**How it showed.** On Kubernetes, 400 loads read 27 copies and timed out. On etcd, leases ran out before their first renewal.
**Found by.** A model, on real processes.
**Cause.** On Kubernetes, the handshake and the request shared 8 s. On etcd, renewals began only after the registration, and each waited for the last one's answer. An answer that was 4 s late ended the session,
so a slow etcd was also made to register its whole fleet again. TLS had 2.5 s.
**Fix.** Waits follow what answers have lately taken (`patience.rs`). Renewals go by the clock, from the start. A session leaves its connection only once a new one is quicker (`Rivals`).
[The design and its figures](../late-registries.md#etcd).
**Test.** The first four in `crates/registry/tests/registry/late.rs`.
**Cost.** An agent moves away from a silent member of etcd half a second later.
**Review,** by a model. `Rivals` at first kept the certificates of the session's start, so after a new CA no rival could connect, and a silent connection was never left. They are read for each try now. No test in the project shows that.
