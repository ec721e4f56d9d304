package rpc_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/test/testkit"
)

// BenchmarkStream counts the CPU of both ends.
func BenchmarkStream(b *testing.B) {
	for _, size := range []int{32 << 10, 512 << 10, 4 << 20} {
		data := make([]byte, size)
		b.Run(fmt.Sprintf("inline/KB=%d", size>>10), func(b *testing.B) { benchmarkStream(b, &data, size) })
		b.Run(fmt.Sprintf("attached/KB=%d", size>>10), func(b *testing.B) { benchmarkStream(b, &parcel{Items: []item{{data}}}, size) })
	}
}

func benchmarkStream[M any](b *testing.B, message *M, size int) {
	caller, server := newNode(b), newNode(b)
	sink := rpc.Stream[M, int]{Name: "test.Sink"}
	sink.Handle(server, func(_ context.Context, pipe *rpc.Pipe[int, M]) error {
		for range b.N {
			if _, err := pipe.Recv(); err != nil {
				return err
			}
		}
		return pipe.Send(new(int))
	})
	pipe, err := sink.Open(b.Context(), caller, server.Addr())
	require.NoError(b, err)
	defer testkit.MeasureBytes(b, size)()
	for range b.N {
		require.NoError(b, pipe.Send(message))
	}
	_, err = pipe.Recv()
	require.NoError(b, err)
}

func BenchmarkSmallCall(b *testing.B) {
	caller, server := newNode(b), serveEcho(newNode(b))
	for b.Loop() {
		_, err := echo.Call(b.Context(), caller, server.Addr(), &parcel{})
		require.NoError(b, err)
	}
}
