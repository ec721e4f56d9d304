package store

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
)

// menders is how many copies are mended at once, so that fetching overlaps syncing.
const menders = 3

func (s *Store) mendCopies(ctx context.Context) {
	complaints := rate.Sometimes{Interval: time.Minute} // an outage fails thousands at once
	for ctx.Err() == nil {
		e, idle := s.workQueue.take(time.Now())
		if idle != nil {
			select {
			case <-idle:
			case <-ctx.Done():
			}
			continue
		}
		err := s.mend(ctx, e)
		if s.workQueue.finish(e.ID, err, time.Now()) == maxMendPause && ctx.Err() == nil {
			complaints.Do(func() { s.log.Warn("cannot complete a copy yet", "extent", e.ID, "error", err) })
		}
	}
}

func (s *Store) mend(ctx context.Context, e model.Extent) error {
	// A copy that is not whole may still have the records that all others lack.
	sources := slices.DeleteFunc(slices.Concat(e.Whole, e.Stores), func(id model.NodeID) bool { return id == s.self })
	fetch := func(offset, limit uint32) ([]byte, error) {
		records, err := s.reader.Records(ctx, sources, e.ID, offset, limit)
		s.metrics.repaired.Add(float64(len(records)))
		return records, err
	}
	for whole := false; !whole; {
		err := s.pacer.do(ctx, func() (n int, err error) {
			n, whole, err = s.disk.Mend(e, fetch)
			return n, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
