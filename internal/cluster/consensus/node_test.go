package consensus_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestProposalsApplyInOrderAndOutliveAPowerCut(t *testing.T) {
	t.Parallel()
	g := group{newMember(t, 1).start(consensus.Config{Bootstrap: true, Net: rpc.NewLone()})}
	_, term := g.leader()
	var items []string
	var last *consensus.Proposal
	indexes := make([]uint64, 500)
	for i := range indexes {
		items = append(items, fmt.Sprint(i))
		last = term.Propose([]byte(items[i]), &indexes[i])
	}
	require.NoError(t, last.Wait(t.Context()))
	require.NoError(t, term.Barrier(t.Context()))
	require.NoError(t, term.HandOver(t.Context(), "a test"))
	require.IsIncreasing(t, indexes)

	g[0].stop()
	require.ErrorIs(t, term.Propose([]byte("late"), nil).Wait(t.Context()), consensus.ErrTermOver)
	require.ErrorIs(t, term.Barrier(t.Context()), consensus.ErrTermOver)
	g[0].start(consensus.Config{Bootstrap: true, Net: rpc.NewLone()})
	_, next := g.leader()
	require.Greater(t, next.Number(), term.Number())
	require.Equal(t, items, g[0].machine.read().Items)
}

func TestLoneNodeGrowsToThreeAndShrinksAway(t *testing.T) {
	t.Parallel()
	first := newMember(t, 1).start(consensus.Config{Bootstrap: true, Net: rpc.NewLone()})
	group{first}.commit("alone")
	first.stop()
	g := group{first, newMember(t, 2).start(consensus.Config{}), newMember(t, 3).start(consensus.Config{})}
	first.start(consensus.Config{Config: core.Config{Seeds: g[1:].addrs()}})
	g.reconfigure(g...)
	g.commit("three")
	g.hold("alone", "three")

	g.reconfigure(g[2])
	g[2:].commit("moved")
	g.reconfigure(g...)
	g.hold("alone", "three", "moved")
}

func TestOnlyVoterWaitsForPeersUntilTheyAbstain(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, core.Retention{})
	g.commit("a")
	g[0].stop()
	peer := listen(t)
	g[0].start(consensus.Config{Config: core.Config{Seeds: []string{peer.Addr()}}})
	require.Equal(t, "an answer from "+peer.Addr(), g[0].node.Status().Waiting)
	consensus.Abstain(peer, func() []consensus.Member { return nil })
	g.commit("b")
	g.hold("a", "b")
}

func TestLeaderDiesAndReturns(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	g.commit("a")
	g.hold("a")
	leader, _ := g.leader()
	leader.stop()
	g.commit("b")
	leader.start(consensus.Config{})
	g.hold("a", "b")
}

func TestAllRestartAtNewAddresses(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	g.commit("a")
	for _, m := range g {
		m.stop()
	}
	for i, m := range g {
		m.start(consensus.Config{Config: core.Config{Seeds: g[:i].addrs()}})
	}
	g.commit("b")
	g.hold("a", "b")
}

func TestHandOver(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	g.commit("a")
	g.hold("a")
	leader, term := g.leader()
	require.Eventually(t, func() bool { return term.HandOver(t.Context(), "a test") == nil }, patience, poll)
	<-term.Context().Done()
	g.except(leader).commit("b")
	g.hold("a", "b")
}

func TestOldDiskCatchesUp(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	leader, _ := g.leader()
	follower := g.except(leader)[0]
	old := follower.image()
	g.commit("a")
	g.hold("a")
	follower.stop()
	follower.disk = old
	follower.start(consensus.Config{})
	g.hold("a")
}

func TestRestartWaitsForADeadVoterOrTheOperator(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	g.commit("a")
	g.hold("a")
	g[0].stop()
	g[1].stop()
	g[1].start(consensus.Config{})
	require.Eventually(t, func() bool {
		return g[1].node.Status().Waiting == "an answer from "+g[0].String()
	}, patience, poll)
	g[1].node.SkipRecovery()
	g.commit("b")
	g[1:].hold("a", "b")

	g[1].stop()
	g[2].shutDown()
	g[2].start(consensus.Config{ForceAlone: true})
	g.commit("c")
	g[2:].hold("a", "b", "c")
	require.Equal(t, []consensus.Member{g[2].Member}, g[2].node.Status().Voters)
}

func TestNewMemberGetsASnapshot(t *testing.T) {
	t.Run("as files", func(t *testing.T) { newMemberGetsASnapshot(t, false) })
	t.Run("as a stream", func(t *testing.T) { newMemberGetsASnapshot(t, true) })
}

func newMemberGetsASnapshot(t *testing.T, streams bool) {
	t.Parallel()
	g := group{newMember(t, 1)}
	g[0].streams, g[0].retention = streams, core.Retention{SyncEvery: 1, ForAbsent: 1, ForPresent: 1 << 20}
	g[0].start(consensus.Config{Bootstrap: true})
	var items []string
	for i := range 20 {
		items = append(items, strings.Repeat(fmt.Sprint(i), 50_000))
		g.commit(items[i])
	}
	g = append(g, newMember(t, 2).start(consensus.Config{}))
	g.reconfigure(g...)
	g.hold(items...)
	g[1].stop()
	require.Positive(t, g[1].machine.restores)
	g[1].start(consensus.Config{})
	g.commit("after")
	g.hold(append(items, "after")...)
}

