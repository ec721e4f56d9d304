package edge

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
)

// fakeLog stands in for the sequencer and the stores.
type fakeLog struct {
	orderReads, payloadReads, payloadBytes, edgeShare, consumers atomic.Int64
	halted                                                       atomic.Bool
	silent                                                       atomic.Bool // no leader answers

	mu         sync.Mutex
	random     *rand.Rand
	view       *model.View
	bounds     control.Bounds
	now        time.Duration
	records    []model.OrderRecord
	payloads   map[model.Location]model.Payload
	ends       map[model.ExtentID]uint32
	events     []loggedEvent
	grown      chan struct{}
	redactions []model.Redaction
}

type loggedEvent struct {
	seq model.Seq
	model.StoredEvent
}

func (e loggedEvent) frame() []byte {
	after, _ := event.CutAside(e.Before, e.After)
	return slices.Concat(e.Before, event.AppendSeq(nil, e.seq), after)
}

func (e loggedEvent) aside() []byte {
	_, aside := event.CutAside(e.Before, e.After)
	return aside
}

func newFakeLog(net *rpc.Network) *fakeLog {
	l := &fakeLog{
		random: rand.New(rand.NewPCG(1, 2)), view: &model.View{}, grown: make(chan struct{}),
		payloads: map[model.Location]model.Payload{}, ends: map[model.ExtentID]uint32{},
	}
	control.Beat.Handle(net, whileLeading(l, func(context.Context, *control.Heartbeat) *control.HeartbeatReply {
		return &control.HeartbeatReply{
			Term:    uint64(1 + len(l.bounds.Jumps)), // only a new leader jumps
			Leading: true, Halted: l.halted.Load(), View: l.view, Bounds: l.bounds,
			EdgeShare: int(l.edgeShare.Load()), Following: model.Following{Consumers: int(l.consumers.Load())},
		}
	}))
	control.ConfirmBounds.Handle(net, whileLeading(l, func(context.Context, *control.None) *control.Bounds {
		bounds := l.bounds
		if bounds.NextMicros == 0 && bounds.Dating.End > 0 {
			bounds.NextMicros = bounds.Dating.Micros(bounds.Head + 1)
		}
		return &bounds
	}))
	control.ListRedactions.Handle(net, whileLeading(l, func(_ context.Context, after *uint64) *[]model.Redaction {
		return new(l.redactions[*after:])
	}))
	control.QuietThrough.Handle(net, whileLeading(l, func(context.Context, *model.QuietSpan) *model.Seq { return new(model.Seq) }))
	control.HandleOrder(net, whileLeading(l, l.readOrder))
	return l
}

func whileLeading[Q, A any](l *fakeLog, serve func(context.Context, *Q) *A) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, request *Q) (*A, error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if reply := serve(ctx, request); !l.silent.Load() {
			return reply, nil
		}
		return nil, control.ErrNotLeader
	}
}

func (l *fakeLog) readOrder(ctx context.Context, request *control.OrderRequest) *control.OrderReply {
	l.orderReads.Add(1)
	first := func() int {
		return sort.Search(len(l.records), func(i int) bool { return l.records[i].Last() > request.After })
	}
	if grown := l.grown; l.bounds.Head <= request.After {
		l.mu.Unlock()
		select {
		case <-grown:
		case <-ctx.Done():
		case <-time.After(request.Wait):
		}
		l.mu.Lock()
	}
	reply := &control.OrderReply{Bounds: l.bounds}
	if request.After >= l.bounds.Trimmed {
		reply.Records = slices.Clone(l.records[first():min(len(l.records), first()+request.Limit)])
	}
	return reply
}

// fakeStores is one edge's way to the log's payloads.
type fakeStores struct {
	assemble.Stores // the log has no parts
	log             *fakeLog
	reads           atomic.Int64
	broken          atomic.Bool
}

func (s *fakeStores) ReadShards(_ context.Context, _ []model.NodeID, locations []model.Location, selection model.Selection, _ rpc.Lane) ([][]byte, error) {
	s.reads.Add(1)
	s.log.payloadReads.Add(1)
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	var payloads [][]byte
	for i, at := range locations {
		if at.Extent != locations[0].Extent || (i > 0 && at.Offset <= locations[i-1].Offset) {
			panic("locations must rise within one extent")
		}
		if s.broken.Load() || s.log.payloads[at] == nil {
			return nil, errors.New("no store has the record")
		}
		payload := s.log.payloads[at]
		if !selection.IsAll() {
			payload, _ = payload.Narrow(selection)
		}
		s.log.payloadBytes.Add(int64(len(payload)))
		payloads = append(payloads, payload)
	}
	return payloads, nil
}

