# Prometheus alert rules for the scrape job "docfed". Adjust the thresholds to your targets.
groups:
  - name: docfed
    rules:
      - alert: DocfedMediatorDown
        expr: 'up{job="docfed"} == 0'
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Mediator {{ $labels.instance }} does not answer."
      - alert: DocfedNodeDown
        expr: 'max by (node) (docfed_node_up) == 0'
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} answers no mediator. If it is a member of the commit log, restart no other member."
      - alert: DocfedShardUnavailable
        expr: 'max by (source, shard) (docfed_source_ready) == 0'
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No replica of shard {{ $labels.shard }} of {{ $labels.source }} is ready."
      - alert: DocfedReplicaNotRepaired
        expr: 'max by (node) (docfed_source_ready) == 0'
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not ready and has not been replaced; see `docfed cluster hosts`."
      - alert: DocfedReplicaLagging
        expr: 'min by (node) (docfed_source_lag) > 10000'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} commits behind."
      - alert: DocfedCommitLogUnavailable
        expr: 'sum(rate(docfed_request_seconds_count{outcome="COMMIT_LOG_UNAVAILABLE"}[1m])) > 0'
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Requests fail because the commit log has no quorum."
      - alert: DocfedRequestsFailing
        expr: 'sum by (operation) (rate(docfed_request_seconds_count{outcome=~"INTERNAL|SOURCE_.*|TIMEOUT|AUDIT_LOG_UNAVAILABLE"}[5m])) / sum by (operation) (rate(docfed_request_seconds_count[5m])) > 0.01'
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the {{ $labels.operation }} requests fail."
      - alert: DocfedOverloaded
        expr: 'max by (instance, lane) (docfed_lane_overloaded) == 1'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.lane }} lane of {{ $labels.instance }} is refusing requests."
      - alert: DocfedSearchesSlow
        expr: 'histogram_quantile(0.99, sum by (le) (rate(docfed_request_seconds_bucket{operation="query"}[5m]))) > 0.1'
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of the searches is above 100 ms."
      - alert: DocfedViewIncomplete
        expr: 'max by (view, node) (docfed_view_coverage) < 1'
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lacks a part of view {{ $labels.view }}."
      - alert: DocfedLiveSourceNotStreaming
        expr: 'max by (source) (docfed_live_streaming) == 0'
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The live source {{ $labels.source }} does not follow its database."
      - alert: DocfedLiveSourceDiverged
        expr: 'max by (source) (docfed_live_diverged) == 1'
        labels: {severity: critical}
        annotations:
          summary: "The database of {{ $labels.source }} and the commit log have other amendments. Run: docfed source reconcile {{ $labels.source }}"
      - alert: DocfedLiveSourceRetainsWal
        expr: 'max by (source) (docfed_live_retained_wal_bytes) > 10e9'
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slot of {{ $labels.source }} retains over 10 GB in its owner's database."
      - alert: DocfedDiskLow
        expr: 'min by (node) (docfed_node_disk_free_bytes / docfed_node_disk_size_bytes) < 0.2'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is over 80% full."
      - alert: DocfedDiskFillsWithinAWeek
        expr: 'min by (node) (predict_linear((docfed_node_disk_free_bytes >= 0)[1d:5m], 7 * 86400)) < 0'
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "At the last day's rate, the disk of {{ $labels.node }} is full within a week."
      - alert: DocfedBackupHasGap
        expr: 'max(docfed_backup_gap) == 1'
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup lacks more than its last interval. `docfed cluster status` says why."
      - alert: DocfedAuditFilesNotMoved
        expr: 'docfed_audit_waiting_files > 0'
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot move its audit files to audit_storage."
