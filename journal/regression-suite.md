# The reproduction scripts became a regression suite

**Problem.** `tests/repro` had 419 files and 31,000 lines: one script per tester and bug, on helpers that were copied from each other. CI ran only the 10 scripts of open bugs.
Other journal entries still name those scripts; they are in commit 3f11dee7.

| Option | Outcome |
|---|---|
| Run the scripts in CI as they were | Rejected. Several wait 5 to 11 minutes for a real timeout, and many assert a latency or sleep for a fixed time, which fails on a loaded machine |
| Port every script | Rejected. Most fixes came with a simulator or unit test, which is deterministic and fast |
| Port what only real processes show, what had no other test, and the worst scenarios of the redesigned parts | Chosen: filesystems, name servers, a real etcd, terminals, process exit, the runbooks, outdated stores and partitioned primaries |

Of 390 scripts and workloads, 67 are ported to `tests/regression`, 278 are covered by another test in CI, 36 test a withdrawn promise, 1 is not covered, and 8 are measurements, now in `tests/load`.
The other 29 files were helpers, the runner, its list and the history recorder and checker, which are in `tests/load` too.

## Reliability

A test asserts an outcome and no duration. Where a script checked that a call returns within its timeout on a slow disk, the test hangs the disk for good, and checks that the call returns.
Data is on a tmpfs, because syncs on a shared disk can start elections in etcd. A small tmpfs and a preloaded library replace the ext4 images and `fsfreeze`, which need loop devices that all tests would share.

Measured on 4 cores of a machine with a load average of 50 to 95: the 72 tests take 139 to 174 s with 16 workers. One failure came from a test: it killed a shell, and started etcd before the shell's etcd had closed its port.

## Do the ported tests still find their bugs?

The suite was run on commit f00763d, which precedes most fixes. That was worth its cost, because six first drafts passed there:

| First draft | Why it passed | Now |
|---|---|---|
| FLAC export on a full disk | The take was longer than its audio, so the last block was small | A song of 213 frames |
| Upload from a full disk | A tmpfs needs no block for a directory | No inode is free either |
| Stalled or paused etcd | It polled until the answer was current, and paused only the leader | The first answer counts, and each member is paused |
| Seek to the song's end | The overrun does not show in every take | Eight takes |
| Backup unpacked over newer files; coordinator restarted during a stall | Not found | Deleted; the table names other tests |

