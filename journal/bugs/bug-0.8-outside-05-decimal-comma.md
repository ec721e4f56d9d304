# outside/05: 1,5GB is 15 GB

**Found by** a model-run check, in `finds-0.8/outside`.

**How it showed.** `--max-disk 1,5GB` gave 15 GB.

**Cause.** The library drops commas, and only one of three callers knew.

**Fix.** `system/bytesize` reads all of the relay's sizes, and refuses a comma. The simulator, which imports nothing of the relay, does the same. A rate in `Mb/s` is refused too.

**Test.** `TestASizeIsReadAsItWasMeantOrRefused`, `TestWrongFlagsSayWhatToDo` and `TestASlipInAPlanOrKeyIsRefused`. The case holds.
