# x-judge/04: a replay that went live got two bursts of its rate

**Found by** a model-run check of fixes, in `x-judge`.

**How it showed.** A consumer ran 8.2 to 8.3 s ahead of its rate, where 8 s is promised, in 2 of 9 seeds of the record's short run. No release had this.

**Cause.** Live bytes and all bytes each saved 4 s, and live bytes do not wait for replays.

**Fix.** Replays save half as much.

**Test.** The record's runs judge the rate. It has no test of its own.
