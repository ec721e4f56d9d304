# A restart forgets `skip-lost` for files of kept records

**Found by** a model-run record of clients, twice alone and in three soaks. It is open, and has no test.

**How it showed.** After a restore, `cluster skip-lost --yes` confirmed, and the node was restarted 5 s later. The status asked for the command again, and backfills went on failing.

**Cause.** `giveUpKept` notes the order in the leader's memory only, and the keeper acts a minute later.
