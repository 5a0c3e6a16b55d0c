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
      - alert: FurrowTaskStopped
        expr: sum by (state) (furrow_tasks{state=~"failed|replay_diverged|data_unavailable"}) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tasks are in state {{ $labels.state }}. `furrow cluster status` gives the reasons."
      - alert: FurrowTasksUnowned
        expr: max(furrow_cluster_unowned_tasks and furrow_quorum_reachable == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks have no node that can run them."
      - alert: FurrowTasksUnderReplicated
        expr: furrow_under_replicated_tasks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks of {{ $labels.instance }} have data on fewer than three live nodes."
      - alert: FurrowTasksBlocked
        expr: furrow_tasks{state="blocked"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks of {{ $labels.instance }} cannot store their outputs."
      - alert: FurrowDiskFilling
        expr: furrow_disk_used_bytes / furrow_disk_capacity_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. Look for a consumer that has stopped."
      - alert: FurrowDiskDamaged
        expr: furrow_disk_damaged_records_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found {{ $value }} damaged records since it started. Its disk may be failing."
      - alert: FurrowBacklogGrowing
        expr: furrow_backlog_messages > 1000 and deriv(furrow_backlog_messages[10m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} messages wait for the tasks of {{ $labels.instance }}."
      - alert: FurrowRadioSaturated
        expr: furrow_send_queue_bytes > 1e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has more to send than its radio carries."
