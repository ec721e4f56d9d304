package ingest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/test/atptest"
)

// requireChain checks that claims are one account's whole chain, each commit once.
func requireChain(t *testing.T, claims []model.Claim, a *atptest.Account) {
	t.Helper()
	var head model.Head
	for _, claim := range claims {
		if claim.DID == a.DID {
			require.Equal(t, model.ClaimCommit, claim.Kind, claim.Reason)
			require.Equal(t, head.Rev, claim.Since)
			require.Equal(t, head.Root, claim.PrevData)
			require.Equal(t, a.Key, claim.Key)
			head = claim.Head
		}
	}
	require.Equal(t, a.Head.Commit, head.Commit)
}

func TestEveryKindOfEventIsStoredAndClaimed(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.emit(func(seq int64) []byte { return a.IdentityFrame(seq, "alice.example") })
	p.emit(a.Commit(atptest.Write{Path: "a.b.c/big", Record: atptest.Record(strings.Repeat("x", 500_000))}).Frame)
	p.emit(a.SyncFrame)
	p.emit(func(seq int64) []byte { return a.AccountFrame(seq, false, "deactivated") })
	p.assign()

	claims := p.awaitCursor(0, 4)
	require.Len(t, claims, 4)
	for i, kind := range []model.ClaimKind{model.ClaimIdentity, model.ClaimCommit, model.ClaimSync, model.ClaimAccount} {
		require.Equal(t, kind, claims[i].Kind, claims[i].Reason)
		require.EqualValues(t, i+1, claims[i].HostSeq)
		require.EqualValues(t, 1, claims[i].Assignment)
	}
	require.Equal(t, a.Head.Commit, claims[2].Head.Commit)
	require.Equal(t, model.Status{Inactive: true, Reason: "deactivated"}, claims[3].Status)
	require.WithinDuration(t, time.Now(), time.UnixMicro(claims[3].Time), time.Minute)

	c.await("repair sees an idle, settled stream", func() bool {
		progress, ok := c.ingest.Progress(p.id)
		return ok && progress.Connected && progress.Read == 4 && progress.Settled == 4 && !progress.IdleSince.IsZero() && c.watched[p.id]
	})
	p.change(func(h *model.Host) { h.Node = 0 })
	c.await("the host is forgotten", func() bool {
		_, ok := c.ingest.Progress(p.id)
		return !ok && !c.watched[p.id]
	})
}

func TestChainsSurviveLostReceiptsAndConnections(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.locked(func() { c.loseReceipt = func(b *model.Batch) bool { return b.Number%3 == 0 } })
	hosts, accounts := []*pds{c.newPDS(), c.newPDS()}, []*atptest.Account{}
	for i := range 6 {
		accounts = append(accounts, hosts[i%2].account(fmt.Sprint(i)))
	}
	hosts[0].assign()
	hosts[1].assign()
	for i := range 600 {
		hosts[i%2].post(accounts[i%6], 1)
		if i%100 == 50 {
			hosts[0].awaitCursor(0, int64(i/2+1))
			hosts[0].hangUp()
		}
	}
	for i, a := range accounts {
		requireChain(t, hosts[i%2].awaitCursor(0, 300), a)
	}
}

func TestANewSessionKeepsItsSocketsAndANewAssignmentResumesAtTheCommittedCursor(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.assign()
	p.post(a, 5)
	p.awaitCursor(0, 5)

	c.locked(func() { c.session++ })
	p.post(a, 5)
	p.awaitCursor(0, 10)

	p.assign()
	c.await("the host is dialled again", func() bool { return len(p.dials()) == 2 })
	p.post(a, 5)
	claims := p.awaitCursor(0, 15)
	requireChain(t, claims, a)
	require.EqualValues(t, 2, claims[14].Assignment)
	require.Equal(t, []int{0, 7}, p.dials())
}

func TestANewSessionDropsTheHostsThatMovedMeanwhile(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	p.assign()
	c.await("the host is watched", func() bool { return c.watched[p.id] })
	c.locked(func() { c.session, c.hosts = c.session+1, nil })
	c.await("the host is forgotten", func() bool { return !c.watched[p.id] })
}

