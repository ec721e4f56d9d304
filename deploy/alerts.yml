# Example Prometheus alert rules. Scrape each node's --metrics-listen, in one job for each relay, whose name begins with "driftwood":
#
#   - job_name: driftwood
#     static_configs: [{targets: ["relay1:2472", "relay2:2472", "relay3:2472"]}]
#
# Every node reports the same cluster gauges, so the rules take their maximum.
groups:
  - name: driftwood
    rules:
      - alert: DriftwoodNoLeader
        expr: max by (job) (driftwood_cluster_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node reaches a leader, so the feed has stopped. /xrpc/_health on each node says why.

      - alert: DriftwoodFeedStalled
        expr: max by (job) (changes(driftwood_cluster_head_seq[2m])) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No event for three minutes. Lengthen this rule for a relay of a few quiet hosts.

      - alert: DriftwoodNodeNotServing
        expr: up{job=~"driftwood.*"} == 0 or driftwood_healthy == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Its /xrpc/_health says why."

      - alert: DriftwoodHostsCutOff
        expr: max by (job) (driftwood_cluster_accounts_cut_off / driftwood_cluster_accounts) >= 0.25
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The hosts of {{ $value | humanizePercentage }} of the accounts are offline or throttled. driftwood hosts list says why."

      - alert: DriftwoodReplaysFail
        # The wait is longer than the range, so one failure does not fire.
        expr: sum by (job) (increase(driftwood_edge_disconnects_total{reason="Unreadable"}[2m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Replays fail, because edges cannot read the history. Check the bucket and the stores with driftwood cluster status.

      - alert: DriftwoodCertificateExpires
        # Health warns long before.
        expr: driftwood_certificate_left_seconds < 12 * 3600
        labels: {severity: page}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under 12 hours left. Renew the file of --tls-cert."

      - alert: DriftwoodHealthWarning
        expr: max by (job) (driftwood_health_warning) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node serves with a warning, such as that no host is connected or that one floods the disk. /admin/cluster/health gives it.

      - alert: DriftwoodNodeDown
        expr: max by (job) (driftwood_cluster_nodes_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes down: {{ $value }}. Start them, or add others and run driftwood cluster remove."

      - alert: DriftwoodHistoryUnavailable
        expr: max by (job) (driftwood_cluster_extents_unavailable) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Part of the history has no copy on a live store. Bring back a store that is down.

      - alert: DriftwoodZoneNotSurvivable
        expr: max by (job, lost_zone) (driftwood_cluster_zone_survivable) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster would not survive the loss of zone {{ $labels.lost_zone }}. driftwood cluster status says why."

      - alert: DriftwoodSegmentsMissing
        expr: max by (job) (driftwood_cluster_segments_missing) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The bucket lacks segments of the history. driftwood cluster status says what to do.

      - alert: DriftwoodTooFewCopies
        # Copies are made again by themselves, so only a lasting shortfall fires.
        expr: max by (job) (min_over_time(driftwood_cluster_extents_under_replicated[15m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some extents have had too few copies for half an hour. Check that the stores have room.

      - alert: DriftwoodDiskFull
        expr: max by (job) (driftwood_cluster_nodes_full) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A store is full. Add stores or disk, or lower --retention.

      - alert: DriftwoodNodeDegraded
        expr: max by (job) (driftwood_cluster_nodes_degraded) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A node's links or disk are slow, so others do its work. driftwood cluster status names it and the cause.

      - alert: DriftwoodDiskFailing
        expr: max by (job) (driftwood_cluster_nodes_failing) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A store's disk completes no writes. driftwood cluster status names the node.

      - alert: DriftwoodRetentionWillNotFit
        expr: max by (job) (driftwood_cluster_retention_fit_seconds > 0) < 1.15 * max by (job) (driftwood_cluster_retention_seconds)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At this rate the disks hold {{ $value | humanizeDuration }}. The feed stops when they are full."

      - alert: DriftwoodDirectoryUnreachable
        expr: max by (job) (driftwood_cluster_directory_problem) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The directory does not answer, so the feed waits or, with flow, moves go unseen.

      - alert: DriftwoodSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(driftwood_ingest_latency_seconds_bucket[5m]))) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 from reading an event to its seq is {{ $value | humanizeDuration }}."

      - alert: DriftwoodChecksPileUp
        expr: max by (job) (driftwood_cluster_accounts_marked) > 1000
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} accounts await a check. driftwood resyncs shows what holds them up."

      - alert: DriftwoodWindowUpkeepFails
        expr: max by (job) (driftwood_cluster_window_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The log cannot be rewritten, archived or erased, so the stores fill faster. driftwood cluster status says why.

      - alert: DriftwoodBadClock
        expr: max by (job) (driftwood_cluster_nodes_bad_clock) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node's clock disagrees with the proved time, so it reads no hosts.

      - alert: DriftwoodBackupOld
        expr: max by (job) (driftwood_cluster_backup_age_seconds) > 3 * max by (job) (driftwood_cluster_backup_interval_seconds > 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The newest backup in the bucket is {{ $value | humanizeDuration }} old. A store's log says why, unless driftwood cluster status asks for adopt-archive.

      - alert: DriftwoodHostMintsAccounts
        expr: max by (job, host) (driftwood_cluster_host_new_accounts) >= 1000
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} brought {{ $value }} new accounts in five minutes. driftwood hosts limit holds further ones, and hosts takedown stops all."

      - alert: DriftwoodHostSendsManyEvents
        # A backlog counts too, so only a lasting flood fires.
        expr: max by (job, host) (driftwood_cluster_host_events) >= 300000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} sent {{ $value | humanize }} events in five minutes. driftwood hosts limit --rate slows it."

      - alert: DriftwoodHostSendsManyBytes
        expr: max by (job, host) (driftwood_cluster_host_bytes) >= 3e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} sent {{ $value | humanize }}B in five minutes. driftwood hosts limit --rate slows it."

      - alert: DriftwoodMoreAccountsHeld
        expr: max by (job) (delta(driftwood_cluster_accounts_held[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: New accounts are held over a host's limit. driftwood hosts list --status throttled names the host.
