# Checks of the upgrade to the eighth release

A model-run check read what changed since ee316e5b in `internal/cluster` and the sequencer against [the rule](version-8.md), and then staged mixed clusters on real processes.

## By reading

Each new field of a command is set only at version 8, or is taken out by the leader. The five new calls are made only at version 8, or on an operator's command. The rules for accounts were read only where they ask for the version; the replay of the seventh release's logs covers the rest, and passed.

## Staged

Unless a row says otherwise, four nodes kept all records, and each program led in turn. These stagings take up to four minutes, so only the last two rows are tests in `test/upgrade`.

| Staging | Outcome |
|---|---|
| Six accounts move to hosts that have a stray and a gap. Six more wait for an export across the step to 8 | Each got a `#sync` of its head, and no stray went out |
| Five redactions, with and without a bucket: by the old program, in the mixed cluster, while nodes go back, after that, and across the step with a store down | Every node replayed the other accounts' frames unchanged, and backfills had just the other accounts |
| A backup through each program, then a dropped backlog, bans before and after the step, and a restore in place by the new program | The bans held and the backlog stayed dropped. Backfills were whole in the last 8 runs of 8 |
| A lone node widens its collections beside a host that gives no export: before, across and after the upgrade | The records stayed |
| Three nodes take bans throughout a rolling upgrade, and only the bucket and a backup are left | Every confirmed ban was restored |
| The old program restores a lone node without a moved relay's ban, and is then upgraded | Health asks, and the yes outlives another restore |

In one earlier run of the third row, one account's backfill had 9 records of 10, and its records were owed. Its first commit probably came before the old program had begun to keep records. It did not repeat once the staging paused before the backup and compared with a backfill from then.

## Found

| Fault | In ee316e5b | Now |
|---|---|---|
| An old disk of version 7 served without a later ban if its keys could not list. The old objects have no note of their last stamp, so nothing made it wait | No | They are read by name |
| A node crashed at its start if a store asked for its stamp before its roles were open. It showed once, in the rolling upgrade with bans | The same code | The call is served only afterwards |
| The text of `ErrNoRoomToKeep` had changed, and calls know an error by its text. By reading, a keeper would fail where it should wait, under a leader of the other release | No | It has its old text |

**Left.** A backup during the upgrade warns that its files may be deleted only if the leader and the command are both of this release. It restores all the same. By reading, a first start of this release waits while the bucket's listings fail with anything but a denial, since there is no note yet.

## The replaced tests of rulings

Those that [the entry on rulings](rulings-as-objects.md#tests) lists were compared with their predecessors, but for the four in `state`. Two demand less:

- The restore after a lifted takedown allows what was written meanwhile, as the promise now does. That includes a commit which was written during the takedown and before a redaction.
- The sixth release's return is tried on a bucket of ee316e5b, and no longer on this program's. The seventh's return is tried on that.
