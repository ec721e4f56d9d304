// Package accounts holds only tests: a seeded, deterministic simulation of what becomes of accounts.
//
// It runs the real state machine, ingest's triage and stream tracker, and repair's policy, against
// hosts that lose, replay, reorder and forge events, and accounts that move, rewind and change
// their keys. A consumer checks P2 and P3 at every event, and at the end completeness and that no commit was lost (loss_test.go). The log,
// the stores, signatures and the code that carries out repair's decisions are small stand-ins.
// A failure prints its seed, which repeats it:
//
//	go test ./test/dst/accounts -run Seeds -first 17 -seeds 1 -events
package accounts
