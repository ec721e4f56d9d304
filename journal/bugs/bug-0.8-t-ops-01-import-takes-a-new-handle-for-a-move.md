# An import of identities took a new handle for a move

**Found by** a model-run check of the operator's tools.

**How it showed.** An account had changed its handle after a file's mark, or within 72 hours of a mirror's import. It then counted as moved: its commits before a pause never went out, and it passed its host's limit of accounts.

**Cause.** The import shows such an operation as a round trip, so that the audit log is read. The lookup then ended only the flag, and kept the false trail.

**Fix.** From version 9 a whole audit log replaces the trail, the move and the age that an import has given. A trail of the present host alone shows no age.

**Left.** A row that 0.8 has both imported and looked up keeps its false trail. Its doubt ends a week after that lookup.

**Tests.** `test/regress/directory/renamed_test.go`, which is the check's own.
