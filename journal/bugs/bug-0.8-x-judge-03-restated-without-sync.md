# x-judge/03: a host's restart cost a reactivation its sync

**Found by** a model-run check of fixes, in `x-judge`.

**How it showed.** An account's records were restated with no `sync`, in 4 of 4 simulated seeds. No release had this.

**Cause.** A host whose stream was down for 3 s passed for offline, so the kept rows went out, and that ended the debt.

**Fix.** A host is offline after 20 s.

**Test.** `TestAReturnHasItsSyncThoughTheHostRestarts`.

**Cost.** The kept rows of a dead host's accounts come about 15 s later.
