// Package fakewindow is a window of real segments without a cluster. It stands in for the leader and the stores.
package fakewindow

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
	"driftwood.example/driftwood/internal/system/wait"
)

// Window may be read concurrently, and changed by one goroutine while nothing is being read.
type Window struct {
	Rows       []model.Segment
	Files      map[model.ExtentID][]byte
	Redactions []model.Redaction
	Erased     uint64
	// GuideBytes is the size of the own guides at which a run is carried.
	GuideBytes int64
	// BeforeRead may delay or fail a read. It may be nil.
	BeforeRead func(context.Context, model.ExtentID) error
	// Spoil sees the answer to each unchecked read, and may damage it. It may be nil.
	Spoil               func([]byte)
	Reads, Bytes, Calls atomic.Int64

	assemble.Stores // only segments can be read
	upkeep.State    // only they can be listed
	Leader          *control.Client
	carrying        upkeep.Carrying
	head            atomic.Int64
	lastID          model.ExtentID
}

// New returns an empty window, whose leader answers until ctx ends.
func New(ctx context.Context) *Window {
	w, net := &Window{Files: map[model.ExtentID][]byte{}, GuideBytes: 128 << 20 / 3}, rpc.NewLone()
	w.Lead(net)
	w.Leader = control.NewClient(net, []string{net.Addr()}, func() control.Heartbeat { return control.Heartbeat{} })
	go w.Leader.Run(ctx)
	return w
}

// Lead answers for the leader of some nodes.
func (w *Window) Lead(net *rpc.Network, nodes ...model.Node) {
	control.Beat.Handle(net, func(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
		view := &model.View{Version: 1, ClusterVersion: model.NewestVersion, Nodes: nodes}
		return &control.HeartbeatReply{Term: 1, Leading: true, View: view, Time: time.Now(), Bounds: control.Bounds{Head: w.head.Load(), Rewritten: w.head.Load()}}, nil
	})
	control.ListSegments.Handle(net, func(_ context.Context, after *model.Seq) (*control.SegmentList, error) {
		w.Calls.Add(1)
		list, rest := &control.SegmentList{Bounds: w.Bounds()}, w.above(*after)
		for _, s := range rest[:min(len(rest), control.MaxPage)] {
			list.Segments = append(list.Segments, control.ListedSegment{Segment: s, Stores: []model.NodeID{1}})
		}
		return list, nil
	})
	control.HandleOrder(net, func(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
		w.Calls.Add(1)
		if rest := w.above(r.After); len(rest) > 0 {
			return &control.OrderReply{Bounds: w.Bounds(), Segment: new(rest[0]), Stores: map[model.ExtentID][]model.NodeID{rest[0].ID: {1}}}, nil
		}
		wait.Sleep(ctx, r.Wait)
		return &control.OrderReply{Bounds: w.Bounds()}, nil
	})
	control.ListRedactions.Handle(net, func(_ context.Context, after *uint64) (*[]model.Redaction, error) {
		return new(w.Redactions[*after:]), nil
	})
}

// Bounds are the window's.
func (w *Window) Bounds() control.Bounds {
	b := control.Bounds{Redactions: model.Redactions{Made: uint64(len(w.Redactions)), Erased: w.Erased}, Dating: model.Dating{SpacedFrom: 1}}
	if n := len(w.Rows); n > 0 {
		b.Trimmed, b.Head, b.Rewritten, b.NextMicros = w.Rows[0].After, w.Rows[n-1].Last, w.Rows[n-1].Last, w.Rows[n-1].EndMicros
	}
	if n := len(w.Redactions); n > 0 {
		b.Redactions.Through = w.Redactions[n-1].Through
	}
	return b
}

func (w *Window) above(after model.Seq) []model.Segment {
	return w.Rows[sort.Search(len(w.Rows), func(i int) bool { return w.Rows[i].Last > after }):]
}

// SegmentsAbove implements upkeep.State.
func (w *Window) SegmentsAbove(after model.Seq) iter.Seq[model.Segment] {
	return slices.Values(w.above(after))
}

