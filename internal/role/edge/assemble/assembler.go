package assemble

import (
	"context"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/system/files"
)

const buildTimeout = 10 * time.Second

// ErrTrimmed means that the next events have expired.
var ErrTrimmed = rpc.NewError("the events have expired")

// Stores reads extents. An *extent.Reader is one.
type Stores interface {
	// ReadShards reads records of one extent, given in rising order. It may leave out whatever is not selected.
	ReadShards(ctx context.Context, stores []model.NodeID, locations []model.Location, selection model.Selection, lane rpc.Lane) ([][]byte, error)
	// ReadParts is ReadShards for some of the events of each record.
	ReadParts(ctx context.Context, stores []model.NodeID, parts []model.Part, selection model.Selection, lane rpc.Lane) ([][]byte, error)
	// ReadRecent returns those of some live records that need no read.
	ReadRecent(ctx context.Context, stores map[model.ExtentID][]model.NodeID, locations []model.Location, selection model.Selection) map[model.Location]model.Payload
	// ReadPaged reads a range of a segment's file.
	ReadPaged(ctx context.Context, stores []model.NodeID, id model.ExtentID, offset, length uint32) ([]byte, error)
	// ReadUnchecked reads several small ones, which may come damaged.
	ReadUnchecked(ctx context.Context, stores []model.NodeID, id model.ExtentID, ranges [][2]uint32) ([]byte, error)
}

// Assembler reads the order log, the stores and the archive. It is safe for concurrent use.
type Assembler struct {
	Control    *control.Client
	stores     Stores
	archive    *archive.Archive
	indexes    *lru.Cache[model.ExtentID, *segment.Index]
	absences   *lru.Cache[model.ExtentID, absence]
	redactions redactions
	times      *times
}

// New returns an assembler. The archive may be nil.
func New(leader *control.Client, stores Stores, archive *archive.Archive) *Assembler {
	indexes, _ := lru.New[model.ExtentID, *segment.Index](cachedIndexes) // fails only for a size below 1
	absences, _ := lru.New[model.ExtentID, absence](cachedIndexes)
	return &Assembler{Control: leader, stores: stores, archive: archive, indexes: indexes, absences: absences, times: newTimes(), redactions: redactions{loading: semaphore.NewWeighted(1)}}
}

// order reads the order log. It returns ErrTrimmed rather than skip an event, with a reply that has the bounds. The reply is never nil.
func (a *Assembler) order(ctx context.Context, request control.OrderRequest) (*control.OrderReply, error) {
	reply, err := control.Call(ctx, a.Control, control.ReadOrder, &request)
	return a.checkOrder(ctx, request, reply, err)
}

func (a *Assembler) checkOrder(ctx context.Context, request control.OrderRequest, reply *control.OrderReply, err error) (*control.OrderReply, error) {
	if err == nil && a.Control.Outlived(0) {
		err = control.ErrOutlived
	}
	if err != nil {
		return new(control.OrderReply), fmt.Errorf("reading the order log after seq %d: %w", request.After, err)
	}
	if request.After < reply.Bounds.Trimmed {
		return reply, ErrTrimmed
	}
	if len(reply.Records) == 0 && reply.Segment == nil && reply.Bounds.Head > request.After && request.Wait > 0 {
		// The seq has jumped, and the leader waits only for a reader at its head.
		_, err = control.Call(ctx, a.Control, control.ReadOrder, &control.OrderRequest{After: reply.Bounds.Head, Limit: 1, Wait: request.Wait})
	}
	return reply, err
}

// events visits events that have been read, in order. It does no I/O.
type events func(visit func(segment.Event) error) error

// fetch reads a plan's events that are in the cover. Their redactions are yet to be made.
func (a *Assembler) fetch(ctx context.Context, plan Plan, selection model.Selection, lane rpc.Lane) (events, error) {
	if plan.Segment != nil {
		return a.fetchBlock(ctx, plan, selection)
	}
	payloads, err := a.readPayloads(ctx, plan, selection, lane)
	return payloads.events(plan, selection.Cover), err
}

// BucketReads is how many replays may have under way.
func (a *Assembler) BucketReads() int {
	if a.archive == nil {
		return files.LeastBucket
	}
	return max(a.archive.Reads, files.LeastBucket)
}

// Detours is that of the bucket, if there is one.
func (a *Assembler) Detours() uint64 {
	if a.archive == nil {
		return 0
	}
	return a.archive.Bucket.Detours()
}

// WithoutArchive returns an assembler that never waits for the bucket.
func (a *Assembler) WithoutArchive() *Assembler { return New(a.Control, a.stores, nil) }
