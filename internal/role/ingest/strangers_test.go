package ingest

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// write sends bytes as they are, once the host has a subscriber.
func (p *pds) write(raw []byte) {
	p.cluster.await("the host is dialled", func() bool { return len(p.dials()) > 0 })
	p.mu.Lock()
	defer p.mu.Unlock()
	_, _ = p.conns[0].Write(raw) // the relay may have hung up
}

func (p *pds) postLarge(a *atptest.Account) {
	p.emit(a.Commit(atptest.Write{Path: "a.b.c/big" + a.Head.Rev.String(), Record: atptest.Record(strings.Repeat("x", 900_000))}).Frame)
}

func TestUnfinishedFramesDoNotStopALargeOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	fragment := ws.MustCompileFrame(ws.NewFrame(ws.OpBinary, false, make([]byte, 2_200_000)))
	for range 15 {
		p := c.newPDS()
		p.assign()
		p.write(fragment)
	}
	healthy := c.newPDS()
	a := healthy.account("alice")
	healthy.postLarge(a)
	healthy.assign()
	requireChain(t, healthy.awaitCursor(0, 1), a)
	c.await("the holders are told why", func() bool {
		told := 0
		for _, report := range c.reports {
			if report.Problem == errEvicted.Error() {
				told++
			}
		}
		return told >= 8 && c.ingest.current.Load().holding.Used() < c.ingest.config.Memory/2
	})
}

func TestAFragmentedFrameIsRelayed(t *testing.T) {
	t.Parallel()
	p := newCluster(t).newPDS()
	a := p.account("alice")
	p.assign()
	frame := a.Commit(atptest.Write{Path: "a.b.c/big", Record: atptest.Record(strings.Repeat("x", 50_000))}).Frame(1)
	p.write(ws.MustCompileFrame(ws.NewFrame(ws.OpBinary, false, frame[:len(frame)-9])))
	p.write(ws.MustCompileFrame(ws.NewFrame(ws.OpContinuation, true, frame[len(frame)-9:])))
	requireChain(t, p.awaitCursor(0, 1), a)
}

func TestAnEvictedHostLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	known, unknown := p.account("alice"), atptest.NewAccount("bob")
	p.post(known, 1)
	p.post(unknown, 3)
	p.assign()
	p.awaitCursor(0, 1)
	s := c.ingest.current.Load()
	c.await("events wait", func() bool { progress, _ := c.ingest.Progress(p.id); return progress.Read == 4 })
	(*s.host(p.id).evict.Load())()
	c.await("all is given back", func() bool { return s.holding.Used() == 0 })

	c.locked(func() { c.directory[unknown.DID] = model.Identity{Host: p.name, Key: unknown.Key} })
	claims := p.awaitCursor(0, 4)
	requireChain(t, claims, known)
	requireChain(t, claims, unknown)
	require.Equal(t, []int{0, 0}, p.dials())
}

// awaitTurnAfter makes a round as it would be so much later, which must end the holder's turn.
// After a stall the holder can take its socket back, and only then does another round follow.
func (p *pds) awaitTurnAfter(holder *pds, later time.Duration) {
	c := p.cluster
	for round := 1; len(p.dials()) == 0; round++ {
		require.LessOrEqual(c.t, round, 10)
		c.ingest.current.Load().endTurns(time.Now().Add(later))
		c.await("the turn ends", func() bool {
			isBack := len(holder.dials()) > round
			progress, _ := c.ingest.Progress(holder.id)
			return len(p.dials()) > 0 || isBack && progress.Connected
		})
	}
}

func TestQuietHostsTakeTurnsAtTooFewSockets(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, 2)
	working, quiet, waiting := c.newPDS(), c.newPDS(), c.newPDS()
	working.post(working.account("alice"), 1)
	waiting.post(waiting.account("bob"), 1)
	working.assign()
	quiet.assign()
	working.awaitCursor(0, 1)
	c.await("both are connected", func() bool { progress, _ := c.ingest.Progress(quiet.id); return progress.Connected })
	waiting.assign()
	c.await("the operator is told", func() bool { return strings.HasPrefix(c.ingest.Warning(), "1 hosts wait") })
	require.Empty(t, waiting.dials())

	waiting.awaitTurnAfter(quiet, 2*quietTurn)
	waiting.awaitCursor(0, 1)
	progress, _ := c.ingest.Progress(working.id)
	require.True(t, progress.Connected)
}

func TestAHostThatDeliversKeepsItsSocketFromOneThatHasNeverAnswered(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, 1)
	working, newcomer := c.newPDS(), c.newPDS()
	alice := working.account("alice")
	working.post(alice, 1)
	newcomer.post(newcomer.account("bob"), 1)
	working.assign()
	working.awaitCursor(0, 1)
	newcomer.assign()
	c.await("the newcomer waits", func() bool { return c.ingest.Warning() != "" })

	c.ingest.current.Load().endTurns(time.Now().Add(2 * quietTurn))
	working.post(alice, 1)
	working.awaitCursor(0, 2)
	require.Len(t, working.dials(), 1)
	require.Empty(t, newcomer.dials())

	newcomer.awaitTurnAfter(working, 2*idleTurn)
	newcomer.awaitCursor(0, 1)
}

func TestFramesThatGiveNoEventCountAgainstTheRate(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	frame := p.account("alice").Commit(atptest.Write{Path: "a.b.c/big", Record: atptest.Record(strings.Repeat("x", 100_000))}).Frame(1)
	p.change(func(h *model.Host) { h.Limits.EventsPerSecond = 1 })
	p.assign()
	go p.write(bytes.Repeat(ws.MustCompileFrame(ws.NewBinaryFrame(frame)), 30))
	c.await("the host is held to its limit", func() bool { return c.reports[p.id].Throttle == model.ThrottleRate })
}
