# N86: restoring a backup made during an erasure deleted the later events' files

**Found by** a model-run check of the fix of [L5](bug-L5-unknown-files.md).

**How it showed.** An older backup was restored by mistake. It took up its erasure again, which deleted every unknown file, and a newer backup then lacked all 20 later events.

**Cause.** Any erasure gave up all unknown files, even one whose redaction was older than they were.

**Fix.** Each range of unknown ids notes how many redactions had been made. A file that was begun after them holds nothing that they cover, so only a later one gives it up or waits for it. An extent that was open at the redaction still goes.

**Limit.** A third history, restored from before the redaction, may have read the account again. Its files then stay for their retention, or until the next redaction.

**Tests.** `TestAnErasureInABackupLeavesTheLaterEventsFiles` fails without the fix. `state/keeping_test.go` has the rule.
