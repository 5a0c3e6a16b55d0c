# The count of limits and tuning constants

One flow control was meant to make this count much smaller. **It did not.** The count is of named numeric constants, other than
enumerations, in `gateway`, `runner`, `proxy`, `replog` and `flowcontrol`. A renamed or moved constant counts as kept. Unnamed
factors, the transport and the clients are not counted.

| | `53e6b59` | `010df01` | The same without new features |
| --- | --- | --- | --- |
| Constants | 140 | 150 | 123 |

Disk admission and repair lost most of theirs: [26 became 11](disk-admission.md). Backpressure by [lag](overload.md) added none.
The send window kept all of its shares, weights and rate estimates. They exist for the [drain of `small_disks`](backlog-drain.md),
which has no margin now, so their removal was not tried.

**Removed (31).**
`cacheEvictionPercent`, `cacheGrowthPercent`, `cacheStreamKind`, `concurrentWindowCount`, `cursorReserveBytes`,
`delayPerMissingCopy`, `divisor`, `fillingPercent`, `largeShareDivisor`, `levelCount`, `maxCheckpointPercent`,
`maxDiskWindowCount`, `maxDoublingCount`, `maxHeadroomBytes`, `maxRepairWindowBytes`, `maxWriteJitter`, `minCheckpointPercent`,
`minRepairBytesPerSecond`, `minRepairWindowBytes`, `minReserveBytes`, `minWindowBytes`, `plannedCopyPercent`, `quotaFactor`,
`quotaPercent`, `repairPercent`, `repairQueueDelay`, `reserveBatchBytes`, `reservePercent`, `sharedPercent`,
`slowLinkBytesPerSecond`, `smallInputDivisor`.

**Added for flow control (14).**
`backgroundQueueDelay`, `catchUpCommitCount`, `discardTimeout`, `initialRepairWindowBytes`, `maxEmptyLogBytes`, `maxShareBytes`,
`metadataBytes`, `MinBackgroundWindowBytes`, `minRecoveryBytesPerSecond`, `minRecoveryWindowBytes`, `minWriterCount`,
`recoveryWindowTime`, `reservationLease`, `shareFactor`.

**Added for new features, such as keyed state, replay verification and live changes (27).**
`damageReportLifetime`, `defaultRetryDelay`, `exportIdleTimeout`, `handoverScanBytes`, `handoverTimerCount`, `hotReplayInterval`,
`keyedProtocolVersion`, `largeLogBytes`, `largeStateBytes`, `lookupInterval`, `maxClaimOffset`, `maxClockInterval`,
`MaxProducers`, `maxTrialCount`, `maxTrialDuration`, `maxUnexplainedTrialDuration`, `minClockInterval`, `producerPageSize`,
`rangeRenewalOffset`, `recoveryProtocolVersion`, `recoveryReportInterval`, `recoveryReportTimeout`, `releaseDelay`,
`releaseTimeout`, `restoreEpoch`, `startCheckTimeout`, `ticksPerRank`.

**Kept (109).**
`absenceTimeout`, `blockedInterval`, `chunkBytes`, `deliveryBytes`, `diskPollInterval`, `downlinkPollInterval`,
`failoverRoundTrips`, `followerCount`, `fullSweepInterval`, `GuaranteedWindowBytes`, `InboxBytes`, `intervalFactor`,
`loadInterval`, `maxBacklogGap`, `maxBatchBytes`, `maxBatchBytes`, `maxBatchSteps`, `MaxDiskBytes`, `maxDisturbedCount`,
`MaxEntryBytes`, `maxErrorBytes`, `maxFetchBytes`, `maxForwarderBytes`, `maxMeanCount`, `maxNameBytes`, `maxOnDemandBytes`,
`maxOrderedBytes`, `maxPendingBytes`, `maxProbeCount`, `maxProposalDelay`, `maxQueuedBulkBytes`, `maxQueuedBytes`,
`maxQueuedBytes`, `maxReadAheadCount`, `maxRecentReadCount`, `maxReorderDistance`, `maxRepairWriteBytes`, `maxRestartDelay`,
`maxRetryDelay`, `maxSpareCount`, `maxStalledBytes`, `maxStandbySessions`, `maxTasksPerProposal`, `maxTimerDelay`,
`maxTransferAllowance`, `maxTransferTime`, `maxUnannouncedBytes`, `maxUrgentBatchBytes`, `maxWeightedLoad`, `maxWindowBytes`,
`maxWriteBytes`, `messageFramingBytes`, `minBacklogTime`, `minForwardingExcessBytes`, `minIntervalBytes`, `minNoticeBytes`,
`minPollTimeout`, `minProbeTimeout`, `minReferenceBytes`, `minReplayTime`, `minRestartDelay`, `minSubscribeTimeout`,
`minWindowBytes`, `never`, `NodeWindowBytes`, `noticeDelay`, `noticeInterval`, `observationLifetime`, `overdueAttemptCount`,
`producerIdleTimeout`, `proposalTimeout`, `rateNoise`, `readBytes`, `recoveryUrgentBytes`, `releaseSeconds`, `renewalDelay`,
`repairDelayRoundTrips`, `repairPromotionDelay`, `repairTimeout`, `replayTimePerMiB`, `replyMargin`, `reportFactor`,
`requestBytes`, `requestOverheadBytes`, `retentionFactor`, `reviewDelay`, `reviewRetryDelay`, `sampleBytes`, `sampleEntries`,
`sessionCheckDelay`, `sessionCheckInterval`, `stallTimeout`, `stallTimeout`, `standbyTickInterval`, `stepFactor`,
`subscriptionBytes`, `suspensionTimeout`, `sweepInterval`, `targetBatchTime`, `ticksPerRenewal`, `tombstoneLifetime`,
`transferTimeoutRoundTrips`, `transferTimePerByte`, `unannouncedDiskDivisor`, `weightedShareTime`, `windowBytes`,
`windowInterval`, `witnessSpreadPerNode`, `writeOverheadBytes`.
