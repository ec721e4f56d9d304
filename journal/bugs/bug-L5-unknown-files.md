# L5: an old, foreign or rival state deleted the files that it did not know

**Found by** model-run checks of the operator's tools and of leads from the code. K3 and K21 were known.

**How it showed.** One start on an older `sequencer/` lost 513 of 627 events, and a restore of another cluster's 507 of 514. `restore` on every node left rivals that deleted each other's segments. A former voter's folder was accepted, and dropped 865 of 1,025 events.

**Causes.** A jump raises the last id, after which the state could not tell a file that it had retired from one that it had never issued. And nothing outside `sequencer/` said whose the state was, or how recent.

## Unknown files

A jump now records the ids that it skips (`state/storage/unknown.go`), and a restore also the extents that were open. Such files are kept for one retention of log time. They go sooner, oldest first, as far as a store is short of room, and all at once in the last stage of an erasure, when the window no longer needs them.

- Ageing each file from when it was first seen needs a table for each store and for the bucket. A dead history wrote everything before the jump, so the jump's time is enough.
- Deleting them at the `Redact` command was simpler, but the manual asks for redactions to be given again right after a restore, when orphans may be the only copies.
- Searching them for the redacted accounts would keep more, but raw extents have no index. It was not tried.

## Who may found a group

`sequencer/stamp.json` names the cluster, and has a time that `node.json` repeats. It is renewed when the state first follows a leader, each minute, and at a stop. `node/founding` decides from that and from the peers' answers.

- Stamping at each start would have made the true folder look old after one start on an empty mount point.
- A restored node waits until every `--join` address says that it has no state. A majority would need votes. Of several that were restored, the newest state stays, and the others set theirs aside: if they only waited, they would be members that never take their seats, and the feed would not start.
- Peers pass on the addresses of restored nodes. Its test also showed that a restored node in nobody's `--join` was never found.
- A generation number that supersedes older ones was designed and dropped: one stray restore would have stopped a sound cluster. A voter now takes an answer from another Raft group as a reason to wait, and heartbeats between groups are refused.

## A copy that shares the bucket (K3)

A lease in the bucket needs a write every few seconds, leaves versions behind, delays deletion after each restart, and goes to the copy whenever the original pauses. The listing serves instead: an object of the last hour, with an id that this history did not issue, uploaded after the jump that skipped it and with events from after that, shows a running rival (`upkeep/rivals.go`). Neither can tell which is the copy, so whichever sees the other deletes nothing, and warns. A new leader's full sweeps start close together, so a copy sees the original before a lower retention can apply. Both feeds go on.

A copy saw nothing while the original uploaded nothing. [A lease](bug-K3-lease.md) has since closed that. If the two jump within moments of each other, their seqs can meet, and after its next jump one could read the other's segment for its own. That was not staged.

**Cost.** Version 5. After a restore, the later events take their room for one retention. A restore waits for every `--join` address, or `skip-recovery`. Two small synced writes a minute on each sequencer. About seven more listings of the bucket for each new leader.

**Tests.** `test/regress/restore`: `steps_test.go`, `files_test.go`, and `rivals_test.go`. They fail at afaf386. `room_test.go`, `node/founding` and `state/keeping_test.go` cover the new rules.

**Cases.** All hold but `K21`, for which no fix is possible: its lost lone node has no address and no bucket in common with the restored one, and its folder is the same as after any power cut. `TestALostLoneNodeThatTurnsUpAfterARestoreLeadsNoFeed` is expected to fail.
