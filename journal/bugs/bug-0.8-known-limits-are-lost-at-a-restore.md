# Limits on hosts were lost at a restore

**Found by** a model-run reading of the manual, which listed it as a limit.

**How it showed.** A limit that was set after the backup was gone after a restore, though the audit listed it.

**The cause.** Limits were the one decision of an operator that made no ruling.

**The fix** (version 9, `state/ruledlimits.go`). Each change of a host's, a domain's or the default limits is a ruling, and so are those that an import brings. A change may set only one of the two limits. So one that a store brings late is followed by the state's later ones for the same subject, where a reversal would have dropped it whole.

**Cost.** `hosts limit` now waits for the bucket or two stores, as a ban does.

**Left.** Consumers' usage since the backup is still lost.

**Tests.** `TestLimitsOnHostsOutliveARestore`, with 104 changes, and `TestLimitsThatAStoreBringsLateOverruleNoLaterOnes`.
