# user/07: the failover recipe leaves part of an account

**Found by** a model-run check of what apps do.

**How it showed.** The first relay died after 20 of an account's 401 records, and the second had no cause to send the rest.

**Cause.** Debts and takedowns belong to one relay.

**Fix.** The [corrected recipe](bug-user-06-failover-loses-a-backlog.md). A mark after the last record would not cover an entry that was owed and not begun, or an account that only the first relay had taken down.

**Test.** As for user/06, which has such a takedown, but no entry that is cut short. The case follows the old recipe, and skips itself now.

**Cost.** A backfill for each failover.
