# Unit test for `promtool test rules`. Each series stays just within its limit for 30 minutes, with
# one mixer crash at the end, and is past its limit for the next 30.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 10s

tests:
  - interval: 10s
    input_series:
      - { series: 'up{job="cuckoo"}', values: 1x180 0x180 }
      - { series: 'cuckoo_etcd_connected', values: 1x180 0x180 }
      - { series: 'cuckoo_etcd_refused', values: 0x180 1x180 }
      - { series: 'cuckoo_webhook_sender{endpoint="app"}', values: 1x361 }
      - { series: 'cuckoo_webhook_lag_seconds{endpoint="app"}', values: 290x180 310x180 }
      - { series: 'cuckoo_webhook_gaps_total{endpoint="app"}', values: 0x180 1x180 }
      - { series: 'etcd_server_quota_backend_bytes', values: 1000x361 }
      - { series: 'etcd_mvcc_db_total_size_in_bytes', values: 690x180 710x180 }
      - { series: 'cuckoo_mixer_sent_mixes_total', values: 0+10000x361 }
      - { series: 'cuckoo_mixer_late_mixes_total', values: 0+9x180 1631+11x180 }
      - { series: 'cuckoo_udp_receive_drops_total{thread="0"}', values: 0x180 1+1x180 }
      - { series: 'cuckoo_udp_send_drops_total{thread="0"}', values: 0x361 }
      - { series: 'cuckoo_mixer_rooms', values: 100x361 }
      - { series: 'cuckoo_mixer_mixed_frames_total', values: 0+1000x361 }
      - { series: 'cuckoo_mixer_concealed_frames_total', values: 0+29x180 5251+31x180 }
      - { series: 'cuckoo_mixer_misaligned_frames_total', values: 0+0.9x180 163.1+1.1x180 }
      - { series: 'cuckoo_mixer_members', values: 400x361 }
      - { series: 'cuckoo_mixer_drifting_members', values: 4x180 5x180 }
      - { series: 'cuckoo_mixer_rooms_near_deadline_cap', values: 1x180 2x180 }
      - { series: 'cuckoo_mix_thread_cpu_seconds_total{thread="0"}', values: 0+8x180 1449+9x180 }
      - { series: 'cuckoo_mixer_rooms_missing_standbys', values: 0x176 30x3 1x180 }
      - { series: 'cuckoo_mixer_takeovers_total', values: 0x176 30x3 31+1x180 }
      - { series: 'cuckoo_mixer_applied_commands_total', values: 0+1000x361 }
      - { series: 'cuckoo_mixer_slow_commands_total', values: 0+9x361 }
      - { series: 'cuckoo_mixer_unknown_commands_total', values: 0x180 2+2x180 }
      - { series: 'cuckoo_mixer_admission_closed', values: 0x180 1x180 }
      - { series: 'cuckoo_mixer_seat_capacity', values: 1000x361 }
      - { series: 'cuckoo_mixer_reserved_seats', values: 790x180 810x180 }
      - { series: 'cuckoo_writer_saved_frames_total', values: 0+1000x180 180000x180 }
      - { series: 'cuckoo_writer_unsaved_bytes', values: 5000x361 }
      - { series: 'cuckoo_mixer_shed_frames_total', values: 0x180 1+1x180 }
      - { series: 'cuckoo_mixer_oldest_unfinished_take_seconds', values: 25x180 35+10x180 }
      - { series: 'cuckoo_store_slow', values: 0x180 1x180 }
      - { series: 'cuckoo_store_trust', values: 2x180 0x180 }
      - { series: 'cuckoo_store_waiting_groups{awaited_store="store-1"}', values: 0x361 }
      - { series: 'cuckoo_store_waiting_groups{awaited_store="store-2"}', values: 0x176 256x3 256x180 }
      - { series: 'cuckoo_store_incomplete_takes', values: 0x361 }
      - { series: 'cuckoo_store_corrupt_blobs_total', values: 0x180 1x180 }
      - { series: 'cuckoo_store_quarantined', values: 1x60 0x119 1x180 }
      - { series: 'cuckoo_store_capacity_bytes', values: 1000x361 }
      - { series: 'cuckoo_store_free_bytes', values: 210x180 190x180 }
      - { series: 'cuckoo_store_appended_bytes_total', values: 0x361 }
      - { series: 'cuckoo_archive_unavailable', values: 0x150 1x210 }
      - { series: 'cuckoo_archive_failing_takes', values: 0x60 1x300 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 30m
        exp_samples: []
      - expr: count by (awaited_store) (ALERTS{alertname="CuckooGroupsWaitForStore",alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - { labels: '{awaited_store="store-2"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="CuckooMixesLate"}', value: 1 }
          - { labels: '{alertname="CuckooPacketsDropped"}', value: 1 }
          - { labels: '{alertname="CuckooConcealmentHigh"}', value: 1 }
          - { labels: '{alertname="CuckooFramesMisaligned"}', value: 1 }
          - { labels: '{alertname="CuckooMembersDrifting"}', value: 1 }
          - { labels: '{alertname="CuckooDeadlinesNearCap"}', value: 1 }
          - { labels: '{alertname="CuckooMixThreadBusy"}', value: 1 }
          - { labels: '{alertname="CuckooStandbysMissing"}', value: 1 }
          - { labels: '{alertname="CuckooFailoversRepeating"}', value: 1 }
          - { labels: '{alertname="CuckooNodeDown"}', value: 1 }
          - { labels: '{alertname="CuckooEtcdUnreachable"}', value: 1 }
          - { labels: '{alertname="CuckooEtcdRefused"}', value: 1 }
          - { labels: '{alertname="CuckooEtcdNearQuota"}', value: 1 }
          - { labels: '{alertname="CuckooCommandsSlow"}', value: 1 }
          - { labels: '{alertname="CuckooAdmissionClosed"}', value: 1 }
          - { labels: '{alertname="CuckooCapacityLow"}', value: 1 }
          - { labels: '{alertname="CuckooWebhookLagging"}', value: 1 }
          - { labels: '{alertname="CuckooWebhookMissedEvents"}', value: 1 }
          - { labels: '{alertname="CuckooSavesStalled"}', value: 1 }
          - { labels: '{alertname="CuckooFramesShed"}', value: 1 }
          - { labels: '{alertname="CuckooTakeUnfinished"}', value: 1 }
          - { labels: '{alertname="CuckooGroupsWaitForStore"}', value: 1 }
          - { labels: '{alertname="CuckooStoreSlow"}', value: 1 }
          - { labels: '{alertname="CuckooStoreNotCaughtUp"}', value: 1 }
          - { labels: '{alertname="CuckooStoreCorrupt"}', value: 1 }
          - { labels: '{alertname="CuckooStoreDiskLow"}', value: 1 }
          - { labels: '{alertname="CuckooArchiveUnavailable"}', value: 1 }
          - { labels: '{alertname="CuckooArchiveFailsTakes"}', value: 1 }
          - { labels: '{alertname="CuckooStoreKeepsDamagedFiles"}', value: 1 }
