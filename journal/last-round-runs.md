# The large fault runs after the last round's fixes

One machine of 32 cores with AVX-512 IFMA and one disk, with nothing else running. Limits, workloads and seeds are unchanged.

None has been run yet.