// Summary implements upkeep.State.
func (w *Window) Summary() *state.Summary { return &state.Summary{} }

// ReadPaged implements assemble.Stores.
func (w *Window) ReadPaged(ctx context.Context, _ []model.NodeID, id model.ExtentID, offset, length uint32) ([]byte, error) {
	if w.BeforeRead != nil {
		if err := w.BeforeRead(ctx, id); err != nil {
			return nil, err
		}
	}
	if w.Files[id] == nil {
		return nil, extent.ErrGone
	}
	w.Reads.Add(1)
	w.Bytes.Add(int64(length))
	return w.Files[id][offset:][:length], nil
}

// ReadUnchecked implements assemble.Stores.
func (w *Window) ReadUnchecked(ctx context.Context, _ []model.NodeID, id model.ExtentID, ranges [][2]uint32) (data []byte, err error) {
	if _, err := w.ReadPaged(ctx, nil, id, 0, 0); err != nil {
		return nil, err
	}
	for _, at := range ranges {
		data = append(data, w.Files[id][at[0]:][:at[1]]...)
	}
	w.Bytes.Add(int64(len(data)))
	if w.Spoil != nil {
		w.Spoil(data)
	}
	return data, nil
}

// Assembler returns a new one that reads the window.
func (w *Window) Assembler() *assemble.Assembler { return assemble.New(w.Leader, w, nil) }

// Add ends the window with a segment, of which a writer has been given the events from first to last.
func (w *Window) Add(ctx context.Context, writer *segment.Writer, first, last segment.Event) error {
	s := model.Segment{
		After: w.Bounds().Head, Last: last.Seq, FirstTime: first.Time, LastTime: last.Time, EndMicros: last.Wall + 1,
		Contents: model.Contents{FirstMicros: first.Wall, LastMicros: last.Wall},
	}
	if !writer.Unguided {
		s.Carried = w.carrying.Next(w, 0, w.GuideBytes)
	}
	err := w.write(ctx, &s, writer)
	w.Append(s)
	return err
}

// Append ends the window with a segment that is written already. The next heartbeat tells of it.
func (w *Window) Append(s model.Segment) {
	w.Rows = append(w.Rows, s)
	w.head.Store(s.Last)
}

func (w *Window) write(ctx context.Context, s *model.Segment, writer *segment.Writer) error {
	if s.Redactions = uint64(len(w.Redactions)); s.Carried != nil {
		guide, covered, err := w.Assembler().Carry(ctx, s)
		if err != nil {
			return err
		}
		writer.Carried, s.Carried = guide, &covered
	}
	file := writer.Finish()
	index, err := segment.ParseIndex(file)
	if err != nil {
		return err
	}
	w.lastID++
	s.ID, s.Size, s.IndexSize, s.Events, s.Guide = w.lastID, index.Size, index.Keys.Offset, index.Keys.Length/4-1, index.Own
	if w.Files[s.ID] = file; s.Carried != nil {
		s.Carried.Place = index.Carried
	}
	return nil
}

// Redact covers an account's events so far.
func (w *Window) Redact(did string) {
	w.Redactions = append(w.Redactions, model.Redaction{Number: uint64(len(w.Redactions) + 1), DIDs: []string{did}, Through: w.Bounds().Head})
}

// Erase writes again each segment that a search finds, the newest first, so that no carrier finds its sources erased.
func (w *Window) Erase(ctx context.Context) error {
	reader := w.Assembler()
	for i, s := range slices.Backward(w.Rows) {
		if match, err := reader.Mentions(ctx, &s, nil, w.Bounds().Redactions); err != nil {
			return err
		} else if !match {
			continue
		}
		var writer segment.Writer
		add := func(ev segment.Event) error { writer.Add(ev); return nil }
		if err := cmp.Or(reader.Walk(ctx, &s, model.SeqRange{}, add), w.write(ctx, &s, &writer)); err != nil {
			return err
		}
		delete(w.Files, w.Rows[i].ID)
		w.Rows[i] = s
	}
	w.Erased = uint64(len(w.Redactions))
	return nil
}
