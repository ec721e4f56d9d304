package control

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
)

// t-core/07.
func TestACallThatHangsInThisNodeGoesToTheNextLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, method, hung := rpc.NewLone(), rpc.Method[None, None]{Name: "test"}, make(chan struct{})
		defer net.Close()
		defer close(hung)
		var calls atomic.Int64
		method.Handle(net, func(context.Context, *None) (*None, error) {
			if calls.Add(1) == 1 {
				<-hung
			}
			return &None{}, nil
		})
		client := NewClient(net, nil, nil)
		go func() { _, _ = Call(t.Context(), client, method, &None{}) }()
		for term := range uint64(2) {
			client.absorb(net.Addr(), time.Now(), HeartbeatReply{Term: term + 1, Leading: true})
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 2, calls.Load())
	})
}
