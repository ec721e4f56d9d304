package rpc_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/rpc"
)

var fetch = rpc.Method[int, []byte]{Name: "test.Fetch", Lane: rpc.Bulk}

func serveFetch(n *rpc.Network) *rpc.Network {
	fetch.Handle(n, func(_ context.Context, bytes *int) (*[]byte, error) { return new(make([]byte, *bytes)), nil })
	return n
}

// counted returns a node's bytes by "call way".
func counted(t *testing.T, n *rpc.Network) map[string]float64 {
	registry, bytes := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(n.Metrics())
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			bytes[m.GetLabel()[0].GetValue()+" "+m.GetLabel()[1].GetValue()] = m.GetCounter().GetValue()
		}
	}
	return bytes
}

func TestEachEndCountsItsOwnBytesByCallAndPurpose(t *testing.T) {
	caller, server, other := newNode(t), serveFetch(newNode(t)), newNode(t)
	for purpose, bytes := range map[rpc.Purpose]int{0: 1000, rpc.Copy: 300_000, rpc.History: 50_000} {
		_, err := fetch.Call(rpc.For(t.Context(), purpose), caller, server.Addr(), &bytes)
		require.NoError(t, err)
	}
	for label, bytes := range map[string]float64{"test.Fetch": 1000, "test.Fetch/copy": 300_000, "test.Fetch/history": 50_000} {
		require.InDelta(t, bytes, counted(t, caller)[label+" in"], 100)
		require.InDelta(t, bytes, counted(t, server)[label+" out"], 100)
	}
	require.Empty(t, counted(t, other))
}

func TestAPeerCannotMakeUpLabels(t *testing.T) {
	caller, server := newNode(t), serveFetch(newNode(t))
	for i := range 100 {
		_, err := rpc.Method[int, int]{Name: fmt.Sprint("test.MadeUp", i)}.Call(t.Context(), server, caller.Addr(), new(0))
		require.ErrorIs(t, err, rpc.ErrUnreachable)
	}
	require.ElementsMatch(t, []string{"ended in", "unknown in", "unknown out"}, slices.Collect(maps.Keys(counted(t, caller))))

	caller, server = newNode(t), serveFetch(newNode(t))
	for i := range rpc.Purpose(100) {
		_, err := fetch.Call(rpc.For(t.Context(), 100+i), caller, server.Addr(), new(0))
		require.NoError(t, err)
	}
	require.ElementsMatch(t, []string{"ended in", "test.Fetch in", "test.Fetch out"}, slices.Collect(maps.Keys(counted(t, server))))
}

func TestOnlyBulkWithAPurposeYieldsAndBothEndsKnowIt(t *testing.T) {
	caller, server := newNode(t), serveEcho(serveFetch(newNode(t)))
	_, err := echo.Call(rpc.For(t.Context(), rpc.Copy), caller, server.Addr(), &parcel{})
	require.NoError(t, err)
	for _, purpose := range []rpc.Purpose{0, rpc.Repeat} {
		_, err = fetch.Call(rpc.For(t.Context(), purpose), caller, server.Addr(), new(0))
		require.NoError(t, err)
	}
	require.Equal(t, map[string][]int{caller.Addr(): nil}, server.Yielding())

	for _, purpose := range []rpc.Purpose{rpc.Copy, rpc.NewCopy, rpc.Upkeep, rpc.LastCopy, rpc.History} {
		_, err = fetch.Call(rpc.For(t.Context(), purpose), caller, server.Addr(), new(0))
		require.NoError(t, err)
	}
	// The server has the address from the name of the call, which it reads as release 0.8 does.
	require.Equal(t, map[string][]int{caller.Addr(): {1, 3, 8}}, server.Yielding())
	require.Equal(t, map[string][]int{server.Addr(): {1, 3, 8}}, caller.Yielding())

	caller.Close()
	require.Eventually(t, func() bool { return len(server.Yielding())+len(caller.Yielding()) == 0 }, time.Minute, time.Millisecond)
}

func TestAnswersCountOnlyTheirOwnMethodAndConnection(t *testing.T) {
	caller, server := newNode(t), serveFetch(newNode(t))
	second := rpc.Method[int, int]{Name: "test.Second", Lane: rpc.Bulk}
	second.Handle(server, func(_ context.Context, n *int) (*int, error) { return n, nil })
	copying := rpc.For(t.Context(), rpc.Copy)
	_, err := fetch.Call(copying, caller, server.Addr(), new(1<<20))
	require.NoError(t, err)
	parts := fetch.Answers(copying, caller, server.Addr())
	require.Greater(t, parts, uint64(4))
	_, err = second.Call(copying, caller, server.Addr(), new(0))
	require.NoError(t, err)
	_, err = fetch.Call(t.Context(), caller, server.Addr(), new(0))
	require.NoError(t, err)
	require.Equal(t, parts, fetch.Answers(copying, caller, server.Addr()))
}

func TestRepliesThatWaitHoldUpOnlyTheirOwnConnection(t *testing.T) {
	const more = 1 << 30 // than there is room for
	slow, other, server := newNode(t), newNode(t), newNode(t)
	var made atomic.Int32
	leave := make(chan struct{})
	fetch.Handle(server, func(ctx context.Context, waits *int) (*[]byte, error) {
		err := rpc.Reserve(ctx, more)
		if *waits > 0 {
			made.Add(1)
			<-leave
		}
		return new([]byte), err
	})
	copying := rpc.For(t.Context(), rpc.Copy)
	var calls errgroup.Group
	for range 5 {
		calls.Go(func() error { _, err := fetch.Call(copying, slow, server.Addr(), new(1)); return err })
	}
	require.Eventually(t, func() bool { return made.Load() > 0 }, time.Minute, time.Millisecond)
	_, err := fetch.Call(copying, other, server.Addr(), new(0))
	require.NoError(t, err)
	_, err = fetch.Call(rpc.For(t.Context(), rpc.LastCopy), slow, server.Addr(), new(0))
	require.NoError(t, err)
	require.Never(t, func() bool { return made.Load() > 1 }, 100*time.Millisecond, time.Millisecond)
	close(leave)
	require.NoError(t, calls.Wait())
}