The first four rows then failed there. Not shown to fail: the runbook tests, which were not run there, and the tests of bugs that were fixed before f00763d or introduced after it
(blocked UDP, the corrupt index log, HANG-41, HANG-45, WRONG-86, WRONG-89, WRONG-102, WRONG-108, the export's exit status, the client after a short upload, three cases of WRONG-9, and the quarantine).
Three cases of the feed and partition tests pass there too, and their other cases fail.

## Outcomes that the redesigns changed

28 scripts of redesigned parts were also run on the new code before they were deleted. Two bugs had returned, which no simulator test showed:

- **MISS-51.** After a late mute, a backlog on a slow uplink drains at 5 frames a second instead of 17, because the refused frames move it to HTTP.
- **SEC-12.** If a peer restarts while a store begins its rebuild, `damaged-*` now stays until an operator deletes it. That is deliberate, and erasures report it.

LOSS-17 changed deliberately too; its rows say how. The script of HANG-8 no longer runs, because it sends commands that now need two stores.

## Every script

"Covered by" names a test that fails if the bug returns, according to the bug's journal entry or, where that names none or the test was replaced, to a reading of the test.
It can be a unit test of the faulty rule, and need not repeat the script's scenario. A program checked that each named test exists.
An independent reviewer repeated that check, and compared the scenario and the test of all 70 LOSS rows and of 40 random others. Two tests had since been replaced,
and one lacked its script's partition of all three mixers, whose port found SEC-22.

| Script | Bug | Now |
|---|---|---|
| `overload/xdp_stall_blocks_other_thread.py` | CHECK-4 | Tool: `measure_xdp_thread_isolation.py` |
| `client/unmute_while_device_stopped.py` | HANG-1 | Covered by `TakeEndTest.FrameFromBeforeAnUnmuteIsNotRecorded` |
| `known/unsettled_singer_blocks_take.py` | HANG-1 | Covered by `UnsettledSingerTest.DelaysTheSealOnlyWhileItMayHaveABacklogOfThatTake` |
| `operator/foreign_disk_replaces_placement_map.py` | HANG-2 | Covered by `ForeignDisk.IsRefusedAndKeepsItsTakes` |
| `operator/old_placement_map_wins_after_etcd_loss.py` | HANG-2 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `ClusterRecovery.WaitsForEveryNamedStoreSoOldBackupsHideNoTake` |
| `client/closed_log_pipe_kills_app.py` | HANG-3 | Covered by `LibraryLogDeathTest.AClosedPipeDoesNotKillTheApp` |
| `mixer/hung_control_thread_keeps_room.py` | HANG-3 | Covered by `MixThreadPairTest.HealthExpiresWhileTheControlThreadHangs` |
| `platform/blocked_log_pipe_stalls_room.py` | HANG-3 | Covered by `LoggingDeathTest.AFullPipeBlocksNeitherLoggingNorTheExit` |
| `platform/command_with_dead_first_nameserver.py` | HANG-4 | Ported to `test_network_faults.py::test_commands_work_while_the_first_name_server_is_down` |
| `platform/dead_first_nameserver_stops_saving.py` | HANG-4 | Ported to `test_network_faults.py::test_restarted_stores_save_while_the_first_name_server_is_down` |
| `platform/unresolvable_dead_store_blocks_other_names.py` | HANG-4 | Ported to `test_network_faults.py::test_unanswered_name_of_a_dead_store_does_not_block_the_other_names` |
| `store/add_store_to_full_cluster.py` | HANG-5 | Covered by `Placement.StoresThatAreAddedToAFullClusterTakeOverItsGroups` |
| `store/full_store_spends_reserve.py` | HANG-6 | Covered by `LowSpace.StoreCopiesNothingForSealsAndReadsThatItsPeersServe`, `LowSpace.StoreCopiesForASealThatNeedsItButKeepsSpaceForDeletions` |
| `store/seal_on_full_stores.py` | HANG-7 | Covered by `LowSpace.TakeIsSealedWhileAllStoresRefuseFrames` |
| `known/rebuilt_store_blocks_unrelated_takes.py` | HANG-8 | Covered by `Trust.WipedStoreCountsInExactlyTheGroupsThatItHasCompared` |
| `store/restarted_full_store_serves_no_reads.py` | HANG-8 | Covered by `LowSpace.RestartedStoreVotesInReadsButNotInTheSealOfATakeThatItCouldNotCopy` |
| `store/drain_failing_store.py` | HANG-9 | Covered by `Placement.StoreThatKeepsReopeningItsFilesCanBeDrained` |
| `store/drain_full_store.py` | HANG-9 | Covered by `Placement.FullStoreThatLacksTakesCanBeDrained` |
| `store/groups_move_to_full_store.py` | HANG-9 | Covered by `Placement.GroupsOfADeadStoreRegainThreeCopiesBesideAFullStore` |
| `operator/unreachable_new_stores_stop_cluster.py` | HANG-10 | Covered by `Placement.NewStoresGetNoGroupsUntilTheOthersReachThem` |
| `history/busy_room_starves_timers.py` | HANG-11 | Covered by `TakeEndTest.RoomWhoseLogIsNeverIdleFinishesItsTakeAndReplacesItsStandby` |
| `history/primary_cut_from_coordinators.py` | HANG-12 | Covered by `RoomRouterTest.MixerThatLostOnlyTheCoordinatorsGetsRequestsThroughAnother` |
| `operator/take_stays_open_after_etcd_loss.py` | HANG-13 | Covered by `SingingRoom.TakeIsSealedWithoutACommandAfterEtcdIsReplaced` |
| `mixer/lost_rooms_unplaced_in_full_cluster.py` | HANG-14 | Covered by `Admission.FullMixerFinishesTheTakeOfALostRoomAndAdmitsItsMembersLater` |
| `client/spool_on_full_disk.py` | HANG-15 | Ported to `test_spool_recovery.py::test_spool_on_a_full_disk_is_uploaded` |
| `client/upload_on_slow_uplink.py` | HANG-15 | Covered by `SpoolTest.TheFirstRequestOfALaunchFitsASlowLink` |
| `client/silent_dns_blocks_calls.py` | HANG-16 | Ported to `test_blocked_calls.py::test_destruction_and_upload_return_while_lookups_hang` |
| `store/first_map_with_stopped_store.py` | HANG-17 | Covered by `Placement.FirstMapWaitsForThreePresentStores` |
| `platform/thread_limit_aborts_coordinator.py` | HANG-18 | Covered by `RenderThreads.RunsTasksAndTrimsWhileThreadsAreRefused` |
| `operator/rejoin_with_second_member_down.py` | HANG-19 | Covered by `RealProcessEtcdRejoinTest.NeedsOnlyAQuorumOfTheOtherMembers` |
| `operator/up_omits_nodes_after_missing_directory.py` | HANG-20 | Covered by `RealProcessUpTest.KeepsItsNodeCountsWhenDirectoriesAreLost` |
| `api/sigint_waits_for_render.py` | HANG-21 | Covered by `RevisionDownloadTest.ARenderingIsCancelledWhenItsQueueIsDestroyed` |
| `history/etcd_member_cut_after_stalls.py` | HANG-22 | Tool: `measure_etcd_failover_after_stalls.py` |
| `overload/stop_wave_collapses_on_starved_etcd.py` | HANG-22 | Tool: `measure_stop_wave_on_starved_etcd.py` |
| `operator/restart_beside_dead_store_exceeds_15_s.py` | HANG-23 | Withdrawn: a restart beside a dead store needs no operator (S14); the new promise is tested by `Trust.RestartBesideADeadStoreWaitsUntilItReturnsOrIsReplaced` |
| `operator/corrupt_index_block_hangs_store.py` | HANG-24 | Covered by `ThreadedDisk.CorruptIndexIsQuarantinedWithoutAWrite` |
| `operator/interrupted_rejoin_leaves_learner.py` | HANG-25 | Covered by `RealProcessEtcdRejoinTest.InterruptedRejoinIsRepeatedAtTheNextStart` |
| `client/slow_sync_blocks_destroy.py` | HANG-26 | Ported to `test_blocked_calls.py::test_destruction_returns_while_syncs_hang`; covered by `ThreadedDiskQueueTest.OneSyncServesAllWritesThatWaitedForASlowOne` |
| `client/suspended_process_locks_spool.py` | HANG-27 | Covered by `ThreadedSpoolDirectoryTest.OpensWhileASuspendedAppHoldsTheDirectoryLock` |
| `client/expired_takes_starve_upload.py` | HANG-28 | Covered by `SpoolTest.TakesThatKeepFailingStarveNoOther` |
| `history/erasures_stall_indexers.py` | HANG-29 | Tool: `measure_erasures_in_a_full_feed.py` |
| `operator/replaced_mixer_keeps_idle_rooms.py` | HANG-30 | Covered by `DuplicateIdTest.MixerHandsOverItsRoomsOnceAnotherProcessKeepsItsId` |
| `operator/moved_stores_unreachable.py` | HANG-31 | Covered by `Placement.StoresThatReturnAtAnUnreachableAddressGetNoGroups` |
| `operator/rotated_secret_refuses_own_disks.py` | HANG-32 | Withdrawn: a new, lost or restored etcd is handled without a command |
| `known/duplicate_id_damages_intact_store.py` | HANG-33 | Withdrawn: a restart beside a dead store needs no operator (S14); the new promise is tested by `Trust.SecondProcessWithTheSameIdCountsAsARestart` |
| `known/obsolete_mark_damages_rebuilt_store.py` | HANG-34 | Withdrawn: a restart beside a dead store needs no operator (S14) |
| `store/add_equal_stores_to_full_cluster.py` | HANG-35 | Covered by `Placement.AddedStoresOfEqualSizeLeaveNoGroupWithTwoFullReplicas` |
| `operator/up_fails_without_last_store.py` | HANG-36 | Covered by `RealProcessUpTest.StartsTheLastStoreWhenItsDirectoryIsLost` |
| `history/deferred_rooms_wait_beside_idle_mixers.py` | HANG-37 | Covered by `Admission.RoomWithoutSeatsMovesToANewMixerThatHasThem` |
| `history/partition_defers_singing_rooms.py` | HANG-37 | Covered by `Admission.RoomWithoutSeatsKeepsTheTakeAndSeatOfAMemberWhoTriesToJoin` |
| `client/thread_limit_aborts_app.py` | HANG-38 | Covered by `DiskQueueTest.DestructionDrainsWhileThreadsAreRefused`, `LibraryLogDeathTest.ARefusedThreadDoesNotAbortTheApp` |
| `operator/unconfirmed_map_blocks_unrelated_takes.py` | HANG-39 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `ClusterRecovery.OtherGroupsRegainThreeCopiesAfterALossOfEtcdAndTwoStoresOfOneGroup` |
| `operator/foreign_disk_after_etcd_loss.py` | HANG-40 | Withdrawn: a new, lost or restored etcd is handled without a command |
| `known/request_gate_stays_closed.py` | HANG-41 | Ported to `test_outdated_stores.py::test_store_answers_after_a_stall_without_etcd_mixers_and_one_peer` |
| `platform/closed_terminal_aborts_sing.py` | HANG-42 | Ported to `test_command_io_errors.py::test_sing_exits_in_order_when_its_terminal_closes` |
| `known/stale_mark_damages_restarted_store.py` | HANG-45 | Ported to `test_outdated_stores.py::test_mixer_that_slept_through_a_rebuild_does_not_discredit_the_rebuilt_store` |
| `api/exit_after_late_dlopen.py` | HANG-47 | Ported to `test_app_exit.py::test_upload_at_exit_after_dlopen` |
| `api/exit_crashes_app.py` | HANG-47 | Ported to `test_app_exit.py::test_exit_during_an_https_request` |
| `operator/rebuild_never_ends_while_rooms_sing.py` | HANG-48 | Covered by `Trust.LongRebuildDoesNotKeepUpdatingThePlacementMap`, `Trust.RebuildOfOpenTakesEndsDuringUpdatesOfTheMapThatMoveNoGroup` |
| `operator/rejoin_beside_old_member.py` | HANG-49 | Ported to `test_etcd_runbooks.py::test_rejoin_names_a_member_of_the_lost_etcd_and_finishes_without_it` |
| `mixer/late_creation_reopens_closed_room.py` | LOSS-1 | Covered by `AdmissionTest.LateCopyOfACreationDoesNotReopenTheRoom` |
| `platform/closed_room_returns_after_etcd_leader_stall.py` | LOSS-1 | Covered by `AdmissionTest.LateCopyOfACreationDoesNotReopenTheRoom` |
| `operator/retention_with_wrong_mixer_clock.py` | LOSS-2 | Covered by `Removal.WrongClockOfTheMixerAndTheSealingStoreDoesNotShortenTheRetention` |
| `platform/retention_deletes_new_take_after_mixer_clock_step.py` | LOSS-2 | Covered by `Removal.WrongClockOfTheMixerAndTheSealingStoreDoesNotShortenTheRetention` |
| `store/retention_with_wrong_mixer_clock.py` | LOSS-2 | Covered by `Removal.WrongClockOfTheMixerAndTheSealingStoreDoesNotShortenTheRetention` |
| `store/hand_back_deletes_last_copy.py` | LOSS-3 | Covered by `LastCopy.FormerReplicaHandsBackWhatNoScrubberHasFoundCorrupt` |
| `api/take_unreadable_after_downtime.py` | LOSS-4 | Covered by `TakeTimelineTest.DelayedStopExtendsNoSegmentPastItsSongOrItsAbandonment`, `ExportTest.ALateStopDoesNotLengthenTheFilesPastTheSong` |
| `mixer/take_grows_during_downtime.py` | LOSS-4 | Covered by `TakeTimelineTest.DelayedStopExtendsNoSegmentPastItsSongOrItsAbandonment`, `TakeEndTest.TakeWithoutASongLengthDoesNotGrowWhileNobodyPlaysIt` |
| `privacy/member_room_time_ruins_take.py` | LOSS-4 | Covered by `RecoveredClockTest.StaleOrFalseEstimateIsRefusedAndADelayedOneIsCorrected` |
| `privacy/upload_flood_blocks_seal.py` | LOSS-5 | Covered by `Quota.UploadsOfTooManyBlobsOrBytesAreRefusedForThatMemberAlone` |
| `privacy/upload_flood_blocks_store_restart.py` | LOSS-5 | Covered by `Quota.UploadsOfTooManyBlobsOrBytesAreRefusedForThatMemberAlone` |
| `privacy/oversized_declarations_block_revisions.py` | LOSS-6 | Covered by `Quota.OversizedDeclarationsCountAsUndeclaredAndStopNoRevision` |
| `known/revision_lacks_frames_after_rollback.py` | LOSS-7 | Covered by `HiddenRollback.FirstRevisionHasAnUpload` |
| `client/previous_library_leave_after_relaunch.py` | LOSS-8 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `client/previous_library_leave_closes_window.py` | LOSS-8 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `client/previous_library_replaced_client_leaves.py` | LOSS-8 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `client/replaced_client_leaves.py` | LOSS-8 | Covered by `OutageTest.LeaveOfAReplacedAppDoesNotUnseatItsSuccessor`, `InstanceTest.ReplacedInstanceSendsNoCommand` |
| `mixer/replaced_instance_leave_evicts_successor.py` | LOSS-8 | Covered by `OutageTest.LeaveOfAReplacedAppDoesNotUnseatItsSuccessor`, `InstanceTest.ReplacedInstanceSendsNoCommand` |
| `client/replaced_client_resumes.py` | LOSS-9 | Covered by `InstanceTest.OnlyTheNewestInstanceResumes` |
| `history/replaced_instance_resumes.py` | LOSS-9 | Covered by `InstanceTest.OnlyTheNewestInstanceResumes` |
| `mixer/replaced_instance_resumes.py` | LOSS-9 | Covered by `InstanceTest.OnlyTheNewestInstanceResumes` |
| `privacy/replaced_instance_resumes.py` | LOSS-9 | Covered by `InstanceTest.OnlyTheNewestInstanceResumes` |
| `client/upload_over_other_device.py` | LOSS-10 | Covered by `UploadPermissionTest.FramesAtPositionsThatAnotherRunSavedAreRefused` |
| `history/replaced_device_upload.py` | LOSS-10 | Covered by `UploadPermissionTest.FramesAtPositionsThatAnotherRunSavedAreRefused` |
| `client/upload_accepts_foreign_reply.py` | LOSS-11 | Covered by `CoordinatorPoolTest.SuccessStatusWithAForeignBodyIsAnUnknownOutcome` |
| `api/feed_lost_at_etcd_restart.py` | LOSS-12 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after`; covered by `EventFeedTest.CursorSurvivesAnEtcdRestartAfterAQuietPeriod` |
| `history/feed_lost_at_etcd_restart.py` | LOSS-12 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after`; covered by `EventFeedTest.CursorSurvivesAnEtcdRestartAfterAQuietPeriod` |
| `api/feed_lost_at_rolling_restart.py` | LOSS-13 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after`; covered by `EventFeedTest.CursorSurvivesRestartsThatWaitOnlyForReadiness` |
| `history/feed_lost_at_restart_of_six.py` | LOSS-13 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after` |
| `history/feed_lost_at_rolling_restart.py` | LOSS-13 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after`; covered by `EventFeedTest.CursorSurvivesRestartsThatWaitOnlyForReadiness` |
| `operator/restored_store_up_without_chunks.py` | LOSS-14 | Covered by `LastCopy.StoreWhoseIndexIsNewerThanItsFilesIsActiveOnlyOnceItIsRepaired` |
| `known/seek_lost_with_etcd_and_mixers.py` | LOSS-15 | Covered by `UploadPermissionTest.TakeThatTheStoresRecoveredAcceptsASegmentThatTheyMissed` |
| `privacy/frames_refused_after_33_joins.py` | LOSS-16 | Covered by `RoomLimitTest.EveryAdmittedRunCanDeclareAndUnmute` |
| `known/kill_with_full_spool_disk.py` | LOSS-17 | Ported to `test_spool_recovery.py::test_kill_with_one_full_filesystem_loses_nothing` |
| `known/kill_with_hung_disk_and_full_memory.py` | LOSS-17 | Ported to `test_spool_recovery.py::test_kill_without_any_usable_filesystem_reports_an_unknown_end` (the outcome has changed: the upload reports an unknown end, and no count) |
| `known/kill_without_any_space.py` | LOSS-17 | Ported to `test_spool_recovery.py::test_kill_without_any_usable_filesystem_reports_an_unknown_end` (the outcome has changed: the upload reports an unknown end, and no count) |
| `known/kill_without_inodes.py` | LOSS-17 | Ported to `test_spool_recovery.py::test_kill_without_any_usable_filesystem_reports_an_unknown_end` (the outcome has changed: the upload reports an unknown end, and no count) |
| `client/sync_errors_make_spool_unreadable.py` | LOSS-20 | Covered by `SpoolTest.FailedSyncsDoNotGrowTheLog` |
| `client/upload_keeps_to_wrong_clock_coordinator.py` | LOSS-21 | Covered by `CoordinatorPoolTest.RetryLeavesACoordinatorWhoseRefusalCanBeItsOwn` |
| `client/upload_expired_by_one_machine_clock.py` | LOSS-22 | Covered by `UploadPermissionTest.WrongClocksThatDatedTheRoomDoNotEndTheUploadPeriod` |
| `mixer/previous_client_stalls_after_mute.py` | LOSS-23 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `operator/feed_lost_when_indexers_are_retired.py` | LOSS-26 | Covered by `EventFeedTest.CursorSurvivesTheReplacementOfAllIndexers` |
| `history/copied_events_lost_while_source_is_down.py` | LOSS-27 | Covered by `EventFeedTest.CursorSurvivesIfTheOnlyConnectedIndexerRestartsAfterCompacting`, `EventFeedTest.CursorSurvivesTheLossOfAllCoordinatorsAndOfEtcdsHistory` |
| `history/feed_lost_after_cut_from_etcd.py` | LOSS-27 | Covered by `EventFeedTest.CommandsDuringALongCutOfAllCoordinatorsFromEtcdKeepTheirEvents` |
| `history/feed_lost_at_restart_after_compaction.py` | LOSS-27 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after`; covered by `EventFeedTest.CursorSurvivesIfTheOnlyConnectedIndexerRestartsAfterCompacting` |
| `history/feed_lost_at_restart_during_cut.py` | LOSS-27 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after` |
| `history/feed_lost_beside_fourth_coordinator.py` | LOSS-27 | Covered by `EventFeedTest.CursorSurvivesTheLossOfAllCoordinatorsAndOfEtcdsHistory`, `EventFeedTest.IndexerThatMissedRevisionsServesTheirEvents` |
| `client/wrong_clock_drops_unreadable_file.py` | LOSS-28 | Covered by `SpoolTest.AnUnreadableFileIsGivenUpOnlyIfACoordinatorRefusesTheTakeToo` |
| `client/long_backlog_stalls_short_uploads.py` | LOSS-29 | Covered by `SpoolTest.APacedUploadOfALongBacklogStaysWithinTheStoresChunkQuota` |
| `client/rejected_token_drops_declaration.py` | LOSS-30 | Covered by `SpoolTest.AnExpiredDeclarationWhoseTokenIsRejectedWaitsForTheNextLaunch` |
| `client/retired_token_behind_gateway_without_date.py` | LOSS-30 | Covered by `CoordinatorPoolTest.ReadsTheServerTimeFromARejectionWithoutADateHeader`, `UploadPermissionTest.TheRejectionOfATokenHasTheServerTimeInItsBody` |
| `client/retired_token_keeps_upload_unavailable.py` | LOSS-30 | Covered by `SpoolTest.ARejectedDeclarationStaysPendingUnlessItHasExpiredByBothClocks`, `SpoolTest.ManyExpiredLogsWithRejectedTokensDoNotDelayLaterLaunches` |
| `operator/old_etcd_member_takes_over.py` | LOSS-31 | Ported to `test_etcd_runbooks.py::test_old_member_that_returns_does_not_take_over_the_new_etcd` |
| `known/former_primary_replaces_timeline.py` | LOSS-32 | Covered by `Revision.FormerPrimaryDoesNotReplaceALaterSavedTimeline` |
| `history/former_primary_saves_replaced_device.py` | LOSS-33 | Ported to `test_partitioned_primary.py::test_every_frame_that_either_device_of_a_user_counts_as_saved_is_in_the_take` |
| `history/restarted_stores_renew_lease.py` | LOSS-33 | Covered by `SaveFenceTest.FenceSurvivesRestartsAndARollback` |
| `history/resumed_indexer_skips_events.py` | LOSS-34 | Covered by `RealProcessEtcdWatchTest.StalledWatchSkipsNoCompactedWrite` |
| `history/feed_lost_after_cut_under_load.py` | LOSS-35 | Covered by `EventFeedTest.CommandsDuringALongCutOfAllCoordinatorsFromEtcdKeepTheirEvents` |
| `client/checkpoints_fill_spool_on_slow_disk.py` | LOSS-36 | Covered by `SpoolTest.CheckpointsOnASlowDiskLeaveTheSpaceToTheFrames` |
| `client/checkpoints_fill_spool_under_noise_gate.py` | LOSS-36 | Covered by `SpoolTest.TheCheckpointsOfATakeWithManyGapsLeaveTheSpaceToItsFrames` |
| `operator/damaged_directory_deleted_with_last_copy.py` | LOSS-37 | Covered by `Removal.QuarantinedFilesAreKeptOnlyIfAChunkWasLostAfterTheQuarantine` |
| `history/lease_survives_new_placement.py` | LOSS-38 | Covered by `SaveFenceTest.ThreeCutOffMixersSaveNothingAfterAMuteInTheRecoveredRoom`, `SaveFenceTest.BothDevicesKeepTheirAcknowledgedFramesAfterASecondJoin`. Without a member's clock, the mute waits for the singer ([SEC-22](bugs/bug-SEC-22-mute-after-clock-skip.md)) |
| `history/lease_beside_previous_successor.py` | LOSS-39 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `history/lease_renewed_by_other_rooms_heartbeats.py` | LOSS-40 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `client/upload_blocked_by_one_machine_clock.py` | LOSS-41 | Covered by `UploadPermissionTest.ClocksThatWereAheadDoNotBlockUploadsAfterTheirCorrection` |
| `history/leave_skips_capture_check.py` | LOSS-42 | Covered by `SaveFenceTest.OnlyTheRunsOwnLeaveEndsACaptureWithoutStores` |
| `operator/cursor_conflict_in_upgrade.py` | LOSS-43 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `history/export_sync_error_exit_status.py` | LOSS-44 | Ported to `test_command_io_errors.py::test_export_exits_with_1_after_a_failed_sync` |
| `known/new_data_directory_not_synced.py` | LOSS-44 | Ported to `test_store_faults.py::test_new_data_directory_is_synced_in_its_parent` |
| `mixer/relayed_seek_ignored_by_mix_thread.py` | MISS-1 | Covered by `Announcements.ExtendATimelineWhateverTheWireTypesOfOtherFields` |
| `mixer/one_member_cut_from_primary.py` | MISS-2 | Covered by `RelayTest.GapIsWithinTheLimitUpToARoundTripOf180Milliseconds` |
| `history/rack_lost_after_rebalancing.py` | MISS-3 | Covered by `AdmissionTest.FreeSeatsAreKeptForTheExcessOfOtherMixers`, `Admission.MixersReturnToTheirSeatLimitsAfterARackIsLostBeforeRebalancing` |
| `history/rack_restart_overadmits.py` | MISS-3 | Covered by `AdmissionTest.FreeSeatsAreKeptForTheExcessOfOtherMixers`, `Admission.MixersReturnToTheirSeatLimitsAfterARackIsLostBeforeRebalancing` |
| `mixer/restarted_mixer_overadmits.py` | MISS-3 | Covered by `Admission.ReplacementMixerKeepsItsSeatsForTheRoomsOfOverloadedPeers` |
| `mixer/drain_exceeds_seat_limit.py` | MISS-4 | Covered by `Admission.DrainWaitsUntilAPeerIsBelowItsSeatLimit` |
| `operator/drain_ignores_seat_limit.py` | MISS-4 | Covered by `Admission.DrainWaitsUntilAPeerIsBelowItsSeatLimit` |
| `operator/drain_overloads_one_mixer.py` | MISS-4 | Covered by `Admission.DrainWaitsUntilAPeerIsBelowItsSeatLimit` |
| `mixer/last_mixer_admits_without_standby.py` | MISS-5 | Covered by `Admission.LastMixerAdmitsRoomsOnlyOnceTheOthersAreRetired` |
| `overload/tunnels_overload_admitted_mixer.py` | MISS-6 | Tool: `measure_tunnel_overload.py` |
| `known/any_profile_voices_silent.py` | MISS-7 | Covered by `FallbackLimitTest.LimitFollowsTheUnusedSeatCount` |
| `known/predictive_voices_silent_after_failover.py` | MISS-7 | Covered by `MixRoomTest.FullThreadMixesAnOffProfileFrameOnlyIfTheRoomPaysForIt`, `FallbackLimitTest.LimitFollowsTheUnusedSeatCount` (the script still fails: a sender outside the room's codec profile is mixed only in unused time, which is now a documented limit) |
| `known/high_latency_singer_misses_start.py` | MISS-11 | Covered by `OutageTest.StemIsIncompleteIfTheDeviceLatencyHidTheStartOfASegment` (now a limit that the app is told of) |
| `overload/xdp_ring_overflows_in_tolerated_stall.py` | MISS-12 | Tool: `measure_xdp_ring_overflow.py` |
| `overload/control_thread_starved_at_stop_wave.py` | MISS-13 | Tool: `measure_starved_control_thread.py` |
| `mixer/gain_slider_starves_other_members.py` | MISS-14 | Covered by `CommandRulesTest.QuietMembersAllSendAtOnceBesideAFlood` |
| `privacy/join_flood_starves_newcomer.py` | MISS-14 | Covered by `CommandRulesTest.QuietMembersAllSendAtOnceBesideAFlood` |
| `history/refused_room_stays_open.py` | MISS-15 | Covered by `AdmissionTest.ClosingARefusedRoomIsRetried`, `AdmissionTest.OfferDeliveredLongAfterTheRefusalCreatesNoRoom` |
| `api/close_retry_not_found.py` | MISS-16 | Covered by `ClosedRoomTest.RetriesGetTheFirstResultAfterTheRecordIsDeleted` |
| `api/hedged_creation_refused.py` | MISS-16 | Covered by `AdmissionTest.HedgedAttemptIsAdmittedAndALateOneReturnsItsRoom` |
| `api/unavailable_erasure_has_effect.py` | MISS-17 | Covered by `ErasureTest.UnavailableMeansNoEffect` |
| `api/history_copy_abandoned.py` | MISS-18 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after` |
| `history/removed_singer_keeps_recording.py` | MISS-19 | Covered by `OutageTest.SingerWhoIsRemovedWhileOnlineGivesUpNoFrame` |
| `mixer/paused_take_skips_grace_period.py` | MISS-20 | Covered by `TakeEndTest.GracePeriodOfAPausedTakeCountsFromItsStop` |
| `mixer/room_closes_at_song_end.py` | MISS-20 | Covered by `TakeEndTest.EmptyRoomStaysOpenForTwoMinutesAfterItsTake` |
| `api/steady_download_cut.py` | MISS-21 | Covered by `HttpTest.ClosesADownloadOnlyIfItsClientStopsReading` |
| `platform/steady_slow_download_is_cut.py` | MISS-21 | Covered by `HttpTest.ClosesADownloadOnlyIfItsClientStopsReading` |
| `api/export_fails_past_four_hours.py` | MISS-22 | Covered by `TakeApiTest.FramesAreReadableAtEveryPositionThatAnUploadCanHave` |
| `api/wav_cache_memory.py` | MISS-23 | Covered by `SlowExportTest.AWavFileReportsTheMemoryThatItRetains` |
| `api/common_audio_files.py` | MISS-24 | Covered by `AudioFileTest.Reads32BitFlacOnlyIfItIsIntact`, `AudioFormatTest.IsWholeAndAlignedLikeWav` (formats M4a, WebmOpus and Flac) |
| `api/valid_file_refused.py` | MISS-24 | Covered by `AudioFileTest.SkipsATagWithALargeCover`, `AudioFormatTest.IsWholeAndAlignedLikeWav` (format StreamedAiff) |
| `client/bitrate_on_jittery_link.py` | MISS-25 | Covered by `ClientLinkTest.JitterKeepsTheUplinkWithinItsRates` |
| `client/omitted_repeats_raise_concealment.py` | MISS-25 | Covered by `ClientLinkTest.RepeatsRepairLossWithJitterAndALongRoundTrip` |
| `client/device_error_with_large_blocks.py` | MISS-26 | Covered by `SampleRateMonitorTest.JudgesADeviceWithLargeBlocksAndJitter` |
| `known/unfollowed_card_raises_no_error.py` | MISS-26 | Covered by `DeviceTest.ACardJustWithinTheErrorLimitIsFollowed` |
| `client/offline_right_after_join.py` | MISS-27 | Covered by `OutageTest.SessionEndsIfTheDeviceGoesOfflineBeforeAMixerHasAnswered` |
| `mixer/libopus_concealment_never_fades.py` | MISS-28 | Covered by `MixEngineTest.ConcealmentOfALongNoteIsSilentWithinHalfASecond` |
| `operator/drain_of_down_store_refused.py` | MISS-29 | Covered by `Placement.DrainOfAStoreThatIsDownDeclaresItLostUntilItReturns` |
| `operator/replaced_store_stays_drained.py` | MISS-29 | Covered by `Placement.NewDiskEndsADrainButARestartDoesNot` |
| `store/drain_down_store_refused.py` | MISS-29 | Covered by `Placement.DrainOfAStoreThatIsDownDeclaresItLostUntilItReturns` |
| `store/restart_beside_dead_leader.py` | MISS-30 | Covered by `Placement.DeadLeaderIsAbsentAfterTheAbsentTimeout` (its limit of 15 s on reads was S14) |
| `store/take_revised_event_late.py` | MISS-30 | Covered by `SealerCrash.RevisionKeyIsDeletedWithin30SecondsOfTheUpload` |
| `operator/up_deletes_foreign_client_file.py` | MISS-31 | Covered by `RealProcessUpTest.ReplacesAndRemovesOnlyItsOwnClientFile` |
| `operator/start_afresh_keeps_takes.py` | MISS-32 | Covered by `Trust.OperatorCanStartAfreshOnEmptyDirectories` |
| `gap_on_recorded_links.toml` | MISS-39 | Covered by `SlowPromisedLimitTest.GapBehindADelaySpikeThatDrainsSlowly` (a known issue) |
| `history/large_rack_has_no_standbys.py` | MISS-40 | Covered by `PeerSet.EveryMixerOfALargeRackHasTwoPeersInOtherRacks` |
| `history/tunnel_singer_silent_in_drain.py` | MISS-41 | Covered by `SingingRoom.DrainWaitsForAMemberWhoIsSlowToReachTheTarget` |
| `operator/corrupt_chunks_raise_no_alert.py` | MISS-43 | Covered by `Fault.TruncatedChunkIsCountedWhetherARepairOrAReadReplacesIt` |
| `operator/failed_start_consumes_accept_data_loss.py` | MISS-45 | Covered by `RealProcessCommandTest.StoreThatFailsToStartKeepsItsAcceptDataLossFile` |
| `history/commands_fail_in_empty_room_failover.py` | MISS-47 | Covered by `RoomWithoutConnectedMembersTest.CommandAppliesWithinTwoSecondsOfACrash` |
| `history/slow_etcd_cut_in_large_cluster.py` | MISS-48 | Covered by `SlowControlPlaneLimitTest.PrimaryCutFromEtcdInALargeCluster` (a known issue) |
| `operator/corrupt_index_ends_drain.py` | MISS-49 | Covered by `Placement.QuarantineDoesNotEndADrain` |
| `history/standby_stays_in_primary_rack.py` | MISS-50 | Covered by `Admission.StandbysLeaveTheRackOfANewPrimary` |
| `mixer/muted_singer_on_slow_uplink.py` | MISS-51 | Tool: `measure_backlog_after_late_mute.py` |
| `history/cursor_conflict_while_indexer_paused.py` | MISS-52 | Ported to `test_event_feed.py::test_cursor_returns_every_event_after` |
| `api/streamed_files_refused.py` | MISS-53 | Covered by `AudioFileTest.ReadsFilesThatSoxWroteToAPipe`, `AudioFormatTest.IsWholeAndAlignedLikeWav` (format StreamedRf64) |
| `client/expired_missed_take_stays_in_spool.py` | MISS-58 | Covered by `SpoolTest.GivesUpAMissedTakeAfterTheUploadPeriodOfItsRun` |
| `history/rooms_stay_on_mixers_without_etcd.py` | MISS-60 | Covered by `Admission.FullStandbyTakesARoomFromAnUnregisteredPrimaryOnlyForACommand` |
| `client/shared_spool_exceeds_limit.py` | MISS-63 | Covered by `SpoolTest.TheLimitIncludesTheFilesOfOtherApps` |
| `client/client_after_upload_skips_spool.py` | MISS-64 | Ported to `test_spool_recovery.py::test_client_that_follows_a_short_upload_sends_the_rest_of_the_spool` |
| `client/empty_spool_upload_exceeds_timeout.py` | MISS-64 | Ported to `test_blocked_calls.py::test_upload_of_an_empty_spool_returns_while_syncs_hang` |
| `client/hung_directory_exceeds_timeout.py` | MISS-64 | Ported to `test_blocked_calls.py::test_upload_returns_while_a_directory_listing_hangs` |
| `client/upload_exceeds_timeout.py` | MISS-64 | Ported to `test_blocked_calls.py::test_offline_upload_returns_while_syncs_hang`; covered by `SpoolTest.ARecoveryPastItsDeadlineChangesNothing`, `ThreadedSpoolDirectoryTest.ReadsNoFileAfterItsDeadline` |
| `operator/etcd_lost_runbook_fails.py` | MISS-65 | Ported to `test_etcd_runbooks.py::test_runbook_starts_every_member_of_a_new_etcd` |
| `history/open_take_during_etcd_stall.py` | MISS-67 | Covered by `TakeApiTest.OpenTakeIsShownAfterAStallOfEtcd` |
| `history/drain_leaves_no_standby.py` | MISS-68 | Covered by `Admission.DrainOfTheOnlyOtherRackMovesTheStandbysToThePrimarysRack` |
| `history/cut_after_two_moves.py` | MISS-69 | Covered by `RelayTest.LastingAlarmNeitherMovesTheRoomNorRaisesAnotherMembersUplink` (saving no longer waits for a move) |
| `history/last_mixer_stops_saving_without_etcd.py` | MISS-70 | Covered by `SaveFenceTest.PrimarySavesWithoutEtcdAfterBothStandbysCrashAndTwoStoresRestart` |
| `history/full_queue_taken_for_longer_route.py` | MISS-73 | Covered by `ClientLinkTest.AFullQueueThatWasTakenForALongerRouteLowersTheBitrate` |
| `history/fence_stays_beside_previous_mixers.py` | MISS-74 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `history/failover_to_distant_standby.py` | MISS-75 | Covered by `SingingRoom.FailoverToAMoreDistantStandby` (a known issue) |
| `client/checkpoints_exceed_spool_limit.py` | MISS-76 | Covered by `SpoolTest.CheckpointsOfTakesPastTheLimitStayWithinIt` |
| `history/rejoin_refused_after_drains.py` | MISS-77 | Withdrawn: a second join succeeds while two of the room's stores are down |
| `history/rejoin_refused_after_primary_drains.py` | MISS-78 | Withdrawn: a second join succeeds while two of the room's stores are down |
| `history/lease_beside_previous_stores.py` | MISS-79 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `operator/drain_ends_at_reboot.py` | MISS-82 | Covered by `Placement.DrainOutlastsTheRemovalOfItsStoreUnlessTheDiskIsNew` |
| `api/pause_past_song_end.py` | MISS-83 | Covered by `TakeEndTest.OnlyAPausePastTheSongsEndStopsTheTake` |
| `history/grace_period_restarts_after_recovery.py` | MISS-85 | Covered by `TakeEndTest.GracePeriodRestartsAfterARecovery` (a known issue) |
| `history/restarted_store_never_verified.py` | MISS-87 | Covered by `SaveFenceTest.LastMixerSavesWithoutEtcdAndOneStore`, `SaveFenceTest.PrimarySavesWithoutEtcdAfterBothStandbysCrashAndTwoStoresRestart` |
| `known/timeline_passes_song_end.py` | MISS-88 | Ported to `test_song_end.py::test_timeline_ends_with_the_song_although_the_mixers_were_frozen` |
| `client/own_mute_lost_in_suspension.py` | SEC-1 | Covered by `InstanceTest.OwnMuteOutlastsASeatTimeout` |
| `history/own_mute_lost_offline.py` | SEC-1 | Covered by `InstanceTest.OwnMuteOutlastsASeatTimeout` |
| `mixer/own_mute_lost_with_seat.py` | SEC-1 | Covered by `InstanceTest.OwnMuteOutlastsASeatTimeout` |
| `privacy/own_mute_lost_after_outage.py` | SEC-1 | Covered by `InstanceTest.OwnMuteOutlastsASeatTimeout` |
| `api/erased_user_in_join_grant.py` | SEC-2 | Covered by `ErasureTest.LeavesNoIdInAGrantOrInEtcdAndKeepsTheRevocationAndTheMute` |
| `history/erased_user_in_join_grant.py` | SEC-2 | Covered by `ErasureTest.LeavesNoIdInAGrantOrInEtcdAndKeepsTheRevocationAndTheMute` |
| `known/erased_user_left_in_etcd.py` | SEC-2 | Covered by `ErasureTest.LeavesNoIdInAGrantOrInEtcdAndKeepsTheRevocationAndTheMute` |
| `privacy/erased_user_in_join_grant.py` | SEC-2 | Covered by `ErasureTest.LeavesNoIdInAGrantOrInEtcdAndKeepsTheRevocationAndTheMute` |
| `api/erased_user_in_stale_feed.py` | SEC-3 | Covered by `ErasureTest.IndexerThatIsCutFromEtcdDoesNotServeTheId` |
| `privacy/erased_id_in_cut_off_feed.py` | SEC-3 | Covered by `ErasureTest.IndexerThatIsCutFromEtcdDoesNotServeTheId` |
| `privacy/forged_hellos_lock_out_room.py` | SEC-4 | Covered by `MixThreadPairTest.HellosOfOtherSendersDoNotLockOutAMember` |
| `known/mute_after_seal_ignored.py` | SEC-5 | Covered by `UploadPermissionTest.MuteAndUnmuteAfterTheSealApplyAtOnceAndOutlastTheRoom` |
| `known/muted_frames_saved_under_unknown_segment.py` | SEC-6 | Covered by `MixRoomTest.SavesADeclarationButNoFutureOrUnpermittedPosition`, `CaptureWindowsTest.PermitExcludesEveryMutedPeriodExceptItsSkew` |
| `privacy/muted_audio_saved_after_unmute.py` | SEC-6 | Covered by `MixRoomTest.SavesADeclarationButNoFutureOrUnpermittedPosition`, `CaptureWindowsTest.PermitExcludesEveryMutedPeriodExceptItsSkew` |
| `known/audio_saved_just_after_mute.py` | SEC-7 | Covered by `OutageTest.MuteThatArrivesLateSavesNothingPastTheSkewAndIsNoLoss`, `OutageTest.SingerWhoIsMutedWhileOfflineAddsNothingAfterTheMute` |
| `privacy/upload_ahead_outlasts_removal.py` | SEC-7 | Covered by `UploadPermissionTest.FramesUploadedAheadDoNotOutlastARemoval` |
| `client/muted_speech_leaks.py` | SEC-8 | Covered by `DeviceTest.SoundThatReachedAMutedMicrophoneIsNotSentAfterTheUnmute` |
| `known/mute_lost_with_etcd_and_mixers.py` | SEC-9 | Covered by `UploadPermissionTest.AcknowledgedMuteOutlivesEtcdTheMixersAndAPowerLossOfTheStores` |
| `privacy/listener_epochs_disrupt_mix.py` | SEC-10 | Covered by `MixThreadPairTest.EpochThatALiveMixerHasNotIssuedIsIgnored` |
| `privacy/listener_handovers_stall_take.py` | SEC-10 | Covered by `MixThreadPairTest.HealthReportMovesTheRoomOnlyIfThePrimaryConfirmsIt`, `UnsettledSingerTest.FrequentHandoversDoNotPreventTheSeal` |
| `privacy/closed_room_admits_new_user.py` | SEC-11 | Covered by `InstanceTest.ClosedRoomAdmitsOnlyAnInstanceThatTimedOut` |
| `known/erased_audio_left_in_damaged_directory.py` | SEC-12 | Ported to `test_store_faults.py::test_erasure_is_complete_only_without_quarantined_audio` (the outcome has changed: after a peer's restart the directory stays, and erasures say so) |
| `known/erased_user_hash_left_on_stores.py` | SEC-12 | Covered by `ThreadedDisk.HashOfAnErasedOrDeletedUserLeavesEveryFile` |
| `known/restart_in_rebuild_keeps_damaged_directory.py` | SEC-12 | Covered by `Removal.RestartKeepsQuarantinedFilesOnlyBeforeTheComparisonWithVerifiedPeers` |
| `operator/old_lost_chunk_keeps_damaged_directory.py` | SEC-12 | Ported to `test_store_faults.py::test_quarantined_files_are_deleted_although_an_earlier_take_lost_chunks` |
| `operator/restart_beside_unverified_peer_keeps_damaged_directory.py` | SEC-12 | Ported to `test_store_faults.py::test_erasure_is_complete_only_without_quarantined_audio` (the same changed outcome) |
| `operator/upgrade_keeps_plain_user_ids.py` | SEC-13 | Not covered: the changelog still has these steps for etcd data of 0.1.0, but CI has no such data |
| `operator/lost_index_files_not_quarantined.py` | SEC-16 | Covered by `ThreadedDisk.IndexWithoutItsCurrentFileIsQuarantined` |
| `operator/rollback_undoes_removal.py` | SEC-17 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `operator/rollback_undoes_removal_of_erased_user.py` | SEC-17 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `history/mute_ignored_while_etcd_fails.py` | SEC-18 | Covered by `UploadPermissionTest.WithoutEtcdOnlyFramesUpToTheStopAreDecided` |
| `history/unmute_ignored_while_etcd_fails.py` | SEC-18 | Covered by `UploadPermissionTest.WithoutEtcdOnlyFramesUpToTheStopAreDecided` |
| `history/former_primary_saves_muted_singer.py` | SEC-19 | Ported to `test_partitioned_primary.py::test_no_frame_after_a_command_is_saved` |
| `history/former_primary_saves_into_closed_room.py` | SEC-20 | Ported to `test_partitioned_primary.py::test_no_frame_after_a_command_is_saved` |
| `history/lease_beside_unrelated_previous_peer.py` | SEC-21 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `known/deletion_undone_by_rollback.py` | WRONG-1 | Covered by `HiddenRollback.DeletedTakeDoesNotReturn` |
| `known/keeper_returns_after_deletion.py` | WRONG-1 | Covered by `HiddenRollback.DeletedTakeDoesNotReturnAfterALossOfEtcdAndTheClient` |
| `known/revision_reused_after_rollback.py` | WRONG-2 | Covered by `HiddenRollback.CommittedRevisionDoesNotGoBack`, `HiddenRollback.RevisionsKeepTheirNumbersAndContentAfterALossOfEtcdAndTheSealer` |
| `known/revision_changes_after_etcd_loss.py` | WRONG-3 | Covered by `EtcdLoss.RevisionThatWonBeforeTheLossKeepsItsContent` |
| `operator/restore_over_existing_files_undetected.py` | WRONG-4 | Covered by `ThreadedDisk.BackupUnpackedOverNewerFilesOpensAsThatBackup` |
| `operator/accepted_loss_gives_up_last_replica.py` | WRONG-5 | Covered by `Trust.StoresThatAcceptALossWaitForTheLastReplica` |
| `operator/empty_stores_create_map_after_etcd_loss.py` | WRONG-6 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `ClusterRecovery.EmptyStoresFormNoClusterWithoutACommand` |
| `operator/marker_lost_at_secret_rotation.py` | WRONG-6 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `ClusterRecovery.EmptyStoresFormNoClusterWithoutACommand` |
| `operator/missed_mounts_form_new_cluster.py` | WRONG-6 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `ClusterRecovery.EmptyStoresFormNoClusterWithoutACommand` |
| `operator/new_machines_form_new_cluster.py` | WRONG-6 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `ClusterRecovery.EmptyStoresFormNoClusterWithoutACommand` |
| `client/spool_read_error.py` | WRONG-7 | Ported to `test_spool_recovery.py::test_upload_command_fails_on_a_read_error_and_the_next_one_completes` |
| `client/spool_tail_damage.py` | WRONG-8 | Ported to `test_spool_recovery.py::test_damage_to_the_end_of_the_log_is_reported` |
| `client/full_shared_memory_gives_false_loss.py` | WRONG-9 | Ported to `test_spool_recovery.py::test_kill_with_one_full_filesystem_loses_nothing` |
| `client/read_only_disk_gives_false_loss.py` | WRONG-9 | Ported to `test_spool_recovery.py::test_files_that_cannot_be_removed_cause_no_false_loss`; covered by `ThreadedSpoolDirectoryTest.KeepsTheVolatileCopyUntilTheDiskCopyIsRemoved` |
| `known/failed_spool_disk_gives_complete_stem.py` | WRONG-9 | Ported to `test_spool_recovery.py::test_kill_with_a_hung_disk_loses_nothing`; covered by `SpoolTest.AKillAfterFailedWritesIsAnErrorAndDeclaresNothing` |
| `known/kill_and_reboot_reports_loss.py` | WRONG-9 | Ported to `test_spool_recovery.py::test_kill_and_orderly_reboot_lose_nothing`, `test_spool_recovery.py::test_kill_with_a_hung_disk_and_a_reboot_reports_an_unknown_end` (after the hang, the upload now reports an unknown end) |
| `known/power_loss_gives_short_complete_stem.py` | WRONG-9 | Covered by `SpoolTest.APowerLossDuringATakeIsAnErrorAndDeclaresNothing` |
| `client/disk_full_before_take.py` | WRONG-10 | Covered by `SpoolTest.AKillWithAFullOrHungDiskLosesNothing`, `SpoolTest.ARebootAfterATakeOnAFullDiskIsAnError` |
| `operator/upgrade_marks_short_stem_complete.py` | WRONG-11 | Covered by `InstanceTest.UnconfirmedRunOfTheFirstReleaseStaysUndeclared` |
| `platform/transient_read_error_seals_empty_take.py` | WRONG-12 | Covered by `LastCopy.SealWaitsForTheEndOfReadErrors` |
| `store/data_loss_after_staggered_restart.py` | WRONG-13 | Covered by `LastCopy.TakesAreReadableWhileAllTheirCopiesAreOnFormerReplicas` |
| `api/fragmented_stem_silent.py` | WRONG-14 | Covered by `TakeApiTest.AFragmentedStemListsEveryRange`, `RevisionDownloadTest.AFragmentedStemIsRenderedToItsEnd` |
| `privacy/fragmented_stem_cut_in_download.py` | WRONG-14 | Covered by `TakeApiTest.AFragmentedStemListsEveryRange`, `RevisionDownloadTest.AFragmentedStemIsRenderedToItsEnd` |
| `api/pass_choice_ignored.py` | WRONG-15 | Covered by `ExportTest.ALaterChoiceWinsOnlyWhereItsPassHasFrames` |
| `api/flac_export_truncated.py` | WRONG-16 | Ported to `test_command_io_errors.py::test_export_leaves_no_stem_if_the_last_bytes_of_a_flac_file_do_not_fit` |
| `api/take_longer_than_song.py` | WRONG-17 | Ported to `test_song_end.py::test_nothing_past_the_end_is_saved_while_etcd_delays_the_stop` |
| `history/take_runs_past_song_end.py` | WRONG-17 | Ported to `test_song_end.py::test_nothing_past_the_end_is_saved_after_a_seek_to_the_last_frames`, `test_song_end.py::test_nothing_past_the_end_is_saved_while_etcd_delays_the_stop` |
| `mixer/previous_client_saves_talk_after_song.py` | WRONG-17 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `mixer/song_end_missed_without_etcd.py` | WRONG-17 | Ported to `test_song_end.py::test_nothing_past_the_end_is_saved_while_etcd_delays_the_stop` |
| `mixer/delayed_rejoin_rewinds_room_clock.py` | WRONG-18 | Covered by `RecoveredClockTest.StaleOrFalseEstimateIsRefusedAndADelayedOneIsCorrected` |
| `api/feed_gap_after_history_copy.py` | WRONG-19 | Covered by `EventFeedTest.IndexerThatMissedRevisionsServesTheirEvents`, `StoredEventsTest.RandomFaultsLoseNoEventAndRestoreNoErasedUser` |
| `platform/restarted_indexer_copies_incomplete_events.py` | WRONG-19 | Covered by `EventFeedTest.IndexerThatMissedRevisionsServesTheirEvents`, `StoredEventsTest.RandomFaultsLoseNoEventAndRestoreNoErasedUser` |
| `api/cursor_accepted_after_etcd_loss.py` | WRONG-20 | Covered by `EventFeedTest.CursorAndEventsOfALostEtcdAreNotServed` |
| `platform/event_feed_replays_old_events_after_new_etcd.py` | WRONG-20 | Covered by `EventFeedTest.CursorAndEventsOfALostEtcdAreNotServed` |
| `api/stale_room_list.py` | WRONG-21 | Covered by `EventFeedTest.IndexerThatIsCutFromEtcdAnswersNothingFromItsIndex` |
| `history/stale_room_list.py` | WRONG-21 | Covered by `EventFeedTest.IndexerThatIsCutFromEtcdAnswersNothingFromItsIndex` |
| `platform/etcd_leader_log_stall_gives_stale_answers.py` | WRONG-21 | Ported to `test_stalled_etcd.py::test_no_coordinator_answers_from_an_old_index` |
| `platform/room_watch_down_while_lease_renews.py` | WRONG-21 | Ported to `test_stalled_etcd.py::test_no_coordinator_answers_from_an_old_index` |
| `api/erasure_complete_with_seat.py` | WRONG-22 | Covered by `ErasureTest.IsIncompleteOnAnIndexerThatHasNotYetSeenTheSeat` |
| `privacy/erasure_complete_during_etcd_pause.py` | WRONG-22 | Ported to `test_stalled_etcd.py::test_erasure_is_complete_only_without_a_seat_or_an_event_while_a_member_is_paused` |
| `api/rejected_seek_applied.py` | WRONG-23 | Covered by `SingingRoom.ASeekPastTheEndStaysRejectedAfterManyRejectionsAndALongerSong` |
| `known/late_retry_applied_again.py` | WRONG-24 | Covered by `CommandHistoryTest.RetryWithinTenMinutesReturnsTheFirstEvent`, `SingingRoom.ASeekPastTheEndStaysRejectedAfterManyRejectionsAndALongerSong` |
| `known/seek_announced_after_position.py` | WRONG-25 | Covered by `SingingRoom.SeekIsReportedAsLateIfAllMixersDieBeforeItsAnnouncement` (now a limit that the app is told of) |
| `known/seek_late_after_primary_crash.py` | WRONG-25 | Covered by `SingingRoom.SeekIsReportedAsLateIfThePrimaryDiesAfterTheConsent` (written from this script's first case) |
| `client/destroy_during_join.py` | WRONG-26 | Covered by `RealProcessLibraryTest.DestructionDuringTheJoinFreesTheSeat` |
| `client/failed_leave.py` | WRONG-26 | Covered by `OutageTest.LeaveIsRetriedThroughAnOutageOfTheApi`, `OutageTest.FailedLeaveIsAnErrorAndTheNextTakeIsDeclared` |
| `client/leave_with_expired_ticket.py` | WRONG-26 | Covered by `OutageTest.LeaveWithAnExpiredTicketFreesTheSeat` |
| `client/upload_token_leave_keeps_other_seats.py` | WRONG-26 | Covered by `UploadPermissionTest.UploadTokenFreesOnlyTheSeatOfItsOwnRun` |
| `client/leave_misses_play.py` | WRONG-27 | Covered by `OutageTest.LeaveThatOvertakesAPlayDeclaresTheTakeBeforeTheSessionEnds` |
| `history/leave_races_play.py` | WRONG-27 | Covered by `OutageTest.LeaveThatOvertakesAPlayDeclaresTheTakeBeforeTheSessionEnds` |
| `mixer/leave_with_play_never_complete.py` | WRONG-27 | Covered by `OutageTest.LeaveThatOvertakesAPlayDeclaresTheTakeBeforeTheSessionEnds` |
| `client/owed_take_after_regained_seat.py` | WRONG-28 | Covered by `UploadPermissionTest.ListsAnOwedTakeAfterTakesWithoutASeat` |
| `client/take_missed_in_busy_room.py` | WRONG-28 | Covered by `OutageTest.SingerWhoMissesATakeAndMoreThanTheRecentEventsDeclaresIt` |
| `history/offline_past_64_events.py` | WRONG-28 | Covered by `OutageTest.SingerWhoMissesATakeAndMoreThanTheRecentEventsDeclaresIt` |
| `client/upload_at_launch.py` | WRONG-29 | Covered by `OutageTest.UploadAtLaunchKeepsTheLogOfAKilledRunThatHasItsSeat` |
| `client/declaration_version_overflow.py` | WRONG-30 | Covered by `SpoolTest.ManyRefusedRequestsLeaveAValidDeclaration` |
| `api/webm_short_gaps.py` | WRONG-31 | Covered by `AudioFileTest.ShortGapsInAWebmRecordingDoNotAddUp` |
| `api/wma_early.py` | WRONG-31 | Covered by `AudioFileTest.WmaIsAlignedAtEveryFrameSize` |
| `api/damaged_file_accepted.py` | WRONG-32 | Covered by `AudioFileTest.RefusesATruncatedFile`, `AudioFileTest.RefusesADamagedContainer` |
| `api/closed_room_created_again.py` | WRONG-33 | Covered by `AdmissionTest.KeyOfAClosedRoomThatStillSavesIsAConflict` |
| `client/result_codes_after_removal.py` | WRONG-34 | Covered by `RealProcessLibraryTest.ReportsARevokedTicket`, `EventQueueTest.EndAfterAnAbandonedFrameIsDataLoss` |
| `privacy/revoked_ticket_result_code.py` | WRONG-34 | Covered by `RealProcessLibraryTest.ReportsARevokedTicket` |
| `client/loss_counted_on_every_call.py` | WRONG-35 | Covered by `SpoolTest.EachLostFrameIsCountedByOneLaunch` |
| `client/sing_after_deleted_take.py` | WRONG-35 | Covered by `RealProcessSpoolTest.SingSucceedsAlthoughAnEarlierRunsTakeIsDeleted` |
| `client/position_left_while_paused.py` | WRONG-36 | Covered by `EventQueueTest.SeekAndStopWhilePausedReportThePositionLeft` |
| `mixer/take_and_room_limits.py` | WRONG-37 | Covered by `RoomLimitTest.EveryAdmittedRunCanDeclareAndUnmute`, `RoomLimitTest.SingerLimitCountsOnlySingers`, `RoomLimitTest.RemovedUserCanBeRemovedAgainAtTheLimit`; ported to `test_song_end.py::test_nothing_past_the_end_is_saved_after_a_seek_to_the_last_frames` |
| `privacy/repeated_removal_refused_at_limit.py` | WRONG-37 | Covered by `RoomLimitTest.RemovedUserCanBeRemovedAgainAtTheLimit` |
| `privacy/singer_limit_misapplied.py` | WRONG-37 | Covered by `RoomLimitTest.SingerLimitCountsOnlySingers` |
| `operator/status_forgets_after_etcd_loss.py` | WRONG-38 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `StatusTest.CountAndDeadNodesBelongToOneIncarnation` |
| `operator/status_stale_with_slow_etcd.py` | WRONG-38 | Covered by `StatusTest.IsStaleWhileTheStoresStatesCannotBeRead` |
| `store/failed_store_shown_as_drained.py` | WRONG-38 | Ported to `test_store_faults.py::test_store_with_failing_writes_is_not_shown_as_drained` |
| `operator/status_hides_full_etcd.py` | WRONG-39 | Ported to `test_stalled_etcd.py::test_status_names_etcd_while_its_quota_is_exceeded` |
| `mixer/small_mixer_listed_as_standby.py` | WRONG-40 | Covered by `Admission.RoomsListASmallMixerOnlyIfItHoldsThem` |
| `operator/unreachable_standby_raises_no_alert.py` | WRONG-40 | Covered by `Admission.StandbyWithoutHeartbeatsCountsAsMissing` |
| `operator/resumed_store_displaces_replacement.py` | WRONG-44 | Ported to `test_outdated_stores.py::test_frozen_store_that_was_replaced_hides_no_write_when_it_resumes` |
| `operator/truncated_index_manifest_undetected.py` | WRONG-45 | Covered by `ThreadedDisk.ManifestWithoutItsLastFlushCountsAsLostWrites` |
| `client/unreadable_spool_subdirectory.py` | WRONG-46 | Ported to `test_spool_recovery.py::test_upload_command_fails_on_a_read_error_and_the_next_one_completes`; covered by `ThreadedSpoolDirectoryTest.ASubdirectoryThatCannotBeOpenedMakesTheUploadUnavailable` |
| `operator/restarted_store_up_on_old_registration.py` | WRONG-48 | Ported to `test_store_faults.py::test_restarted_store_is_not_ready_before_it_has_registered`; covered by `StatusTest.RestartedNodeIsNotUpOnItsPredecessorsRegistration` |
| `client/kill_at_take_start_never_declared.py` | WRONG-49 | Covered by `OutageTest.AppThatIsKilledAtAnyWriteOfATakesStartDeclaresIt` |
| `client/ended_before_missed_take_is_declared.py` | WRONG-50 | Covered by `OutageTest.SingerWhoIsOfflineForAWholeTakeAndTheClosingDeclaresIt` |
| `api/video_backing_late.py` | WRONG-51 | Covered by `AudioFileTest.AVideosReorderDelayShiftsNothing` |
| `history/isolated_machine_serves_old_room.py` | WRONG-52 | Covered by `RoomRouterTest.StatusOfAReplacedPrimaryIsNotShown` |
| `mixer/online_mute_abandons_frames.py` | WRONG-53 | Covered by `OutageTest.MuteThatArrivesLateSavesNothingPastTheSkewAndIsNoLoss` |
| `mixer/reused_id_acknowledged.py` | WRONG-54 | Covered by `CommandHistoryTest.OldIdOfACommandForAnotherUserIsAConflict` |
| `known/data_loss_as_former_replica_returns.py` | WRONG-55 | Covered by `LastCopy.ReadThatIsInProgressWhenAFormerReplicaReturnsReportsNoLoss` |
| `mixer/continued_take_has_no_holes.py` | WRONG-56 | Covered by `RecordTest.RelaunchedAppThatSavesFramesContinuesARecoveredTake` |
| `mixer/previous_client_offline_over_song_end.py` | WRONG-57 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `client/upload_skips_draining_spool.py` | WRONG-58 | Covered by `ThreadedSpoolDirectoryTest.TheUploadIsUnavailableUntilADestroyedStorageHasDrained` |
| `client/reboot_after_orderly_exit.py` | WRONG-59 | Covered by `SpoolTest.DeclaresUnknownTakesAfterAnOrderlyExitAndAReboot` |
| `client/false_device_error.py` | WRONG-60 | Covered by `SampleRateMonitorTest.IgnoresUnevenCallbacksAtAnExactRate` |
| `client/marker_removal_blocks_on_hung_disk.py` | WRONG-61 | Ported to `test_blocked_calls.py::test_upload_saves_the_frames_and_returns_while_removals_hang` |
| `client/previous_library_takes_new_spool.py` | WRONG-61 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `history/closed_room_confirms_other_command.py` | WRONG-62 | Covered by `ClosedRoomTest.IdOfACommandForAnotherUserIsAConflict` |
| `api/remuxed_video_backing_late.py` | WRONG-63 | Covered by `AudioTimelineTest.AFragmentedVideoIsAlignedAtEveryAudioPacketLength` |
| `api/late_video_drops_audio_gap.py` | WRONG-64 | Covered by `AudioTimelineTest.ALateFirstPictureShiftsNothing` |
| `api/incomplete_backing_accepted.py` | WRONG-65 | Covered by `AudioFileTest.RefusesATruncatedMp4WithALateTrack`, `AudioFileTest.OtherBytesMayFollowOnlyTheEndOfAnOggStream` |
| `history/creation_retry_without_etcd.py` | WRONG-69 | Covered by `AdmissionTest.WithoutEtcdOnlyARequestWithoutAKeyIsRefused` |
| `client/kill_during_join_never_declared.py` | WRONG-70 | Covered by `OutageTest.RunThatIsKilledAtAnyTimeOfItsJoinIsDeclared` |
| `store/foreign_disk_at_same_address_joins.py` | WRONG-71 | Covered by `ForeignDisk.WithTheSameAddressesIsRefused` |
| `history/former_primary_keeps_singer.py` | WRONG-72 | Covered by `SingingRoom.MembersLeaveAReplacedPrimaryThatRegainsEtcd` |
| `api/copied_video_backing_late.py` | WRONG-74 | Covered by `AudioTimelineTest.ACopiedVideoIsAlignedAtEveryFrameRate`, `AudioTimelineTest.CopiesOfAFragmentedVideoAreAlignedIfNoPictureComesFirst` |
| `history/erasure_hides_take_from_old_client.py` | WRONG-75 | Withdrawn: needs a program of f00763d or 0.1.0 |
| `operator/status_hides_refusal_for_excess.py` | WRONG-76 | Covered by `StatusTest.NamesTheSeatsThatAreKeptForAnotherMixersExcess` |
| `history/takeover_count_falls_at_restart.py` | WRONG-77 | Covered by `StatusTest.CountsAreAbsentWhileTheyAreNotKnown` |
| `mixer/abandoned_take_has_no_holes.py` | WRONG-78 | Covered by `TakeApiTest.AnAbandonedTakeListsHolesUpToTheFurthestFrameOfAnyStem` |
| `api/itunes_cover_backing_late.py` | WRONG-79 | Covered by `AudioTimelineTest.TheDelayInAnItunesTagIsRemovedBesideOtherStreams` |
| `known/rebuilt_store_ignores_replacement.py` | WRONG-81 | Ported to `test_outdated_stores.py::test_frozen_store_that_was_replaced_hides_no_write_when_it_resumes` |
| `history/erased_user_returns_after_restore.py` | WRONG-82 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `RestoredEtcdTest.NodesThatAllRestartedWaitForTheStoresAndThenForTheRecovery` |
| `history/restore_closes_singing_room.py` | WRONG-82 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `RestoredEtcdTest.SongGoesOnThroughAFailoverUntilTheRecoveryAndLosesNoFrame` |
| `history/restored_idle_room_blocks_erasures.py` | WRONG-82 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `RestoredEtcdTest.NodesThatAllRestartedWaitForTheStoresAndThenForTheRecovery` |
| `history/unnoticed_restore_repeats_take_id.py` | WRONG-82 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `RestoredEtcdTest.BackupThatTheStoresCannotTellFromEtcdRepeatsNoTakeId` |
| `operator/restored_etcd_reopens_room.py` | WRONG-82 | Withdrawn: a new, lost or restored etcd is handled without a command; the new promise is tested by `EtcdGuardTest.NodeThatNoticesABackupStopsTheOthersUntilTheRecovery` |
| `client/catch_up_reported_as_wrong_rate.py` | WRONG-83 | Covered by `SampleRateMonitorTest.IgnoresAGradualCatchUpAfterAStall` |
| `client/initial_backlog_reported_as_wrong_rate.py` | WRONG-83 | Covered by `SampleRateMonitorTest.IgnoresABacklogAtTheFirstCallback` |
| `client/timer_driven_card_not_reported.py` | WRONG-83 | Covered by `SampleRateMonitorTest.SlipOfATimerDrivenDeviceIsExactToOneBlock`, `RealProcessLibraryTest.ReportsTheSlipOfADeviceThatRunsAhead` (now a limit that the app is told of) |
| `history/backing_position_after_stall.py` | WRONG-84 | Covered by `BackingPositionTest.ASilentBlockHoldsThePositionOnlyDuringTheSong` |
| `client/mkvmerge_subtitles_shift_audio.py` | WRONG-86 | Ported to `test_mkvmerge_copies.py::test_copy_is_mixed_at_its_song_position` |
| `known/deleted_take_returns_to_saving.py` | WRONG-87 | Covered by `TakeApiTest.DeletedTakeIsNotFoundWhileItsRoomRecordListsIt` |
| `known/export_fails_while_stores_restart.py` | WRONG-87 | Covered by `cli_test.py::test_export_retries_an_unavailable_take` |
| `known/finished_take_returns_to_saving.py` | WRONG-87 | Covered by `TakeApiTest.TakeWhoseMixerDiedAfterTheSealHasOneStateWithAndWithoutEtcd` |
| `client/mkvmerge_audio_only_copy_late.py` | WRONG-89 | Ported to `test_mkvmerge_copies.py::test_copy_is_mixed_at_its_song_position` |
| `known/saved_frames_counted_as_abandoned.py` | WRONG-91 | Covered by `SpoolTest.FramesSavedAfterAnUnsavedOneDoNotCountAsLost` |
| `history/open_take_unknown_after_etcd_loss.py` | WRONG-93 | Covered by `TakeApiTest.OpenTakeIsNeverUnknownBetweenALossOfEtcdAndItsSeal` |
| `history/outdated_stop_with_equal_sequence.py` | WRONG-94 | Covered by `Revision.FormerPrimaryDoesNotReplaceASavedStopWithTheSameSequence` |
| `known/first_revision_announced_as_revised.py` | WRONG-95 | Covered by `EtcdLoss.RecoveredFirstRevisionIsNumberOneAndNotAnnouncedAsRevised` |
| `api/share_page_plays_erased_voice.py` | WRONG-96 | Covered by `share_test.js::checkErasedSinger` |
| `history/removal_undone_after_read.py` | WRONG-97 | Covered by `Removal.ChangeOnOneReplicaStaysOnceAReadHasShownIt` |
| `client/mkvmerge_copy_of_adts_early.py` | WRONG-98 | Ported to `test_mkvmerge_copies.py::test_copy_is_mixed_at_its_song_position` |
| `history/erased_user_returns_with_detached_events.py` | WRONG-99 | Covered by `StoredEventsTest.ErasureRemovesOnlyThatUserIdFromEtcdAndFromEveryFeed`, `StoredEventsTest.RandomFaultsLoseNoEventAndRestoreNoErasedUser` |
| `history/rewound_room_refuses_spooled_frames.py` | WRONG-101 | Covered by `WallClockTest.InterruptedTakePermitsEveryFrameOfARunThatIsThenReplaced`, `RecoveredClockTest.WallClocksAloneNeverContinueASongNorSetTheClockBack` |
| `history/wrong_mixer_clock_moves_recovered_room.py` | WRONG-101 | Covered by `RecoveredClockTest.NoSetOfWrongWallClocksMovesAMembersClock`, `RecoveredClockTest.WallClocksAloneNeverContinueASongNorSetTheClockBack` |
| `history/wrong_id_damages_intact_disk.py` | WRONG-102 | Withdrawn: a restart beside a dead store needs no operator (S14) |
| `operator/peer_backup_undetected.py` | WRONG-102 | Ported to `test_outdated_stores.py::test_restored_backup_hides_no_write` |
| `client/expired_ticket_never_ends_session.py` | WRONG-103 | Covered by `CoordinatorPoolTest.OneCoordinatorAloneDoesNotRejectATicket` |
| `client/join_refused_by_one_coordinator_clock.py` | WRONG-103 | Covered by `CoordinatorPoolTest.OneCoordinatorAloneDoesNotRejectATicket` |
| `api/open_take_frames_not_found.py` | WRONG-104 | Covered by `TakeApiTest.OneSingersFramesTellAnOpenTakeFromAnUnknownOne` |
| `history/stale_peer_clocks_date_room.py` | WRONG-108 | Ported to `test_wall_clock.py::test_take_is_dated_by_the_clock_after_a_step`; covered by `RecoveredClockTest.NoSetOfWrongWallClocksMovesAMembersClock` |
| `blocked_udp.py` | - | Ported to `test_network_faults.py::test_singer_without_udp_records_a_complete_take_through_a_tunnel` |
| `click_at_mute.py` | - | Covered by `DeviceTest.MutingAndUnmutingTheMicrophoneFollowARamp`, `MixEngineTest.UnmutingAndGainChangesFollowARamp` |
| `gap_limit_exemption.toml` | - | Covered by `PlantedBug.HarmlessFaultOnEveryMixerLeavesTheGapLimitInForce` |
| `index_log_corruption.py` | - | Ported to `test_store_faults.py::test_seal_waits_for_the_intact_copy_after_a_corrupt_index_log` |
| `missed_buffers.py` | - | Covered by `DeviceTest.ADeviceThatMissesCallbacksDoesNotDelayTheOthers` |
| `mp3_without_length.py` | - | Covered by `AudioFormatTest.IsWholeAndAlignedLikeWav` (format Mp3WithoutHeader) |
| `mute_undone.py` | - | Covered by `CommandRulesTest.MemberCannotUndoAnImposedMuteOrGain` |
| `offline_over_song_end.py` | - | Covered by `OutageTest.SingerIsOfflineOverTheEndOfTheSong` |
| `slow_uplink.py` | - | Covered by `BottleneckTest.AVoiceRecoversWithinFiveSecondsOfAnUplinkStall` |