func (*fakeStores) ReadRecent(context.Context, map[model.ExtentID][]model.NodeID, []model.Location, model.Selection) map[model.Location]model.Payload {
	return nil
}

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

// payload makes count events of about size bytes, for a few dozen accounts.
func (l *fakeLog) payload(count, size int) model.Payload {
	l.mu.Lock()
	defer l.mu.Unlock()
	var payload model.Payload
	for range count {
		content := noise()[l.random.IntN(1<<16):][:size/2+l.random.IntN(size+1)]
		did := fmt.Sprintf("did:web:account%d.test", l.random.IntN(40))
		payload = payload.Append(event.NewSync(did, 1, content), time.Unix(0, 0))
	}
	return payload
}

// add sequences batches of count events of about size bytes.
func (l *fakeLog) add(batches, count, size int) {
	for range batches {
		l.sequence(l.payload(count, size), 0, count)
	}
}

// addUneven sequences batches in every shape that order records can have.
func (l *fakeLog) addUneven(batches int) {
	var parked []model.OrderRecord
	for i := range batches {
		switch i % 7 {
		case 0: // the third event is held back
			stored := l.sequence(l.payload(6, 3000), 0, 2)
			l.order(model.OrderRecord{Location: stored.Location, Skip: 3, Count: 3})
			parked = append(parked, model.OrderRecord{Location: stored.Location, Skip: 2, Count: 1})
		case 1:
			l.order(model.OrderRecord{Inline: l.payload(1, 100), Count: 1})
		case 2:
			l.jump(int64(i % 3 * 70_000))
		case 3:
			l.sequence(l.payload(2, 100_000), 0, 2)
		case 4:
			if len(parked) > 3 {
				l.order(parked[0])
				parked = parked[1:]
			}
		default:
			l.add(1, 1+i%20, 60)
		}
	}
	l.add(1, 1, 60)
}

func (l *fakeLog) sequence(payload model.Payload, skip, count int) model.OrderRecord {
	l.mu.Lock()
	extent := model.ExtentID(len(l.records)/500*4 + 1 + l.random.IntN(4))
	at := model.Location{Extent: extent, Offset: l.ends[extent], Length: uint32(len(payload))}
	l.payloads[at], l.ends[extent] = payload, at.End()
	l.mu.Unlock()
	return l.order(model.OrderRecord{Location: at, Skip: uint32(skip), Count: uint32(count)})
}

func (l *fakeLog) order(record model.OrderRecord) model.OrderRecord {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.now += time.Millisecond
	record.First, record.Time = l.bounds.Head+1, l.now
	rest := record.Inline
	if rest == nil {
		rest = l.payloads[record.Location]
	}
	for i := range record.Skip + record.Count {
		var stored model.StoredEvent
		stored, rest, _ = rest.Next()
		if i >= record.Skip {
			l.bounds.Head++
			l.events = append(l.events, loggedEvent{l.bounds.Head, stored.WithSince(record.Since)})
		}
	}
	l.records = append(l.records, record)
	close(l.grown)
	l.grown = make(chan struct{})
	return record
}

func (l *fakeLog) jump(by int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bounds.Head += by
}

// trim expires the events up to seq, and the payloads that only they needed.
func (l *fakeLog) trim(seq model.Seq) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bounds.Trimmed = seq
	for _, record := range l.records {
		if record.Last() <= seq {
			delete(l.payloads, record.Location)
		}
		for expired, micros := range record.Times(l.bounds.Dating) {
			if expired <= seq {
				l.bounds.TrimmedMicros = micros + 1
			}
		}
	}
}

// redact covers an account's events so far.
func (l *fakeLog) redact(did string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bounds.Redactions.Made, l.bounds.Redactions.Through = l.bounds.Redactions.Made+1, l.bounds.Head
	l.redactions = append(l.redactions, model.Redaction{Number: l.bounds.Redactions.Made, Through: l.bounds.Head, DIDs: []string{did}})
}

func (l *fakeLog) head() model.Seq {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bounds.Head
}

// since returns the events above a seq.
func (l *fakeLog) since(after model.Seq) []loggedEvent {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.events[sort.Search(len(l.events), func(i int) bool { return l.events[i].seq > after }):]
}

func (l *fakeLog) join(node model.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view = &model.View{Version: l.view.Version + 1, ClusterVersion: model.NewestVersion, Nodes: append(slices.Clone(l.view.Nodes), node)}
}

func (s *fakeStores) ReadPaged(context.Context, []model.NodeID, model.ExtentID, uint32, uint32) ([]byte, error) {
	return nil, errors.New("this log has no segments")
}

func (s *fakeStores) ReadUnchecked(ctx context.Context, stores []model.NodeID, id model.ExtentID, _ [][2]uint32) ([]byte, error) {
	return s.ReadPaged(ctx, stores, id, 0, 0)
}
