# t-ops/02: an imported limit holds every account

**Found by** a model-run check of the operator's tools (`t-ops`), at 04992419.

**How it showed.** A host with `--accounts=-1` at the old relay had none of its accounts relayed after `hosts import`, with no notice.

**Cause.** The limit was copied, and at the new relay every account is new.

**Fix.** From another driftwood, the import raises a limit to the number of accounts that were in. It cannot copy which those were: `listRepos` has no filter by host. So where the old relay holds some, the first to write still get the places, as the manual says. indigo does not say how many it holds, so its limits stay as they are.

**Test.** `TestAnImportedLimitHoldsNoAccountThatWasIn`.
