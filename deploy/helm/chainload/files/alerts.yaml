groups:
  - name: chainload
    rules:
      # By what it last said, so that this needs no particular job name. Once that is old, the alert keeps itself going.
      # Give agents' targets the label below, as the chart does. Without it, only those seen in the last hour are known.
      - alert: ChainloadAgentDown
        expr: |
          up == 0 and on (job, instance) (
            up{chainload="agent"}
            or last_over_time(chainload_agent_info[1h]) or last_over_time(ALERTS{alertname="ChainloadAgentDown"}[1h])
          )
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No server can start on {{ $labels.instance }}, because its agent is down.

      - alert: ChainloadLoadStuck
        expr: chainload_load_readers > 0 and changes(chainload_load_missing_bytes[2m]) == 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: A server on {{ $labels.instance }} waits for {{ $labels.model }} in vain; `chainload status` says why.

      # increase() misses what happens before a new agent's first scrape, so the count of a young one is taken whole.
      - alert: ChainloadLoadsRefused
        expr: |
          increase(chainload_loads_total{outcome="refused"}[15m]) > 0
          or chainload_loads_total{outcome="refused"} > 0 and ignoring (outcome) chainload_uptime_seconds < 900
        labels: { severity: warning }
        annotations:
          summary: Loads fail on {{ $labels.instance }}; its log has the cause.

      - alert: ChainloadLoadsSlow
        # An early start's wait is short, however long its weights take.
        expr: |
          increase(chainload_load_wait_seconds_sum[15m]) > 90 * increase(chainload_load_wait_seconds_count[15m])
          or chainload_longest_wait_seconds > 90
        labels: { severity: warning }
        annotations:
          summary: Servers on {{ $labels.instance }} waited over 90 s for a model; run `chainload doctor` there.

      - alert: ChainloadStorageFailing
        expr: chainload_storage_failing == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The agent on {{ $labels.instance }} cannot read storage, and depends on its peers.

      - alert: ChainloadEtcdUnreachable
        expr: chainload_registry_connected == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The agent on {{ $labels.instance }} cannot reach etcd, and knows only the peers that it remembers.

      - alert: ChainloadPeersRefused
        expr: |
          increase(chainload_refused_handshakes_total[15m]) > 0
          or chainload_refused_handshakes_total > 0 and chainload_uptime_seconds < 900
        labels: { severity: warning }
        annotations:
          summary: The agent on {{ $labels.instance }} has peers with another secret, authority or protocol.

      - alert: ChainloadHardwareFailing
        expr: |
          increase(chainload_rotten_chunks_total[1h]) + increase(chainload_disk_errors_total[1h]) > 0
          or chainload_rotten_chunks_total + chainload_disk_errors_total > 0 and chainload_uptime_seconds < 3600
          or chainload_disk_off == 1
        labels: { severity: warning }
        annotations:
          summary: The memory or the disk of {{ $labels.instance }} loses data, or cannot be written.

      - alert: ChainloadDiskFull
        expr: |
          increase(chainload_disk_full_total[1h]) > 0
          or chainload_disk_full_total > 0 and chainload_uptime_seconds < 3600
        labels: { severity: warning }
        annotations:
          summary: The file system of the disk tier on {{ $labels.instance }} is full; make room there, or lower --disk-size.

      - alert: ChainloadUpgradeUnfinished
        expr: count(count by (version) (chainload_agent_info)) > 1
        for: 12h
        labels: { severity: info }
        annotations:
          summary: Agents of several versions are running; finish this upgrade before the next.
