# size/03: lookups have a hidden limit

**Found by** a model-run check in `finds-0.8/size`.

**How it showed.** With the directory 100 ms away, a new relay made 2,500 lookups a second and no more. Health advised raising a flag that was not set.

**Cause.** A constant allowed 256 in flight.

**Fix.** They take seven eighths of the process's budget for calls to the directory, which follows its limit on open files, and leave the rest to the change feed. The manual states that limit, and the warning names the causes. This is still a cap: it does not follow the round trip, and a directory that is 300 ms away gives at most 3,000 a second.

**Test.** `TestLookupsInFlightFollowTheProcesssBudget`. The case holds, with 4,000 lookups a second and a worst p99 of 1.0 s. Ten times that is beyond the cap.
