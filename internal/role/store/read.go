package store

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// bulkReads is how many of each kind run at once. It bounds the disk's queue, behind which a
// live sync must wait.
const bulkReads = 2

// A lookup reads one range of some KB. So many of those add as little to that queue, and wait behind no replay.
const smallReads, smallBytes = 16, 64 << 10

func (s *Store) serveLiveRead(_ context.Context, request *extent.ReadRequest) (*extent.ReadReply, error) {
	if wholes := s.readRecent(request); len(wholes) > 0 {
		return extent.Answer(request, wholes)
	}
	return s.read(request, disk.Cached, "live")
}

func (s *Store) readRecent(request *extent.ReadRequest) []*extent.Whole {
	wholes, length := s.recent.find(request)
	if len(request.Parts) > 0 || s.accept(request.Store) != nil {
		return nil
	}
	s.metrics.read.WithLabelValues("live").Add(float64(length))
	return wholes
}

func (s *Store) serveBulkRead(ctx context.Context, request *extent.ReadRequest) (*extent.ReadReply, error) {
	if request.Limit > smallBytes {
		if err := rpc.Reserve(ctx, int(min(request.Limit, extent.ReadSize))); err != nil {
			return nil, err
		}
	}
	if request.Upkeep { // it queues apart, or dozens of replays would leave it almost nothing
		return inUpkeepTurn(ctx, s, request.Extent, request.Offset, func() (*extent.ReadReply, error) { return s.read(request, disk.Uncached, "bulk") })
	}
	if !request.IsAll() { // a spare edge's feed. Other readers may count on Records
		if wholes := s.readRecent(request); len(wholes) > 0 {
			return extent.Answer(request, wholes)
		}
	}
	turns := s.replayTurns
	if len(request.Ranges) == 1 && request.Limit <= smallBytes {
		turns = s.smallTurns
	}
	if err := turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turns.Release(1)
	return s.read(request, disk.Once, "bulk")
}

func (s *Store) read(request *extent.ReadRequest, caching disk.Caching, lane string) (*extent.ReadReply, error) {
	if err := s.accept(request.Store); err != nil {
		return nil, err
	}
	var records []byte
	var err error
	var parts *extent.ReadReply
	var read int
	if len(request.Parts) > 0 {
		parts, read, err = s.readParts(request, caching)
	} else if len(request.Ranges) > 0 && request.IsAll() {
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
	s.metrics.read.WithLabelValues(lane).Add(float64(read + len(records)))
	if parts != nil {
		return parts, nil
	}
	return (&extent.ReadReply{Records: records}).Narrow(request)
}

func (s *Store) serveCheck(ctx context.Context, request *extent.ReadRequest) (*struct{}, error) {
	err := s.accept(request.Store)
	for offset := uint32(0); offset < request.Limit && err == nil; {
		var records []byte
		records, err = inUpkeepTurn(ctx, s, request.Extent, offset, func() ([]byte, error) {
			return s.disk.Read(request.Extent, offset, min(scrubStep, request.Limit-offset), disk.Uncached)
		})
		if err == nil {
			s.metrics.scrubbed.Add(float64(len(records)))
			offset += uint32(len(records))
		}
	}
	return &struct{}{}, err
}

func (s *Store) serveNextSound(ctx context.Context, request *extent.ReadRequest) (*uint32, error) {
	if err := s.accept(request.Store); err != nil {
		return nil, err
	}
	next, err := inUpkeepTurn(ctx, s, request.Extent, request.Offset, func() (uint32, error) { return s.disk.NextSound(request.Extent, request.Offset) })
	return &next, err
}

// inUpkeepTurn lets no read that hangs keep its turn.
func inUpkeepTurn[T any](ctx context.Context, s *Store, id model.ExtentID, offset uint32, read func() (T, error)) (none T, _ error) {
	if err := s.upkeepTurns.Acquire(ctx, 1); err != nil {
		return none, err
	}
	defer s.upkeepTurns.Release(1)
	return unlessHung(s, id, offset, hangTime, read)
}
