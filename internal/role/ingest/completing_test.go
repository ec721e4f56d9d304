package ingest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
)

func TestRecordsAreChargedBeforeTheyAreFetched(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	record := atptest.Record("left out")
	name := cid.Sum(record)
	section := slices.Concat(car.AppendSectionHead(nil, len(record)), name[:], record)
	var asked, uncharged atomic.Int64
	answer := make(chan struct{})
	c.fetch = func(ctx context.Context, ev *event.Event) []byte {
		defer asked.Add(-1)
		if asked.Add(1)*verify.MaxRecordSize > c.ingest.current.Load().holding.Used() {
			uncharged.Add(1)
		}
		_, _ = wait.Receive(ctx, answer)
		return slices.Concat(ev.Blocks, section)
	}
	p := c.newPDS()
	a := p.account("alice")
	const commits = 30
	for i := range commits {
		commit := a.Commit(atptest.Write{Path: fmt.Sprint("a.b.c/", i), Record: record})
		commit.Message.Blocks = bytes.Replace(commit.Message.Blocks, section, nil, 1)
		p.emit(commit.Frame)
	}
	p.assign()
	c.await("the host is asked", func() bool { return asked.Load() >= completions })
	require.Zero(t, uncharged.Load())
	close(answer)
	claims := p.awaitCursor(0, commits)
	require.Len(t, claims, commits)
	requireChain(t, claims, a)
	c.await("all is given back", func() bool { return c.ingest.current.Load().holding.Used() == 0 })
}

func TestACommitWaitsItsTurnForAsLongAsItsHostGivesRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c completing
		ctx, turns := c.join()
		require.True(t, turns.TryAcquire(completions))
		start := time.Now()
		go func() {
			for range 60 {
				time.Sleep(time.Second)
				c.noteGiven()
			}
		}()
		require.False(t, c.awaitTurn(ctx, turns))
		require.Equal(t, time.Minute+completionPatience, time.Since(start))
	})
}
