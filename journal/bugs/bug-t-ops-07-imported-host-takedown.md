# t-ops/07: a host's takedown that was imported from another driftwood was reversed the wrong way round

**Found by** a model-run check of the operator's tools.

**How it showed.** After the import, `hosts restore` restored none of the host's accounts, and relayed all that it had sent during its takedown.

**Cause.** The admin lists showed such a takedown as a plain ban and takedowns by name.

**Fix.** They now say which hosts are taken down (`TakenDown`), and with which hosts an account went down (`downWith`). The import makes the same commands as `hosts takedown` of them, so no rule of the state changes.

**Left.** An import from the last release, or into a cluster below version 7, still takes the accounts down by name.

**Cost.** Two optional fields in the admin API.

**Test.** `TestAHostsTakedownThatIsImportedCanBeReversed` fails without the fix.
