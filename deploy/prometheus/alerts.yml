# `promise` names the checks (docs/checks.md) that an alert shows to be broken or at risk.
groups:
  - name: cuckoo-live-mix
    rules:
      - alert: CuckooMixesLate
        expr: >
          rate(cuckoo_mixer_late_mixes_total[1m]) > 0.001 * rate(cuckoo_mixer_sent_mixes_total[1m])
        for: 2m
        labels: { severity: page, promise: "timeliness" }
        annotations:
          summary: Over 0.1% of this mixer's frames leave more than 5 ms late.
          runbook: docs/runbooks/mixer-late.md

      - alert: CuckooPacketsDropped
        expr: rate(cuckoo_udp_receive_drops_total[1m]) + rate(cuckoo_udp_send_drops_total[1m]) > 0
        for: 2m
        labels: { severity: page, promise: "mix_complete" }
        annotations:
          summary: The kernel drops this mix thread's packets.
          runbook: docs/runbooks/mixer-late.md

      - alert: CuckooConcealmentHigh
        expr: >
          rate(cuckoo_mixer_concealed_frames_total[5m])
          > 0.03 * rate(cuckoo_mixer_mixed_frames_total[5m]) and cuckoo_mixer_rooms >= 10
        for: 5m
        labels: { severity: page, promise: "concealment, lag" }
        annotations:
          summary: Over 3% of singers' frames miss the deadline on this mixer.
          runbook: docs/runbooks/bad-audio.md

      - alert: CuckooFramesMisaligned
        expr: >
          sum(rate(cuckoo_mixer_misaligned_frames_total[5m]))
          > 0.001 * sum(rate(cuckoo_mixer_mixed_frames_total[5m]))
        for: 10m
        labels: { severity: page, promise: "alignment, seek_position" }
        annotations:
          summary: Over 0.1% of frames are sung at another song position than their room's.
          runbook: docs/runbooks/song-clock.md

      - alert: CuckooMembersDrifting
        expr: sum(cuckoo_mixer_drifting_members) > 0.01 * sum(cuckoo_mixer_members)
        for: 10m
        labels: { severity: ticket, promise: "drift" }
        annotations:
          summary: Over 1% of members have more clock skew than steering corrects.
          runbook: docs/runbooks/song-clock.md

      - alert: CuckooDeadlinesNearCap
        expr: sum(cuckoo_mixer_rooms_near_deadline_cap) > 0.01 * sum(cuckoo_mixer_rooms)
        for: 10m
        labels: { severity: ticket, promise: "drift, lag" }
        annotations:
          summary: Over 1% of rooms have a mix deadline near its cap.
          runbook: docs/runbooks/song-clock.md

      - alert: CuckooMixThreadBusy
        expr: rate(cuckoo_mix_thread_cpu_seconds_total[1m]) > 0.85
        for: 2m
        labels: { severity: ticket, promise: "survivors" }
        annotations:
          summary: This mix thread has too little idle time to absorb a failover.
          runbook: docs/runbooks/mixer-late.md

      - alert: CuckooStandbysMissing
        expr: cuckoo_mixer_rooms_missing_standbys > 0
        for: 2m
        labels: { severity: page, promise: "failover_gap" }
        annotations:
          summary: Rooms on this mixer have fewer than two standbys.
          runbook: docs/runbooks/mixer-down.md

      - alert: CuckooFailoversRepeating
        expr: sum(increase(cuckoo_mixer_takeovers_total[5m])) > 0.01 * sum(cuckoo_mixer_rooms)
        for: 10m
        labels: { severity: ticket, promise: "failover_gap, monotonic" }
        annotations:
          summary: Over 1% of rooms fail over every 5 minutes.
          runbook: docs/runbooks/mixer-down.md

  - name: cuckoo-control
    rules:
      - alert: CuckooNodeDown
        expr: up{job=~"cuckoo|cuckoo-etcd"} == 0
        for: 2m
        labels: { severity: ticket, promise: "failover_gap, saved_durable" }
        annotations:
          summary: This node does not answer scrapes.
          runbook: docs/runbooks/node-down.md

      - alert: CuckooEtcdUnreachable
        expr: avg_over_time(cuckoo_etcd_connected[1m]) < 0.5
        for: 1m
        labels: { severity: page, promise: "command_order, admission" }
        annotations:
          summary: This node cannot renew its etcd lease.
          runbook: docs/runbooks/etcd-unreachable.md

      - alert: CuckooEtcdRefused
        expr: cuckoo_etcd_refused == 1
        for: 1m
        labels: { severity: page, promise: "command_order, admission" }
        annotations:
          summary: etcd is empty, a backup or another cluster's. The node's log names the command to run.
          runbook: docs/runbooks/etcd-lost.md

      - alert: CuckooEtcdNearQuota
        expr: etcd_mvcc_db_total_size_in_bytes > 0.7 * etcd_server_quota_backend_bytes
        for: 1m
        labels: { severity: page, promise: "command_order, admission" }
        annotations:
          summary: This etcd member's database is above 70% of the quota at which writes stop.
          runbook: docs/runbooks/etcd-unreachable.md

      - alert: CuckooCommandsSlow
        expr: >
          sum(rate(cuckoo_mixer_slow_commands_total[5m]))
          + sum(rate(cuckoo_mixer_unknown_commands_total[5m]))
          > 0.01 * sum(rate(cuckoo_mixer_applied_commands_total[5m]))
        for: 5m
        labels: { severity: page, promise: "command_order, seek_position" }
        annotations:
          summary: Over 1% of commands take over 1 s or have an unknown outcome.
          runbook: docs/runbooks/etcd-unreachable.md

      - alert: CuckooAdmissionClosed
        expr: avg(cuckoo_mixer_admission_closed) > 0.5
        for: 1m
        labels: { severity: page, promise: "admission" }
        annotations:
          summary: Most mixers refuse new rooms whatever their free seats.
          runbook: docs/runbooks/rooms-refused.md

      - alert: CuckooCapacityLow
        expr: sum(cuckoo_mixer_reserved_seats) > 0.8 * sum(cuckoo_mixer_seat_capacity)
        for: 5m
        labels: { severity: ticket, promise: "admission" }
        annotations:
          summary: Over 80% of the cluster's seats are reserved.
          runbook: docs/runbooks/rooms-refused.md

      # Without a sender, the lag is not measured.
      - alert: CuckooWebhookLagging
        expr: >-
          max by (endpoint) (cuckoo_webhook_lag_seconds) > 300
          or max by (endpoint) (cuckoo_webhook_sender) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The webhook {{ $labels.endpoint }} is over 5 minutes behind.
          runbook: docs/runbooks/webhook-lagging.md

      - alert: CuckooWebhookMissedEvents
        expr: sum by (endpoint) (increase(cuckoo_webhook_gaps_total[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Events were lost before the webhook {{ $labels.endpoint }} had received them.
          runbook: docs/runbooks/webhook-lagging.md

  - name: cuckoo-take-store
    rules:
      - alert: CuckooSavesStalled
        expr: rate(cuckoo_writer_saved_frames_total[1m]) == 0 and cuckoo_writer_unsaved_bytes > 0
        for: 30s
        labels: { severity: page, promise: "all_saved" }
        annotations:
          summary: This mixer holds unsaved frames and has saved none for a minute.
          runbook: docs/runbooks/store-down.md

      - alert: CuckooFramesShed
        expr: rate(cuckoo_mixer_shed_frames_total[1m]) > 0
        for: 2m
        labels: { severity: page, promise: "store_isolation, all_saved" }
        annotations:
          summary: This mixer's save buffer is full, so only clients hold some frames.
          runbook: docs/runbooks/store-slow.md

      - alert: CuckooTakeUnfinished
        expr: cuckoo_mixer_oldest_unfinished_take_seconds > 30
        for: 1m
        labels: { severity: page, promise: "all_saved, exactly_once" }
        annotations:
          summary: A take is not finished 30 s after its stop.
          runbook: docs/runbooks/store-down.md

      - alert: CuckooStoreSlow
        expr: avg_over_time(cuckoo_store_slow[5m]) > 0.5
        for: 1m
        labels: { severity: ticket, promise: "store_isolation" }
        annotations:
          summary: This store's syncs are slow.
          runbook: docs/runbooks/store-slow.md

      - alert: CuckooGroupsWaitForStore
        expr: max by (awaited_store) (cuckoo_store_waiting_groups) > 0
        for: 1m
        labels: { severity: page, promise: "all_saved" }
        annotations:
          summary: Placement groups neither save nor read until {{ $labels.awaited_store }} is started, reaches etcd or accepts a loss.
          runbook: docs/runbooks/store-down.md

      - alert: CuckooStoreNotCaughtUp
        expr: cuckoo_store_trust < 2 or cuckoo_store_incomplete_takes > 0
        for: 20m
        labels: { severity: ticket, promise: "saved_durable" }
        annotations:
          summary: This store lacks data that it should hold.
          runbook: docs/runbooks/store-disk-damaged.md

      - alert: CuckooStoreCorrupt
        expr: increase(cuckoo_store_corrupt_blobs_total[1h]) > 0
        for: 1m
        labels: { severity: ticket, promise: "saved_durable, exactly_once" }
        annotations:
          summary: This store found data with a wrong checksum.
          runbook: docs/runbooks/store-disk-damaged.md

      - alert: CuckooStoreKeepsDamagedFiles
        expr: cuckoo_store_quarantined == 1
        for: 20m
        labels: { severity: ticket, promise: "saved_durable, exactly_once" }
        annotations:
          summary: This store keeps a damaged-* directory, so every user erasure is incomplete.
          runbook: docs/runbooks/store-disk-damaged.md

      - alert: CuckooStoreDiskLow
        expr: cuckoo_store_free_bytes < 0.2 * cuckoo_store_capacity_bytes
        for: 5m
        labels: { severity: ticket, promise: "all_saved, admission" }
        annotations:
          summary: This store has under 20% of its disk free.
          runbook: docs/runbooks/store-full.md

      # The value is the time until the first store is full.
      - alert: CuckooArchiveUnavailable
        expr: >-
          min(cuckoo_store_free_bytes / clamp_min(rate(cuckoo_store_appended_bytes_total[1h]), 1))
          and on () (max(cuckoo_archive_unavailable) == 1 or max(cuckoo_archive_failing_takes) > 100)
        for: 10m
        labels: { severity: page, promise: "all_saved, admission" }
        annotations:
          summary: >-
            The archive is unusable, so takes stay on the stores. At the last hour's rate, the first
            is full in {{ $value | humanizeDuration }}.
          runbook: docs/runbooks/archive.md

      - alert: CuckooArchiveFailsTakes
        expr: cuckoo_archive_failing_takes > 0
        for: 25m
        labels: { severity: ticket, promise: "all_saved" }
        annotations:
          summary: This coordinator cannot archive some takes, which stay on the stores.
          runbook: docs/runbooks/archive.md