// K36.
func TestASnapshotOutlastsItsSendersLead(t *testing.T) {
	for name, stalls := range map[string]bool{"and is not sent again": false, "unless it stalls": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, core.Retention{SyncEvery: 1, ForAbsent: 64 << 10, ForPresent: 64 << 10})
			leader, _ := g.leader()
			behind := g.except(leader)[0]
			others := g.except(behind)
			behind.shutDown()
			var items []string
			for i := range 50 {
				items = append(items, strings.Repeat(fmt.Sprint(i), 20_000))
				others.commit(items[i])
			}
			var sent atomic.Int32
			var sender atomic.Pointer[member]
			held, release := context.WithCancel(t.Context())
			defer release()
			for _, m := range others {
				m.sending.Store(new(func(file string) {
					if file == "b" && sent.Add(1) == 1 {
						sender.Store(m)
						<-held.Done()
					}
				}))
			}
			config := consensus.Config{LapTime: time.Hour}
			if stalls {
				config.LapTime = time.Millisecond
			}
			behind.start(config)
			require.Eventually(t, func() bool {
				leader, term := others.leader()
				if leader == sender.Load() {
					_ = term.HandOver(t.Context(), "a test", others.except(leader)[0].ID) // the next try repeats it
					return false
				}
				return sender.Load() != nil && behind.node.Status().Term == term.Number() && (!stalls || sent.Load() > 1)
			}, patience, poll)
			others.commit("after")
			release()
			g.hold(append(items, "after")...)
			require.Equal(t, stalls, sent.Load() > 1)
		})
	}
}

func TestAVoterWithNoRoomForItsSnapshotRestartsAndVotes(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{SyncEvery: 1, ForAbsent: 1, ForPresent: 64 << 10})
	leader, _ := g.leader()
	behind := g.except(leader)[0]
	others := g.except(behind)
	behind.shutDown()
	var items []string
	for i := range 50 {
		items = append(items, strings.Repeat(fmt.Sprint(i), 10_000))
		others.commit(items[i])
	}
	behind.room.full.Store(true)
	for range 2 {
		behind.room.refused.Store(0)
		behind.start(consensus.Config{})
		require.Eventually(t, func() bool { return behind.room.refused.Load() > 1 }, patience, poll)
		behind.stop()
	}
	behind.start(consensus.Config{})
	for _, m := range others { // each needs its answer to recover
		m.stop()
		m.start(consensus.Config{Config: core.Config{Seeds: g.except(m).addrs()}}) // all have moved, and no leader here puts that in the log
		require.Eventually(t, func() bool { return m.node.Status().Leader != 0 && m.node.Status().Waiting == "" }, patience, poll)
	}
	others.commit("meanwhile")
	behind.room.full.Store(false)
	g.hold(append(items, "meanwhile")...)
}

func TestLeaderWithAStalledDiskGivesWay(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	leader, term := g.leader()
	stall, end := context.WithCancel(t.Context())
	leader.setFault(func(errorfs.Op) error { <-stall.Done(); return nil })
	term.Propose([]byte("a"), nil)
	g.except(leader).commit("a")
	end()
	g.hold("a")
}

func TestFullDiskWaitsForRoom(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, core.Retention{})
	_, term := g.leader()
	var refused atomic.Int32
	g[0].setFault(func(errorfs.Op) error { refused.Add(1); return syscall.ENOSPC })
	proposal := term.Propose([]byte("a"), nil)
	require.Eventually(t, func() bool { return refused.Load() > 2 }, patience, poll)
	brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorIs(t, proposal.Wait(brief), context.DeadlineExceeded)
	g[0].setFault(nil)
	require.NoError(t, proposal.Wait(t.Context()))
	g[0].stop()
	g[0].start(consensus.Config{})
	g.hold("a")
}

func TestStateWithoutItsLogIsRefused(t *testing.T) {
	t.Parallel()
	_, err := consensus.Open(consensus.Config{
		Dir: "/raft", FS: vfs.NewMem(), Config: core.Config{Self: consensus.Member{ID: 1, Addr: rpc.LoneAddr}}, Net: rpc.NewLone(),
		Machine: &list{state: listState{Last: 7}}, Bootstrap: true,
	})
	require.ErrorContains(t, err, "empty this node's data folder")
}

func TestAMemberWithNoRoomToReceiveASnapshotSaysSo(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, core.Retention{SyncEvery: 1, ForAbsent: 1, ForPresent: 1 << 20})
	var items []string
	for i := range 20 {
		items = append(items, strings.Repeat(fmt.Sprint(i), 50_000))
		g.commit(items[i])
	}
	spare := newMember(t, 2).start(consensus.Config{})
	spare.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "incoming") {
			return syscall.ENOSPC
		}
		return nil
	})
	require.Eventually(t, func() bool {
		_, term := g.leader()
		_, _ = term.Reconfigure(t.Context(), []consensus.Member{g[0].Member, spare.Member}) // it is never done
		return strings.Contains(spare.node.Status().Stuck, "no room")
	}, patience, poll)
	spare.setFault(nil)
	g = append(g, spare)
	g.reconfigure(g...)
	g.hold(items...)
	require.Empty(t, spare.node.Status().Stuck)
}
