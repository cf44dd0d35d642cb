# Prometheus alert rules for kenvat. Each cluster is one scrape job whose name starts with "kenvat".
# A critical alert means that requests wait or fail, or soon can. `kenvat status` gives each cause and remedy.
groups:
  - name: kenvat
    rules:
      - alert: KenvatShardUnavailable
        expr: >-
          max by (job) (kenvat_cluster_shards)
          - sum by (job) (max by (job, shard) (kenvat_replica_has_leader)) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.job }} have no leader"
          description: Their requests wait. Run `kenvat status`.

      - alert: KenvatClusterDown
        expr: max by (job) (up{job=~"kenvat.*"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No node of {{ $labels.job }} answers"
          description: Start the nodes, or repair the network between them and Prometheus.

      - alert: KenvatZoneDown
        expr: sum by (job, zone) (kenvat_is_in_zone * on (job, instance) group_left () kenvat_ready) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node in zone {{ $labels.zone }} of {{ $labels.job }} is ready"
          description: The other zones serve, but one more failure stops shards. Restart no other node.

      - alert: KenvatNeedsOperator
        expr: sum by (job, kind) (kenvat_alarms_by_kind{kind!~"excluded_leader|archive_behind|ledger_conversion"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has a problem of the kind {{ $labels.kind }}"
          description: Run `kenvat status`.

      - alert: KenvatNodeDown
        expr: up{job=~"kenvat.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} does not answer"
          description: It has ended, is paused, or cannot be reached.

      - alert: KenvatNodeNotReady
        expr: kenvat_ready == 0 or kenvat_unresponsive_workers > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} at {{ $labels.instance }} is not ready"
          description: It is cut off from its peers, is catching up, or has a stalled disk or worker.

      - alert: KenvatNodeUnhealthy
        expr: max by (job, instance, node) (kenvat_alarms_by_kind{kind="excluded_leader"}) > 0
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.node }} at {{ $labels.instance }} has handed over its leaderships"
          description: It lacks CPU time, loses packets or has a flapping link. `kenvat status` says which.

      - alert: KenvatArchiveBehind
        expr: max by (job) (kenvat_alarms_by_kind{kind="archive_behind"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.job }} is behind or has an error"
          description: A loss of the region would lose the latest turns. Run `kenvat archive status`.

      - alert: KenvatArchiveStopped
        expr: >-
          group by (job) (last_over_time(kenvat_archive_lag_microseconds[1h])) and on (job) kenvat_ready
          unless on (job) kenvat_archive_lag_microseconds
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.job }} was stopped within the last hour"
          description: "`kenvat cluster events` says by whom, and `kenvat archive start` continues it."

      - alert: KenvatDiskFilling
        expr: >-
          max by (job, instance, node) (kenvat_warning{kind="disk_filling"}) > 0
          or min by (job, instance, node) (
            predict_linear(kenvat_disk_available_bytes[1h], 6 * 3600) and kenvat_disk_available_bytes offset 1h
          ) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of node {{ $labels.node }} at {{ $labels.instance }} is filling up"
          description: Little of it is available, or at the last hour's rate it is full within 6 hours. Add space or machines.

      - alert: KenvatWorkingSetExceedsMemory
        expr: max by (job, instance, node) (kenvat_warning{kind="working_set_exceeds_memory"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The vats in use on node {{ $labels.node }} at {{ $labels.instance }} exceed its memory"
          description: Raise vat_memory_mib, or add machines.

      - alert: KenvatCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(kenvat_commit_latency_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "1% of the commits of {{ $labels.job }} take over {{ $value | humanizeDuration }}"
          description: Check the disks, the network and the workers' load.

      - alert: KenvatCallsRefused
        expr: sum by (job) (rate(kenvat_shard_overloaded_calls_total[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.job }} refuses {{ $value | humanize }} calls a second"
          description: The cluster is overloaded, or an account is at its limit. `kenvat top` names the busiest accounts.

      - alert: KenvatUpdateNotFinalized
        expr: max by (job) (kenvat_newest_format_version) > max by (job) (kenvat_active_format_version)
        for: 7d
        labels: { severity: warning }
        annotations:
          summary: "The update of {{ $labels.job }} has not been finalized for a week"
          description: Update the remaining nodes and run `kenvat cluster finalize-upgrade`, or go back.
