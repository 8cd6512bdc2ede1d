# Example alert rules for a scrape job named epochsync. docs/reference/monitoring.md explains the metrics,
# and docs/operations/failures.md the remedies.
groups:
  - name: epochsync
    rules:
      - alert: EpochsyncNodeDown
        expr: up{job="epochsync"} == 0 or epochsync_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. GET /health/ready gives the reason."
      - alert: EpochsyncReplicasWaiting
        expr: epochsync_waiting_replicas > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader or have not recovered."
      - alert: EpochsyncReplicasDiverged
        expr: epochsync_diverged_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} differ from their peers. See docs/operations/failures.md."
      - alert: EpochsyncReplicasStopped
        expr: epochsync_stopped_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have stopped. epochsync admin status gives the reason."
      - alert: EpochsyncWritesRefused
        expr: sum(rate(epochsync_mutations_total{status="retry"}[5m])) / sum(rate(epochsync_mutations_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of mutations must be sent again.
      - alert: EpochsyncPolicyInvalid
        expr: epochsync_policy_invalid > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its changed policy file, and applies the previous one. Its log has the errors."
      - alert: EpochsyncPolicyVersionsDiffer
        expr: max(epochsync_policy_version) != min(epochsync_policy_version)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The nodes apply different write policies, so a write's outcome depends on the node that receives it.
      - alert: EpochsyncRequestsRefused
        expr: >-
          sum by (instance) (rate(epochsync_http_responses_total{status="503"}[5m]))
          / sum by (instance) (rate(epochsync_http_responses_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers more than 5% of requests with 503."
      - alert: EpochsyncPushesSlow
        expr: >-
          histogram_quantile(0.99, sum by (le)
          (rate(epochsync_http_request_duration_seconds_bucket{route="POST /v1/push"}[5m]))) > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of pushes is above 300 ms.
      - alert: EpochsyncStateThreadSaturated
        expr: avg_over_time(epochsync_state_thread_delay_seconds[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Tasks on {{ $labels.instance }} wait more than 100 ms for the state thread. Add nodes."
      - alert: EpochsyncErasureOverdue
        expr: max(epochsync_unerased_purge_age_seconds) > 3600
        labels: {severity: critical}
        annotations:
          summary: A purge is not erased after an hour. Its pendingReplicas names the nodes that it waits for.
      - alert: EpochsyncHeldWriteBacklog
        expr: max(epochsync_held_write_age_seconds) > 86400 or max(epochsync_held_writes) > 10000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Held writes are in no chart until they are reviewed. 'epochsync admin held teams' lists the queues.
      - alert: EpochsyncBackupLagging
        expr: max(epochsync_backup_lag_seconds) > 60
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The newest backup lacks the writes of more than a minute. Check that 'epochsync backup run' is running.
      - alert: EpochsyncFileStoreFailing
        expr: increase(epochsync_file_store_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Attachments and new reference data are delayed. The node's log has the cause.
      - alert: EpochsyncAttachmentDeletionOverdue
        expr: max(epochsync_attachment_deletion_overdue_seconds) > 3600
        labels: {severity: critical}
        annotations:
          summary: Purged attachments remain in the file store. After a restore, run 'epochsync admin attachment enable-deletion'.
      - alert: EpochsyncClosed
        expr: max(epochsync_closed) > 0
        labels: {severity: critical}
        annotations:
          summary: The cluster refuses tablets after a restore or a detected loss. The nodes' logs have the cause.
      - alert: EpochsyncHistoryChanged
        expr: sum(increase(epochsync_resyncs_total{reason="history_changed"}[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Tablets hold cursors from a history that the cluster does not have. Were disks restored?
      - alert: EpochsyncRetentionTooShort
        expr: sum(increase(epochsync_resyncs_total{reason="tombstone_horizon_passed"}[1h])) > 1000
        labels: {severity: warning}
        annotations:
          summary: Many tablets were offline for longer than feeds keep their changes.
      - alert: EpochsyncDiskFilling
        expr: epochsync_disk_free_bytes < 5e9 or predict_linear(epochsync_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a day."
      - alert: EpochsyncMemoryLow
        expr: >-
          sum by (instance) (epochsync_memory_used_bytes{grant!~"blocks|cache"})
          / sum by (instance) (epochsync_memory_granted_bytes{grant!="cache"}) > 0.8
          or sum by (instance) (min_over_time(jvm_memory_used_bytes{job="epochsync",id="G1 Old Gen"}[10m])
          / jvm_memory_max_bytes) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is close to a memory shortage. Raise its heap or add nodes."
      - alert: EpochsyncShortage
        expr: epochsync_shortage > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $labels.resource }}. Partitions with a majority on such nodes refuse new data."
      - alert: EpochsyncFileDescriptorsLow
        expr: process_files_open_files{job="epochsync"} / process_files_max_files > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 80% of its file descriptors."
      - alert: EpochsyncCertificateExpiring
        expr: epochsync_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 14 days."
