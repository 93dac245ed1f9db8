# Alert rules for Korvane's nodes. docs/operators/MONITORING.md says what to do about each.
# The times suit cycles of five minutes. test/watch raises all on a real cluster, but for the one about
# archives: test/faults makes its metric move, and promtool checks its rule.
groups:
  - name: korvane
    rules:
      - alert: KorvaneNodeEquivocated
        expr: korvane_equivocations > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds proof that {{ $labels.signer }} signed contradictory claims."
          action: Keep the proof, from korvane evidence --json, and move to replace that node.

      - alert: KorvaneJunkProposed
        expr: korvane_junk_blocks > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has applied {{ $value }} blocks of junk that {{ $labels.proposer }} signed."
          action: The junk had no effect and is not kept. Tell the other operators, and move to replace that node.

      - alert: KorvaneOldLock
        expr: korvane_oldest_lock_seconds > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Members' assets may have been locked for {{ $value | humanizeDuration }}, by {{ $labels.instance }}."
          action: Only a certificate unlocks them. korvane status says whom it waits for.

      - alert: KorvaneCycleLate
        expr: korvane_cycle_late_seconds > 5 and korvane_signing == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A cycle is {{ $value | humanizeDuration }} past its cut-off at {{ $labels.instance }}."
          action: korvane status says what it waits for.

      - alert: KorvaneClockJumped
        expr: korvane_clock_jump_seconds != 0
        labels: {severity: page}
        annotations:
          summary: "The host's clock at {{ $labels.instance }} has jumped by {{ $value | humanizeDuration }}."
          action: The node ignores the jump until it restarts. Put the host's clock right first. korvane status says whether the node's own time is right.

      - alert: KorvaneScheduleAhead
        expr: korvane_schedule_ahead_seconds > 10
        labels: {severity: page}
        annotations:
          summary: "By {{ $labels.instance }}, cycles have been cut {{ $value | humanizeDuration }} too early."
          action: If one authority says so, its own time is slow. If several do, follow "Wrong clocks" in the runbook.

      - alert: KorvaneNoQuorum
        expr: korvane_spare_signers < 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears too few {{ $labels.group }} nodes for a quorum."
          action: If other nodes say the same, nothing settles until one comes back. If not, check this node's links.

      - alert: KorvaneNoSpareSigner
        expr: korvane_spare_signers == 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} hears a bare quorum of {{ $labels.group }} nodes."
          action: One more loss stops settlement. Put off any maintenance, and bring a node back.

      - alert: KorvaneShardUnserved
        expr: korvane_unserved_shards > 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "No process of {{ $labels.instance }} answers for {{ $value }} of its shards."
          action: Start the worker again, or start another with the same shards.

      - alert: KorvaneDiskLow
        expr: korvane_disk_free_bytes / korvane_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          action: A node that cannot write stops. Give it more room, and delete nothing from its data folder.

      - alert: KorvaneNotReady
        expr: korvane_ready == 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is behind, hears no quorum, or is not past a handover."
          action: Its /readyz says which. Destroy no key, and give up no disk, in its group.

      - alert: KorvaneNodeSlow
        expr: korvane_slow_node == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.peer }} is far slower than its group, and is passed over."
          action: Its operator should look at its host, its disk and its links.

      - alert: KorvaneArchiveIncomplete
        expr: korvane_archive_missing_dates > 0 or korvane_archive_move_failing > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} lacks archived history, or cannot write to its archive folder."
          action: Look at its log. It fetches missing days from its peers. Until it has them, give up no disk of its group without korvane may-destroy disk.

      - alert: KorvaneIntakeSlow
        expr: korvane_intake_oldest_wait_seconds > 5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "An obligation has waited {{ $value | humanizeDuration }} for its acknowledgement at {{ $labels.instance }}."
          action: korvane status says whether other authorities see the same, and whether five run every shard.

      - alert: KorvaneIntakeOverloaded
        expr: korvane_intake_overload_seconds > 5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has held back several members' obligations for {{ $value | humanizeDuration }}, for lack of room."
          action: Members wait, and may miss the cut-off. korvane status shows their backlog and its oldest wait. Bring back any authority or worker that is down, or add workers.

      - alert: KorvaneTotalNearlyFull
        expr: max_over_time(korvane_common_part_used_ratio[10m]) >= 0.8 or label_replace(korvane_book_used_ratio >= 0.8, "total", "book_total", "", "")
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.total }} is used at {{ $labels.instance }}."
          action: From 100%, members have only their own shares. Raise the total by motion if the hosts allow it, or suspend whoever fills it.

      - alert: KorvaneBacklog
        expr: korvane_intake_reported_rows > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Members tell {{ $labels.instance }} that {{ $value | humanize }} of their rows wait for room."
          action: If korvane status shows no total that is full and no overload, a member or a venue has reached a limit of its own.

      - alert: KorvaneDown
        expr: up{job="korvane"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Read the end of its log, and start it again.
