# Prometheus alert rules. They expect all nodes in the scrape job "baltradb".
groups:
  - name: baltradb
    rules:
      - alert: NodeDown
        expr: up{job="baltradb"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: DatabasesUnavailable
        # The least share of 2 minutes, because a leadership that moves between two scrapes is briefly counted on neither node.
        expr: min_over_time((1 - (sum(baltradb_storage_served_database_share) or vector(0)))[2m:]) > 0.000001
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the databases have no leader. See `baltradb range list --unavailable`."
      - alert: DatabasesUnavailable
        # A hot or large database has ranges without a share. A leadership that moves changes the checksum only for one scrape.
        expr: >
          sum(baltradb_storage_served_bounds_checksum) != 0 and changes(sum(baltradb_storage_served_bounds_checksum)[2m:15s]) == 0
          unless sum(baltradb_storage_served_database_share) < 0.999999
        labels: {severity: critical, scope: isolated}
        annotations:
          summary: A database with ranges of its own has no leader. See `baltradb range list --unavailable`.
      - alert: NodeDegraded
        expr: baltradb_storage_degraded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow, flapping or partly reachable, and gives its replicas away. Its log names the cause."
      - alert: RangesUnavailable
        expr: sum(increase(baltradb_sql_errors_total{sqlstate=~"57P03|40003"}[2m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Queries fail because ranges have no majority. See `baltradb status` and `baltradb node list`.
      - alert: RangesUnderReplicated
        expr: sum(baltradb_storage_under_replicated_ranges) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges lack a replica, and repair has not restored it."
      - alert: BackupBehind
        expr: baltradb_storage_backup_lag_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The backup of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind, and gets a gap after 10 minutes. Its log names the cause."
      - alert: BackupBehind
        # A storage node without a backup store reports no lag.
        expr: baltradb_storage_node_id unless on (instance) baltradb_storage_backup_lag_seconds and on () baltradb_storage_backup_lag_seconds
        for: 1m
        labels: {severity: critical, cause: configuration}
        annotations:
          summary: "{{ $labels.instance }} uploads none of its databases, unlike other storage nodes. Restart it with their --backup-url."
      - alert: BackupDisabled
        expr: count(baltradb_storage_node_id) unless on () baltradb_storage_backup_lag_seconds
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The cluster has no backup, so the loss of a range's majority loses commits and suspends its databases. Restart the storage nodes with a store as --backup-url.
      - alert: BackupDamaged
        expr: increase(baltradb_storage_backup_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found missing or corrupt objects in the backup store. Run `baltradb backup verify`."
      - alert: BackupNotCollected
        expr: increase(baltradb_storage_backup_failures_total{step="collection"}[90m]) > 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot delete the backup's old objects. Its log names the cause."
      - alert: NodeOverloaded
        expr: rate(baltradb_sql_errors_total{sqlstate="53000"}[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Requests through {{ $labels.instance }} are being shed. See `baltradb top`, or add nodes."
      - alert: DatabasesThrottled
        expr: sum(max_over_time(baltradb_storage_throttled_databases[1m])) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} databases are over their budget. See `baltradb db throttled`."
      - alert: StatementsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(baltradb_sql_statement_duration_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 statement latency is {{ $value | humanizeDuration }}."
      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(baltradb_storage_log_write_duration_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 log write on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
      - alert: DiskSpaceLow
        expr: baltradb_storage_disk_free_bytes / baltradb_storage_disk_size_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free. Add storage nodes, or free space."
      - alert: DiskNearlyFull
        # Large writes are refused below 3 GiB, or 3/8 of a smaller disk.
        expr: baltradb_storage_disk_free_bytes < clamp_max(baltradb_storage_disk_size_bytes / 2, 6 * 2^30)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B free, and its ranges will refuse writes."
      - alert: CorruptionFound
        expr: increase(baltradb_storage_patched_tables_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt file, and replaces its replicas from peers. Check its disk."
      - alert: CorruptionNotRepaired
        expr: baltradb_storage_corrupt_tables + baltradb_storage_quarantined_replicas > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has corrupt replicas that no peer has replaced. See `baltradb status` and its log."
      - alert: CompactionsBehind
        expr: baltradb_storage_engine_l0_sublevels > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not keep up with its writes."
      - alert: UpgradeNotFinalized
        expr: max(baltradb_max_cluster_version) > max(baltradb_cluster_version)
        for: 7d
        labels: {severity: info}
        annotations:
          summary: An upgrade has not been finalized. See `baltradb upgrade status`.
      - alert: InternalErrors
        # increase() misses the errors that precede a series' first sample.
        expr: >
          sum(increase(baltradb_sql_errors_total{sqlstate="XX"}[10m])) > 0
          or sum(baltradb_sql_errors_total{sqlstate="XX"} unless baltradb_sql_errors_total{sqlstate="XX"} offset 10m) > 0
        labels: {severity: warning}
        annotations:
          summary: Statements fail with internal errors. See the query nodes' logs.
