package control

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// voter answers heartbeats with the heartbeat reply that it is given.
type voter struct {
	*rpc.Network
	beatReply atomic.Pointer[HeartbeatReply]
}

func newVoter(t *testing.T) *voter {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	v := new(voter)
	v.Network, err = rpc.New(listener, listener.Addr().String(), "a secret for the tests")
	require.NoError(t, err)
	t.Cleanup(v.Close)
	v.beatReply.Store(&HeartbeatReply{})
	Beat.Handle(v.Network, func(context.Context, *Heartbeat) (*HeartbeatReply, error) { return v.beatReply.Load(), nil })
	return v
}

func follow(t *testing.T, seed *voter) (context.Context, *Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	client := NewClient(newVoter(t).Network, []string{seed.Addr()}, func() Heartbeat { return Heartbeat{} })
	var running sync.WaitGroup
	running.Go(func() { client.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait() })
	return ctx, client
}

func TestCallLeavesALeaderThatHangsForTheNext(t *testing.T) {
	old, next := newVoter(t), newVoter(t)
	old.beatReply.Store(&HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 1, Nodes: []model.Node{{ID: 2, Addr: next.Addr(), Voter: true}}}})
	ConfirmBounds.Handle(old.Network, func(ctx context.Context, _ *None) (*Bounds, error) {
		next.beatReply.Store(&HeartbeatReply{Term: 2, Leading: true})
		<-ctx.Done()
		return nil, ctx.Err()
	})
	var asLeader atomic.Bool
	ConfirmBounds.Handle(next.Network, func(context.Context, *None) (*Bounds, error) {
		if !asLeader.Swap(true) {
			return nil, ErrNotLeader
		}
		return &Bounds{Head: 7}, nil
	})
	ctx, client := follow(t, old)
	bounds, err := Call(ctx, client, ConfirmBounds, &None{})
	require.NoError(t, err)
	require.EqualValues(t, 7, bounds.Head)
}

func TestRefusalIsNotRepeated(t *testing.T) {
	v := newVoter(t)
	v.beatReply.Store(&HeartbeatReply{Term: 1, Leading: true})
	Remove.Handle(v.Network, func(context.Context, *model.NodeID) (*None, error) { return nil, ErrUnsafe })
	ctx, client := follow(t, v)
	_, err := Call(ctx, client, Remove, new(model.NodeID))
	require.ErrorIs(t, err, ErrUnsafe)
	require.NoError(t, ctx.Err())
}

func TestDeposedLeaderIsNotBelieved(t *testing.T) {
	client := NewClient(nil, nil, nil)
	client.absorb("new", time.Now(), HeartbeatReply{Term: 2, Leading: true, View: &model.View{Version: 9}})
	client.absorb("old", time.Now(), HeartbeatReply{Term: 1, Leading: true, View: &model.View{Version: 8}})
	addr, _, cancel, err := client.toLeader(t.Context())
	require.NoError(t, err)
	defer cancel()
	beatReply, _ := client.LastReply()
	require.Equal(t, []any{"new", uint64(2), uint64(9)}, []any{addr, beatReply.Term, client.View().Version})
}

func TestAHeartbeatThatHangsHoldsUpNoOther(t *testing.T) {
	v := newVoter(t)
	var waiting atomic.Int32
	overlapped := make(chan struct{}, 1)
	Beat.Handle(v.Network, func(ctx context.Context, _ *Heartbeat) (*HeartbeatReply, error) {
		defer waiting.Add(-1)
		if waiting.Add(1) == 3 && len(overlapped) == 0 {
			overlapped <- struct{}{}
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	ctx, _ := follow(t, v)
	select {
	case <-overlapped:
	case <-ctx.Done():
		t.Fatal("the heartbeats went one at a time")
	}
}

// A call within one process need not look at its context, so a loop of them could go on for ever.
func TestNoCallIsMadeOnceItsContextHasEnded(t *testing.T) {
	client := NewClient(rpc.NewLone(), nil, nil)
	client.absorb(rpc.LoneAddr, time.Now(), HeartbeatReply{Term: 1, Leading: true})
	ConfirmBounds.Handle(client.net, func(context.Context, *None) (*Bounds, error) { return &Bounds{}, nil })
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Call(ctx, client, ConfirmBounds, &None{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestTheLeadersViewReplacesOneFromALostLog(t *testing.T) {
	client := NewClient(nil, nil, nil)
	lost := HeartbeatReply{View: &model.View{Version: 900}}
	client.absorb("worker", time.Now(), lost)
	require.EqualValues(t, 900, client.View().Version)
	client.absorb("leader", time.Now(), HeartbeatReply{Term: 2, Leading: true, View: &model.View{Version: 8}})
	client.heard = time.Now().Add(time.Hour) // however slowly the test runs
	client.absorb("worker", time.Now(), lost)
	require.EqualValues(t, 8, client.View().Version)
}

func TestAReplyThatHasLainUnreadSetsNoTime(t *testing.T) {
	client, slow := NewClient(nil, nil, nil), time.Now().Round(0).Add(-time.Hour)
	client.absorb("leader", time.Now().Add(-time.Hour), HeartbeatReply{Term: 1, Leading: true, Time: slow, TimeProved: true})
	require.False(t, client.ClockIsWrong())

	client.absorb("leader", time.Now().Add(time.Hour), HeartbeatReply{Term: 1, Leading: true, Time: slow, TimeProved: true}) // however slowly the test runs
	require.True(t, client.ClockIsWrong())
	require.WithinDuration(t, slow, client.Now(), 10*time.Minute)
}
