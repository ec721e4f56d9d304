// Package triage decides what happens to each event between its socket and its
// batch: whose identity to ask for, what to verify next, what waits, what is
// refused, and how far each host's cursor has come.
//
// It does no I/O, checks no signature and reads no clock. Its caller tells a
// Core what has happened (Arrive, Verified, Stored, LookedUp, Completed, Reread, Committed, Drop,
// and Tick every TickInterval), and then asks it for work (NextChecks, NextQuery,
// NextLookup, NextIncomplete, NextRereading, NextBatch). Nothing here is safe for concurrent use.
//
// Invariants:
//   - The events that one host sends for one account enter batches in the order
//     in which they were read. Accounts never wait for each other.
//   - A batch moves a cursor past an event only if that event and all before it
//     are in this batch or an earlier one, or need no claim, or are recorded there as set aside.
//   - Each item's cost goes back to its Reader exactly once.
package triage
