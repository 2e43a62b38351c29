# Tests of alerts.yml. Run them with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: The first internal error creates its series, and alerts for ten minutes
    interval: 1m
    input_series:
      - {series: 'baltradb_sql_errors_total{sqlstate="XX",instance="query-1"}', values: _x3 1x30}
    alert_rule_test:
      - {eval_time: 2m, alertname: InternalErrors}
      - eval_time: 4m
        alertname: InternalErrors
        exp_alerts: &internal_errors
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Statements fail with internal errors. See the query nodes' logs."}
      - {eval_time: 15m, alertname: InternalErrors}
  - name: A disk alerts before it refuses writes, and so does corruption that lasts
    interval: 1m
    input_series:
      - {series: 'baltradb_storage_disk_size_bytes{instance="storage-1"}', values: 107374182400x30}
      - {series: 'baltradb_storage_disk_free_bytes{instance="storage-1"}', values: 10737418240x15 5368709120x14}
      - {series: 'baltradb_storage_corrupt_tables{instance="storage-1"}', values: 0x30}
      - {series: 'baltradb_storage_quarantined_replicas{instance="storage-1"}', values: 0x4 1x25}
    alert_rule_test:
      - {eval_time: 12m, alertname: DiskNearlyFull}
      - {eval_time: 12m, alertname: CorruptionNotRepaired}
      - eval_time: 12m
        alertname: DiskSpaceLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: storage-1}
            exp_annotations: {summary: "The disk of storage-1 has 10% free. Add storage nodes, or free space."}
      - eval_time: 20m
        alertname: DiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: storage-1}
            exp_annotations: {summary: "The disk of storage-1 has 5GiB free, and its ranges will refuse writes."}
      - eval_time: 20m
        alertname: CorruptionNotRepaired
        exp_alerts:
          - exp_labels: {severity: critical, instance: storage-1}
            exp_annotations: {summary: "storage-1 has corrupt replicas that no peer has replaced. See `baltradb status` and its log."}
  - name: An upgrade alerts after a week without a finalization
    interval: 5m
    input_series:
      - {series: 'baltradb_max_cluster_version{instance="query-1"}', values: 5x2100}
      - {series: 'baltradb_cluster_version{instance="query-1"}', values: 4x2050 5x50}
    alert_rule_test:
      - {eval_time: 6d, alertname: UpgradeNotFinalized}
      - eval_time: 7d1h
        alertname: UpgradeNotFinalized
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations: {summary: "An upgrade has not been finalized. See `baltradb upgrade status`."}
      - {eval_time: 7d5h, alertname: UpgradeNotFinalized}
  - name: A later internal error alerts
    interval: 1m
    input_series:
      - {series: 'baltradb_sql_errors_total{sqlstate="XX",instance="query-1"}', values: 0x20 1x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: InternalErrors}
      - {eval_time: 22m, alertname: InternalErrors, exp_alerts: *internal_errors}
  - name: A throttled database alerts at the next evaluation
    interval: 1m
    input_series:
      - {series: 'baltradb_storage_throttled_databases{instance="storage-1"}', values: 0 0 2 0 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: DatabasesThrottled}
      - eval_time: 2m
        alertname: DatabasesThrottled
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations: {summary: "2 databases are over their budget. See `baltradb db throttled`."}
      - {eval_time: 5m, alertname: DatabasesThrottled}
  - name: A cluster without a backup store alerts, and then each node that lacks it
    interval: 1m
    input_series:
      - {series: 'baltradb_storage_node_id{instance="storage-1"}', values: 1x9}
      - {series: 'baltradb_storage_node_id{instance="storage-2"}', values: 2x9}
      - {series: 'baltradb_storage_backup_lag_seconds{instance="storage-1"}', values: _x3 0x6}
      - {series: 'baltradb_storage_backup_lag_seconds{instance="storage-2"}', values: _x6 0x3}
    alert_rule_test:
      - {eval_time: 2m, alertname: BackupBehind}
      - eval_time: 2m
        alertname: BackupDisabled
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The cluster has no backup, so the loss of a range's majority loses commits and suspends its databases. Restart the storage nodes with a store as --backup-url."}
      - {eval_time: 5m, alertname: BackupDisabled}
      - eval_time: 5m
        alertname: BackupBehind
        exp_alerts:
          - exp_labels: {severity: critical, cause: configuration, instance: storage-2}
            exp_annotations: {summary: "storage-2 uploads none of its databases, unlike other storage nodes. Restart it with their --backup-url."}
      - {eval_time: 7m, alertname: BackupBehind}
  - name: An unreachable backup store alerts before changes expire
    interval: 1m
    input_series:
      - {series: 'baltradb_storage_backup_lag_seconds{instance="storage-1"}', values: 4 12 3 60 120 2}
    alert_rule_test:
      - {eval_time: 2m, alertname: BackupBehind}
      - eval_time: 4m
        alertname: BackupBehind
        exp_alerts:
          - exp_labels: {severity: critical, instance: storage-1}
            exp_annotations: {summary: "The backup of storage-1 is 2m 0s behind, and gets a gap after 10 minutes. Its log names the cause."}
      - {eval_time: 5m, alertname: BackupBehind}
  - name: A range within one database alerts once it has had no leader for two minutes
    interval: 15s
    input_series:
      - {series: 'baltradb_storage_served_database_share{instance="storage-1"}', values: 1x60}
      - {series: 'baltradb_storage_served_bounds_checksum{instance="storage-1"}', values: 7x60}
      - {series: 'baltradb_storage_served_bounds_checksum{instance="storage-2"}', values: -7x10 0 -7x10 0x38}
    alert_rule_test:
      - {eval_time: 3m, alertname: DatabasesUnavailable}
      - {eval_time: 7m, alertname: DatabasesUnavailable}
      - eval_time: 9m
        alertname: DatabasesUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, scope: isolated}
            exp_annotations:
              summary: A database with ranges of its own has no leader. See `baltradb range list --unavailable`.
