# store/03: "erased" was said on a listing that showed nothing

**Found by** a model-run check of the stores. SeaweedFS cleans the keys under `relays//prod`, so reads worked and listings were empty. The old objects stayed, and every archived event was called lost.

**Cause.** Any sweep that ended was proof.

**Fix.** An empty listing counts only if the bucket also lists the marker, which it has just given. And no sweep ends an erasure while the listing lacks a segment that was not given up. In both cases the command fails and says why. The prefix is not refused, since a server that keeps keys as they are may have a window under one.

**Elsewhere.** Expiry and the count of lost segments use the same listing. Health now warns that it cannot be trusted.

**Cost.** A missing object holds up every erasure until `skip-lost`, as the manual said already.

**Test.** `TestNoErasureEndsOnAListingThatLacksTheSegments` (regress/stores).
