# Nodes leave and tasks fail over in normal operation, so no rule fires for one absent node.
groups:
  - name: furrow
    rules:
      - alert: FurrowNoQuorum
        expr: absent(furrow_quorum_reachable == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No reachable node has a quorum, so no task can fail over. Run `furrow cluster status`.
      - alert: FurrowPipelineStopped
        expr: max by (pipeline) (furrow_pipeline_health{health=~"stalled|blocked|failed"})
        for: 3m
        keep_firing_for: 2m  # A new owner measures anew.
        labels: {severity: critical}
        annotations:
          summary: "Pipeline {{ $labels.pipeline }} is stalled, blocked or failed. `furrow pipeline status {{ $labels.pipeline }}` gives the cause and the remedy."
      - alert: FurrowPipelineLate
        expr: max by (pipeline) (furrow_pipeline_lag_seconds) > 300
        for: 3m
        keep_firing_for: 6m
        labels: {severity: warning}
        annotations:
          summary: "Pipeline {{ $labels.pipeline }} is {{ $value | humanizeDuration }} late. `furrow pipeline status {{ $labels.pipeline }}` gives the cause and the remedy."
      - alert: FurrowPipelineDeadLettering
        expr: max by (pipeline) (furrow_pipeline_health{health="dead_lettering"})
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Pipeline {{ $labels.pipeline }} has new or unread dead letters."
      - alert: FurrowTasksUnderReplicated
        expr: furrow_under_replicated_tasks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks of {{ $labels.instance }} have data on fewer than three live nodes."
      - alert: FurrowDiskFilling
        expr: furrow_disk_used_bytes / furrow_disk_backpressure_bytes > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stores {{ $value | humanizePercentage }} of what can block publishing. `furrow pipeline list` names late consumers."
      - alert: FurrowDiskDamaged
        expr: furrow_disk_damaged_records_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found {{ $value }} damaged records since it started. Its disk may be failing."
      - alert: FurrowRadioSaturated
        expr: furrow_send_queue_bytes > 1e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has more to send than its radio carries."
      - alert: FurrowSpoolNeedsOperator
        expr: furrow_spools{state=~"held|loss"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds spooled messages back, or may have lost some. `furrow spool list` gives the cause and the remedy."
      - alert: FurrowSpoolFilling
        expr: furrow_spool_used_bytes / furrow_spool_limit_bytes > 0.8 or increase(furrow_spool_refused_messages_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The spools of {{ $labels.instance }} are nearly full, or have refused messages. Run `furrow spool list`."
