// Package ledger is what the parts of the sequencer's state share: the keys of their tables,
// the two rows that all of them change, and the write in progress.
package ledger

import (
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/kv"
)

// Ledger is shared by the parts of one state.
type Ledger struct {
	DB *kv.DB
	// Flush brings the store up to date, for those who read it directly. It takes Mu.
	Flush func() error

	// Mu guards the rest, and all that the parts keep in memory. It is taken before a part's own locks, but after the table's writing.
	Mu            sync.RWMutex
	Totals        Totals
	Policy        Policy
	PolicyChanged bool
	Write         *kv.Write // nil if the store is up to date
	Failure       error     // the first read or write that failed; it stops the node
	At            time.Time // of the command being applied
}

// Check keeps the rules free of error paths: after a failed read the write is thrown away.
func (l *Ledger) Check(err error) {
	if l.Failure == nil {
		l.Failure = err
	}
}

// ClusterVersion is also the format of the keys and the rows.
func (l *Ledger) ClusterVersion() model.ClusterVersion {
	return max(l.Totals.ClusterVersion, model.Version1)
}

// Reached reports whether the entry being applied comes after the move to a version.
// Entries before it must have the effect that they have in the older program.
func (l *Ledger) Reached(version model.ClusterVersion) bool { return l.ClusterVersion() >= version }

// Upgraded reports whether the entry being applied comes after the move to Version2.
// Entries before it must have the effect that they have in a Version1 program.
func (l *Ledger) Upgraded() bool { return l.ClusterVersion() >= model.Version2 }

func (l *Ledger) Bounds() control.Bounds {
	return control.Bounds{Trimmed: l.Totals.Trimmed, Head: l.Totals.Head, Jumps: l.Totals.Jumps, Restored: l.Totals.RestoredHead, Admitted: l.Totals.Admitted, Unrecorded: l.Totals.UpgradedAfter, NextMicros: l.Totals.NextMicros, Dating: l.Totals.Dating, TrimmedMicros: l.Totals.TrimmedMicros, Rewritten: l.Totals.Rewritten, Redactions: l.Totals.Redactions}
}

// InParallel divides n items into at most so many runs, each of at least grain.
func InParallel(n, grain, runs int, run func(from, to int) error) error {
	runs = min(n/grain, runs)
	if runs <= 1 {
		return run(0, n)
	}
	var group errgroup.Group
	for i := range runs {
		group.Go(func() error { return run(n*i/runs, n*(i+1)/runs) })
	}
	return group.Wait()
}
