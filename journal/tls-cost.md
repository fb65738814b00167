# What mutual TLS costs

Without TLS a chunk leaves by `sendfile`. With it, the sender reads the chunk, encrypts it and writes it, and the
receiver decrypts it into a buffer of rustls's and copies it on. Kernel TLS would spare copies, but our kernel is
built without it, so it was not tried.

## Between real agents

Three agents in a two-hop chain over loopback, 2 GB of fresh random bytes for each run, every byte checked, with
and without TLS in turn. One machine, a 32-core Xeon.

```sh
deploy/make-certificates tls
chainload bench --json --nodes 3 --racks 1 --unthrottled --model-size 2GB --files 4 --chunk-size 4MiB -- \
    --storage-readers 1 --tls-ca $PWD/tls/ca.pem --tls-cert $PWD/tls/agent.pem --tls-key $PWD/tls/agent.key
```

| commit, pages, load average | | agents' CPU-seconds, each run | slowest wait, each run (s) |
| --- | --- | --- | --- |
| 143d8c8, small, 34 to 41 | plain | 11.0, 12.2, 10.4, 9.6, 10.4 | 2.27, 2.63, 2.79, 2.06, 2.19 |
| | TLS | 12.9, 15.8, 12.3, 12.7, 12.3 | 2.46, 2.87, 2.42, 2.59, 2.25 |
| 5edf0bf, huge, 32 to 61 | plain | 18.5, 10.2, 10.6, 11.7, 10.0 | 5.94, 2.86, 4.76, 4.35, 2.86 |
| | TLS | 12.0, 13.5, 14.3, 15.0, 16.3 | 2.49, 3.18, 5.07, 3.54, 4.00 |

Each run moves 4 GB between agents, so by the medians **TLS adds 0.6 to 0.9 CPU-seconds a GB for each hop**, both
ends together. Extrapolated, a node that relays 7.1 GB/s needs four to seven more cores. So TLS was off by default, [until 0.3.0](encrypting-by-default.md).

The machine was busy with other work, so the waits say little, and nothing here shows TLS at line rate.

## Reading ahead

rustls asks its socket for 4 KiB at a time, a quarter of a record. We put a 64 KiB buffer beneath it (ce21855).
One connection, 4 GiB by `send_file`, no hashing, three runs each, in a throwaway test:

| | receiver, CPU-s a GB | sender, CPU-s a GB | GB/s |
| --- | --- | --- | --- |
| TLS, no buffer | 0.45, 0.46, 0.46 | 0.64, 0.68, 0.67 | 1.22, 1.13, 1.09 |
| TLS, 64 KiB buffer | 0.36, 0.35, 0.36 | 0.48, 0.50, 0.48 | 1.40, 2.01, 2.07 |

Trust the receiver's column most. Plain TCP, which did not change, cost its receiver 0.26 to 0.32 in both
sittings, but its sender 0.41 to 0.44 in the first and 0.22 to 0.29 in the second.
