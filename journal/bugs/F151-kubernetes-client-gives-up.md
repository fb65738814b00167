# F151. The Kubernetes client fails where that API's own clients go on
Status: fixed

**Found by** a separate test of 0.4.0, on a real API server.

| what happened | cause |
| --- | --- |
| One 429 in ten failed 7 to 10 pins of 20. | No request was ever repeated. |
| After its connections went silent, a healthy agent was swept out for over 35 s. | Each retry spent 8 s on the next dead one in the pool. |
| An agent never registered if its server's first address was dead. | Connecting had no limit for each address. |
| A renewed certificate was never used, and a token file's final newline failed every request. | The credentials were read once, and as they were. |
| One restart of the server used up a quota, and kept registered agents out. | An agent created its ConfigMap again and expected 409, which a quota is charged for. |

**Fix.** One rule, in `kubernetes/connection.rs`: a request that ends with no answer, or with 401, discards the pool, and the next reads the credentials afresh. Only 429 and 401 are repeated, since only they say that nothing was done; the library's own policy repeats 503 and 504 too.
Connecting has 4 s for all addresses together. An agent creates its ConfigMap only if it has none.

We considered reading the credentials on SIGHUP or on a timer. The first needs someone to send it, and the second costs a large fleet a handshake for each agent and minute.

**A first try bred a leak,** which a separate test found. It read the whole kubeconfig again, so after a change of context it sent another cluster's token to the old server. Now only the files that it named at the start are read again.

**Test.** The four of `crates/registry/tests/registry/api_client.rs`, and `kubernetes::a_member_needs_no_room_in_the_quota_to_return`.

**Cost.** One more request when an agent first registers. A kubeconfig's `proxy-url` is still not used.
