# Alert rules for Korvane's nodes. docs/reference/METRICS.md is generated from them.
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
          action: Keep the proof, from korvane evidence --json, tell the other operators, and move to replace that node.

      - alert: KorvaneJunkProposed
        expr: korvane_junk_blocks > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has applied {{ $value }} blocks of junk that {{ $labels.proposer }} signed."
          action: >-
            That node signed a block with malformed, forged or repeated entries, or two votes at one step. The junk had no effect and is not kept.
            Keep your log's lines "a node proposed junk", which give the fault, tell the other operators, and move to replace the node.
            korvane status names it once more nodes say so than may be Byzantine. The count includes what your workers find, and lasts until
            the seat changes hands. To clear it sooner, stop each of your processes and remove the file junk from its data folder.

      - alert: KorvaneOldLock
        expr: korvane_oldest_lock_seconds > 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Members' assets may have been locked for {{ $value | humanizeDuration }}, by {{ $labels.instance }}."
          action: >-
            Members cannot use what is locked. Bring back the quorum or the link that korvane status names.
            Only a certificate unlocks, so there is no way to do it by hand.

      - alert: KorvaneCycleLate
        expr: korvane_cycle_late_seconds > 5 and korvane_signing == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A cycle is {{ $value | humanizeDuration }} past its cut-off at {{ $labels.instance }}."
          action: >-
            Bring back the quorum or the link that korvane status names. If a cycle waits to be cut, check the authorities' clocks and workers.
            A halt by governance raises this alert too, as does a cycle that waits for funding after an outage. Nothing is lost: cycles settle in order afterwards.

      - alert: KorvaneClockJumped
        expr: korvane_clock_jump_seconds != 0
        labels: {severity: page}
        annotations:
          summary: "The host's clock at {{ $labels.instance }} has jumped by {{ $value | humanizeDuration }}."
          action: >-
            The node ignores the jump while it runs. Correct the host's clock before anybody restarts it. If the jump was itself the correction,
            restart the node. korvane status says whether the node's own time is right. See "Wrong clocks" in the runbook.

      - alert: KorvaneScheduleAhead
        expr: korvane_schedule_ahead_seconds > 10
        labels: {severity: page}
        annotations:
          summary: "By {{ $labels.instance }}, cycles have been cut {{ $value | humanizeDuration }} too early."
          action: >-
            If korvane status says AHEAD, five operators must repair the schedule, as in "Wrong clocks" in the runbook.
            Otherwise your authority's time is slow: correct its host's clock, and restart it.

      - alert: KorvaneNoQuorum
        expr: korvane_spare_signers < 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears too few {{ $labels.group }} nodes for a quorum."
          action: >-
            If korvane status shows the group well, check this node's links. Otherwise nothing settles until a node comes back,
            so call the operators of those that it lists.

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
          action: Start the worker again, or start another with the same shards. Intake goes on while five authorities run each shard.

      - alert: KorvaneDiskLow
        expr: korvane_disk_free_bytes / korvane_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          action: A node that cannot write stops. Give it more room, and delete nothing from its data folder.

      - alert: KorvaneDiskFilling
        expr: >-
          predict_linear(korvane_disk_free_bytes[2d], 7 * 86400) < 0 and korvane_disk_free_bytes offset 1d
          or predict_linear(korvane_archive_free_bytes[2d], 7 * 86400) < 0 and korvane_archive_free_bytes offset 1d
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: "At the rate of the last two days, a disk of {{ $labels.instance }} will be full within a week."
          action: Give its data folder or its archive_dir more room. If the archive is what grows, archive_days can bound it.

      - alert: KorvaneExportStale
        expr: time() - korvane_export_timestamp_seconds > 26 * 3600 or time() - korvane_audit_timestamp_seconds > 26 * 3600
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The last export or audit that succeeded at {{ $labels.instance }} is {{ $value | humanizeDuration }} old."
          action: >-
            Run it by hand, and read its error. A recovery replays everything since the last audit, and nodes keep only four closing states.
            The two commands write these metrics with --metrics, for node_exporter's textfile collector.

      - alert: KorvaneNotReady
        expr: korvane_ready == 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is behind, hears no quorum, or is not past a handover."
          action: >-
            Its /readyz says why. Destroy no key, and give up no disk, in its group. After a lost disk, catching up can rightly take long, and its log
            says so if it has waited 30 s for a checkpoint or a blob. If it is in a handover, see "Replacing a node" in the runbook.
            If all authorities are behind, start any worker that was lately stopped: it may have a batch that they need.

      - alert: KorvaneNodeSlow
        expr: korvane_slow_node == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.peer }} is far slower than its group, and is passed over."
          action: >-
            That node still votes, but takes no turns and no members. Its operator should look at its host, its disk and its links.
            The alert ends within a minute of a cure, or for a disk at the node's next vote.

      - alert: KorvaneArchiveIncomplete
        expr: korvane_archive_missing_dates > 0 or korvane_archive_move_failing > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} lacks archived history, or cannot write to its archive folder."
          action: >-
            The node fetches missing days from its peers, and logs why if it cannot, or if the folder is full or away.
            Until it has them, give up no disk of its group without korvane may-destroy disk.

      - alert: KorvaneIntakeSlow
        expr: korvane_intake_oldest_wait_seconds > 5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "An obligation has waited {{ $value | humanizeDuration }} for its acknowledgement at {{ $labels.instance }}."
          action: >-
            Rows wait for five authorities to store and answer them. korvane status says whether other authorities see the same,
            and whether five run every shard. Check their disks and links.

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
          action: Read the end of its log, and start it again. "When a node stops" in the runbook says what its exit code means.
