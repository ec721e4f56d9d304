# While a `did:web`'s site gave 404, deactivations overtook its other events

**Found by** a model-run check of commit chains.

**How it showed.** The site gave 404 for 45 s. Consumers got `deactivated`, and none of the three posts before it. With two pauses an activation was lost.

**Cause.** After 30 s any inactive status passed without a document, and left the earlier events set aside.

**Fix.** `deactivated` now stays behind commits that are set aside, and a check does not announce it for an hour either. A deletion or a takedown still passes, or an owner could escape it by taking the document away.

**Elsewhere.** A sweep's check could overtake them in the same way.

**Tests.** `TestADeactivationWaitsBehindCommitsThatLackTheirDocument`.

**Cost.** If the document never returns, such a deactivation is told only by a check, after an hour.
