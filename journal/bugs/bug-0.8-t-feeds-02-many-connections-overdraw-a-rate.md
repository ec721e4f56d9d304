# t-feeds/02: many connections overdraw a rate

**Found by** a model-run check of the feeds (`t-feeds`).

**How it showed.** 200 connections at 1 MB/s were 23 MB ahead, where the manual allows 9.

**Cause.** Each connection may write once before it waits, and a write had a tenth of a second of the whole rate.

**Fix.** A payer's connections at a node share one second of it (`fitBatch`).

**Cost.** Smaller writes for a payer with a rate and over ten connections.

**Test.** `TestManyConnectionsOverdrawARateByNoMoreThanTheManualSays` is the check's case.

It also ran with 2,000 connections.
