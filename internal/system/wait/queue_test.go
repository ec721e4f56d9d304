package wait_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/wait"
)

func TestQueueKeepsOrderAndLosesNothingThatItAccepted(t *testing.T) {
	q, accepted := wait.NewQueue[int](), make(chan int)
	go func() {
		n := 0
		for q.Put(n) {
			n++
		}
		accepted <- n
	}()
	var got []int
	for len(got) < 1000 {
		got = append(got, q.Wait(t.Context())...)
	}
	got = append(got, q.Close()...)
	require.Len(t, got, <-accepted)
	require.IsIncreasing(t, got)

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.Nil(t, q.Wait(ended))
}