func TestWhatARestoredSequencerHasLostIsReadAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.assign()
	p.post(a, 3)
	p.awaitCursor(0, 3)
	var backup model.Host
	c.locked(func() { backup = c.hosts[0] })
	p.post(a, 3)
	c.await("the receipt has come", func() bool { progress, _ := c.ingest.Progress(p.id); return progress.Settled == 6 })

	c.locked(func() { c.session, c.hosts[0], c.claims = c.session+1, backup, c.claims[:3] })
	p.post(a, 3)
	claims := p.awaitCursor(0, 9)
	require.Len(t, claims, 9)
	requireChain(t, claims, a)
}

func TestBadEventsAreRefusedWithTheirReason(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.post(a, 1)
	forger, early, bloated := a.Fork(), a.Fork(), a.Fork()
	forger.RotateKey()
	early.Now = func() time.Time { return time.Now().Add(10 * time.Minute) }
	p.post(forger, 1)
	p.emit(bloated.Commit(bloated.NewPosts(event.MaxOps + 1)...).Frame)
	p.post(early, 1)
	p.post(a, 1)
	p.assign()

	claims := p.awaitCursor(0, 5)
	for i, reason := range []string{"bad signature", "too large", "future"} {
		require.Equal(t, model.ClaimRefusal, claims[i+1].Kind)
		require.Contains(t, claims[i+1].Reason, reason)
	}
	requireChain(t, []model.Claim{claims[0], claims[4]}, a)
	c.await("the refusal is reported", func() bool {
		report := c.reports[p.id]
		return report.Connected && report.LastRefusal.DID == a.DID && strings.Contains(report.LastRefusal.Reason, "future")
	})
	require.Len(t, p.dials(), 1)
}

func TestPoisonFrameIsSteppedOverInANewEpoch(t *testing.T) {
	for name, poison := range map[string][]byte{"broken": {0xff}, "oversized": make([]byte, outbound.MaxMessage+1)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newCluster(t).newPDS()
			a := p.account("alice")
			p.post(a, 2)
			p.emit(func(int64) []byte { return poison })
			p.post(a, 1)
			p.assign()
			requireChain(t, p.awaitCursor(1, 4), a)
			require.Equal(t, []int{0, 1, 1, 1}, p.dials())
		})
	}
}

func TestResetStreamIsReadFromItsStart(t *testing.T) {
	t.Parallel()
	p := newCluster(t).newPDS()
	p.post(p.account("alice"), 3)
	p.assign()
	p.awaitCursor(0, 3)

	p.mu.Lock()
	stale := p.conns
	p.frames, p.conns = nil, nil
	p.mu.Unlock()
	b := p.account("bob")
	p.post(b, 5)
	stale[0].Close()
	claims := p.awaitCursor(1, 5)
	requireChain(t, claims, b)
	require.EqualValues(t, 1, claims[3].Epoch)
}

func TestAQuietHostWhoseLastEventHasExpiredCostsOneMoreDialAndIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	p.post(p.account("alice"), 3)
	p.assign()
	p.awaitCursor(0, 3)
	c.ingest.current.Load().paces[stream.Lapsed].first <- struct{}{} // dead hosts fill this line

	p.mu.Lock()
	p.expired = 3
	p.mu.Unlock()
	p.assign()
	c.await("a second connection asks what follows the cursor", func() bool { return len(p.dials()) == 3 })
	require.Equal(t, []int{0, 1, 3}, p.dials())
	p.post(p.account("bob"), 1)
	p.awaitCursor(0, 4)
}

func TestLimitDelaysAndDropsNothing(t *testing.T) {
	t.Parallel()
	p := newCluster(t).newPDS()
	a := p.account("alice")
	p.post(a, 30)
	p.change(func(h *model.Host) { h.Limits.EventsPerSecond = 20 })
	began := time.Now()
	p.assign()
	requireChain(t, p.awaitCursor(0, 30), a)
	require.GreaterOrEqual(t, time.Since(began), 450*time.Millisecond)
}

func (c *cluster) awaitBacklogRate(most float64) {
	c.await("the rate of backlogs is cut", func() bool {
		budget := testutil.ToFloat64(c.ingest.metrics.budget)
		return budget > 0 && budget <= most
	})
}

