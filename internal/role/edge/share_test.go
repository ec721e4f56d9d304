package edge

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

// sharing is three edges, each with a consumer of every compressed form.
type sharing struct {
	*world
	edges           []*testEdge
	records, frames []*listener
}

func startSharing(t *testing.T, patience time.Duration) *sharing {
	s := &sharing{world: startWorld(t), edges: startTree(t, 3, patience, func(s *setup) { s.AlwaysDeflate = true })}
	log := s.edges[0].log
	log.mu.Lock()
	log.bounds.Dating = testTimes
	log.mu.Unlock()
	for _, s.testEdge = range s.edges {
		s.records = append(s.records, s.listen(t, "/subscribe", offerDeflate), s.listen(t, "/subscribe", offerNoContext), s.listen(t, "/subscribe?compress=true", ""))
		s.frames = append(s.frames, s.listen(t, "/?compress=deflate", offerDeflate))
	}
	for _, e := range s.edges {
		require.Eventually(t, func() bool { return e.feed.Check(time.Now()).Selection.IsAll() }, deadline, poll)
	}
	s.flow(t, 1, 1)
	return s
}

func (s *sharing) flow(t *testing.T, blocks, commits int) {
	for range blocks {
		var frames [][]byte
		for i := range commits {
			frames = append(frames, s.commit(s.accounts[i%6], 1, 1000))
		}
		after := s.log.head()
		s.emit(t, frames...)
		for _, l := range s.records {
			l.expect(s.world.records(t, after), nil)
		}
		for _, l := range s.frames {
			for _, want := range s.log.since(after) {
				require.True(t, bytes.Equal(want.frame(), l.message()), "seq %d", want.seq)
			}
		}
	}
}

func (s *sharing) rendered(form string) (events float64) {
	for _, e := range s.edges {
		events += testutil.ToFloat64(e.metrics.renders.WithLabelValues(form))
	}
	return events
}

func TestEdgesCompressEachBlockOnceBetweenThem(t *testing.T) {
	t.Parallel()
	s := startSharing(t, deadline)
	s.flow(t, 10, 30)
	for _, form := range []string{"records+deflate", "records+deflate-each", "records+zstd", "frames+deflate"} {
		require.EqualValues(t, 3+10*30, s.rendered(form), form)
	}
}

func TestAnEdgeWhoseMakerHangsCompressesForItself(t *testing.T) {
	t.Parallel()
	s := startSharing(t, 50*time.Millisecond)
	rpc.Method[control.None, control.None]{Name: "edge.Compress"}.Handle(s.edges[0].config.Net, func(ctx context.Context, _ *control.None) (*control.None, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	s.flow(t, 20, 30)
	require.Greater(t, s.rendered("records+zstd"), float64(3+20*30))
}

// It is not parallel, since it takes every core.
func TestCouriersThatWaitForAMakerLeaveTheCoresToOthers(t *testing.T) {
	s := startSharing(t, time.Hour)
	hang, answer := context.WithCancel(t.Context())
	defer answer()
	var asked atomic.Bool
	for _, e := range s.edges {
		rpc.Method[control.None, control.None]{Name: "edge.Compress"}.Handle(e.config.Net, func(context.Context, *control.None) (*control.None, error) {
			asked.Store(true)
			<-hang.Done()
			return nil, hang.Err()
		})
	}
	s.emit(t, s.commit(s.accounts[0], 1, 20_000), s.commit(s.accounts[1], 1, 20_000))
	require.Eventually(t, asked.Load, deadline, poll)
	time.Sleep(100 * time.Millisecond) // for the couriers to get there
	began := time.Now()
	for range machine.Cores() {
		slot, entered := work.EnterUnless(work.Verify, func() bool { return time.Since(began) > deadline })
		require.True(t, entered)
		defer slot.Leave()
	}
}
