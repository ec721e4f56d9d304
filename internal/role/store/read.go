package store

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// bulkReads is how many of each kind run at once. It bounds the disk's queue, behind which a
// live sync must wait.
const bulkReads = 2

func (s *Store) serveLiveRead(_ context.Context, request *extent.ReadRequest) (*extent.ReadReply, error) {
	if payloads, length := s.recent.find(request); length > 0 && s.accept(request.Store) == nil {
		s.metrics.read.WithLabelValues("live").Add(float64(length))
		return (&extent.ReadReply{Count: len(payloads), Payloads: payloads}).Narrow(request)
	}
	return s.read(request, disk.Cached, "live")
}

func (s *Store) serveBulkRead(ctx context.Context, request *extent.ReadRequest) (*extent.ReadReply, error) {
	// Upkeep queues apart, or dozens of replays would leave it almost nothing.
	turns, caching := s.historyTurns, disk.Once
	if request.Upkeep {
		turns, caching = s.upkeepTurns, disk.Uncached
	}
	if err := turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turns.Release(1)
	return s.read(request, caching, "bulk")
}

func (s *Store) read(request *extent.ReadRequest, caching disk.Caching, lane string) (*extent.ReadReply, error) {
	if err := s.accept(request.Store); err != nil {
		return nil, err
	}
	var records []byte
	var err error
	if len(request.Ranges) > 0 && len(request.Cover) == 0 {
		lane = "scattered"
		records, err = s.disk.ReadUnchecked(request.Extent, request.Ranges, request.Limit)
	} else {
		records, err = s.disk.Read(request.Extent, request.Offset, request.Limit, caching)
	}
	if errors.Is(err, extent.ErrCorrupt) {
		return nil, fmt.Errorf("%w: extent %d at offset %d", extent.ErrDamaged, request.Extent, request.Offset)
	} else if err != nil {
		return nil, err
	}
	s.metrics.read.WithLabelValues(lane).Add(float64(len(records)))
	return (&extent.ReadReply{Records: records}).Narrow(request)
}

func (s *Store) serveCheck(ctx context.Context, request *extent.ReadRequest) (*struct{}, error) {
	err := s.accept(request.Store)
	for offset := uint32(0); offset < request.Limit && err == nil; {
		err = s.inUpkeepTurn(ctx, func() error {
			records, err := s.disk.Read(request.Extent, offset, min(scrubStep, request.Limit-offset), disk.Uncached)
			s.metrics.scrubbed.Add(float64(len(records)))
			offset += uint32(len(records))
			return err
		})
	}
	return &struct{}{}, err
}

func (s *Store) serveNextSound(ctx context.Context, request *extent.ReadRequest) (next *uint32, err error) {
	if err := s.accept(request.Store); err != nil {
		return nil, err
	}
	next = new(uint32)
	return next, s.inUpkeepTurn(ctx, func() (err error) {
		*next, err = s.disk.NextSound(request.Extent, request.Offset)
		return err
	})
}

func (s *Store) inUpkeepTurn(ctx context.Context, read func() error) error {
	if err := s.upkeepTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.upkeepTurns.Release(1)
	return read()
}
