# t-ops/06: with no change feed, a move to a host that was taken down was never seen

**Found by** a model-run check of the operator's tools.

**How it showed.** An account moved to a host during its takedown, whose events were dropped. After `hosts restore` and nine sweeps it was still deactivated at its old host.

**Cause.** A sweep passed over another host's `did:plc`, even where no feed shows moves.

**Fix and cost.** Those of [accounts/10](bug-accounts-10-web-account-leaves-a-dead-host.md). The leader says which identities no feed keeps current, so repair has no rule about that.

**Test.** `TestWithNoChangeFeedAnotherHostsListShowsAMove` fails without the fix.
