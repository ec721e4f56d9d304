# Accounts: a file for each range, and a journal

## The problem

[Pebble behind a cache](account-state.md) stopped at 25 M rows. Beyond its cache a commit cost 204 µs against 86, and the import's writes grew as N^1.4.
