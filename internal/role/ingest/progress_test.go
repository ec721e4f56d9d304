package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestTheOutsideIsLateOnlyIfNeitherDirectoryNorHostCanBeDialled(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	measure := func() (progress control.Progress) {
		c.ingest.Measure(&progress)
		return progress
	}
	p := c.newPDS()
	p.post(p.account("alice"), 1)
	p.assign()
	p.awaitCursor(0, 1)
	c.await("the bytes are counted", func() bool { return measure().Intake > 0 })

	c.locked(func() { c.cut, c.peers = true, []model.Node{{ID: 2, Addr: "peer", Roles: model.Ingest}} })
	require.NoError(t, p.server.Listener.Close())
	c.await("the wait grows", func() bool { return measure().Outside > 300*time.Millisecond })
	p.post(p.account("bob"), 1)
	c.await("traffic ends it", func() bool { return measure().Outside < time.Millisecond })
}

func TestAPauseOfTheProcessIsNoWaitForAHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gauges
		run := func(seconds int) {
			for range seconds {
				time.Sleep(time.Second)
				g.look(time.Second)
			}
		}
		run(60)
		require.Equal(t, time.Minute, g.awakeFor(time.Minute, time.Now()))
		time.Sleep(time.Minute)
		require.Zero(t, g.awakeFor(time.Minute, time.Now()), "a reader may wake first")
		run(1)
		time.Sleep(10 * time.Millisecond)
		require.Zero(t, g.awakeFor(time.Minute, time.Now()), "or just after the first look")
		time.Sleep(990 * time.Millisecond)
		run(9)
		require.Equal(t, 10*time.Second, g.awakeFor(time.Minute, time.Now()))
	})
}

func TestAReaderIsNotBlamedJustAsAStoreReturns(t *testing.T) {
	var g gauges
	began := time.Now()
	g.storing.Store(&began)
	returned := began.Add(time.Minute)
	require.False(t, g.unstored(true, returned))
	require.False(t, g.unstored(false, returned.Add(time.Second)))
	require.True(t, g.unstored(false, returned.Add(unstoredAfter)))
}