func TestABacklogWaitsForConsumersAndLiveEventsDoNot(t *testing.T) {
	t.Parallel()
	requireABacklogWaits(t, newCluster(t))
}

func TestABacklogDoesNotSlipPastTheWindowDuringALookup(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.locked(func() { c.lookupTakes = 300 * time.Millisecond })
	requireABacklogWaits(t, c)
}

func requireABacklogWaits(t *testing.T, c *cluster) {
	c.locked(func() { c.following = model.Following{Consumers: 1000, Delay: time.Minute} })
	c.await("the node has heard of them", func() bool { // its window is shut also before it has heard any leader
		beatReply, _ := c.ingest.config.Control.LastReply()
		return beatReply.Following == c.following
	})
	c.awaitBacklogRate(2e6)
	behind, live := c.newPDS(), c.newPDS()
	a, sent := behind.account("alice"), time.Now().Add(-1000*time.Hour)
	a.Now = func() time.Time { return sent }
	for range 10 {
		sent = sent.Add(time.Hour)
		behind.postLarge(a)
	}
	began := time.Now()
	behind.assign()
	c.await("the host and its node say why it waits", func() bool {
		return c.reports[behind.id].Throttle == model.ThrottleConsumers && c.ingest.Throttle() == model.ThrottleConsumers
	})
	live.post(live.account("bob"), 200)
	live.assign()
	live.awaitCursor(0, 200)
	progress, _ := c.ingest.Progress(behind.id)
	require.Less(t, progress.Read, int64(10), "the backlog stays with its host")
	// Frames may come on credit, and one waits.
	const unpaid, paidEachSecond = 4, 1e6 / 900_000
	require.LessOrEqual(t, float64(progress.Read), unpaid+paidEachSecond*time.Since(began).Seconds())

	c.locked(func() { c.following = model.Following{Consumers: 1} })
	requireChain(t, behind.awaitCursor(0, 10), a)
	c.await("nothing is throttled", func() bool { return c.reports[behind.id].Throttle == 0 && c.ingest.Throttle() == 0 })
}

func TestHalfOpenConnectionIsCutAndDialledAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	p.assign()
	c.await("the reader is on the socket", func() bool {
		progress, _ := c.ingest.Progress(p.id)
		return !progress.IdleSince.IsZero()
	})
	status, now := &c.ingest.current.Load().host(p.id).status, time.Now()
	p.write(ws.CompiledPong) // its last
	c.await("the pong is read", func() bool {
		status.mu.Lock()
		defer status.mu.Unlock()
		return status.conn.Ponged()
	})
	require.Nil(t, status.probe(now))
	require.NotNil(t, status.probe(now.Add(time.Minute)), "silence calls for a ping")
	require.Nil(t, status.probe(now.Add(time.Minute+10*time.Second)))
	c.await("the host is dialled again", func() bool {
		return len(p.dials()) == 2 && c.reports[p.id].Problem == stream.ErrNoPong.Error()
	})
}

func TestKeepAliveFramesDoNotEndASilence(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.newPDS()
	a := p.account("alice")
	p.assign()
	var sent int64
	idleAfter := func(frames ...ws.Frame) (since time.Time) {
		for _, frame := range frames {
			p.write(ws.MustCompileFrame(frame))
			sent++
		}
		status := &c.ingest.current.Load().host(p.id).status
		c.await("the frames are read", func() bool {
			read := int64(testutil.ToFloat64(c.ingest.metrics.events[event.Info]) + testutil.ToFloat64(c.ingest.metrics.events[event.Commit]))
			since = status.progress().IdleSince
			return read == sent && !since.IsZero()
		})
		return since
	}
	c.await("the host is connected", func() bool {
		progress, _ := c.ingest.Progress(p.id)
		return progress.Connected
	})
	const lull = 200 * time.Millisecond
	idleAfter()
	time.Sleep(lull)
	require.GreaterOrEqual(t, time.Since(idleAfter(ws.NewBinaryFrame(event.InfoFrame("KeepAlive", "")))), lull)
	before := time.Now()
	require.True(t, idleAfter(ws.NewBinaryFrame(a.Post().Frame(1))).After(before), "an event does")
}
