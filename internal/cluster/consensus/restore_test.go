package consensus_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/wal"
	"driftwood.example/driftwood/internal/system/volume"
)

// appendUnsent gives a stopped member an entry that no other has.
func (m *member) appendUnsent(item string) {
	log, stored, err := wal.Open(m.disk.fs, "/raft", wal.DefaultSegmentBytes, 0)
	require.NoError(m.t, err)
	last := stored.Last()
	entry := &pb.Entry{Term: new(last.Term), Index: new(last.Index + 1), Data: []byte(item)}
	require.NoError(m.t, log.Write([]core.Change{{Entries: []*pb.Entry{entry}, Sync: true}}))
	require.NoError(m.t, log.Close())
}

// restoreAndCrash loses power as soon as the log is changed.
func (m *member) restoreAndCrash() {
	replica, err := consensus.OpenReplica(consensus.Config{
		Config: core.Config{Self: m.Member, Seed: 5, Log: slog.New(slog.DiscardHandler)},
		FS:     m.disk.fs, Dir: "/raft", SegmentBytes: wal.DefaultSegmentBytes, ForceAlone: true,
		Machine: &list{state: m.disk.state, folder: volume.Folder{FS: m.disk.fs, Dir: "/raft"}},
	})
	require.NoError(m.t, err)
	m.disk = m.image()
	require.NoError(m.t, replica.Log.Close())
}

func TestRestoreDropsEntriesThatOthersMayHaveReplaced(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(*member){
		"at once":             func(m *member) { m.start(consensus.Config{ForceAlone: true}) },
		"again after a crash": func(m *member) { m.restoreAndCrash(); m.start(consensus.Config{ForceAlone: true}) },
		"then a crash":        func(m *member) { m.restoreAndCrash(); m.start(consensus.Config{}) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 3, core.Retention{})
			g.commit("a")
			g.hold("a")
			left, _ := g.leader()
			left.shutDown()
			left.appendUnsent("unsent")
			g.commit("in its place")
			for _, m := range g.except(left) {
				m.stop()
			}
			restore(left)
			group{left}.commit("b")
			group{left}.hold("a", "b")
		})
	}
}

func TestRestoredGroupGrowsAgain(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			g := newGroup(t, voters, core.Retention{})
			var items []string
			for i := range 4 { // more than one message holds
				items = append(items, strings.Repeat(fmt.Sprint(i), 600_000))
				g.commit(items[i])
			}
			g.hold(items...)
			for _, m := range slices.Backward(g) {
				m.shutDown()
			}
			g[0].restoreAndCrash()
			// One comes back under its old id, and one is new.
			g = group{g[0].start(consensus.Config{}), newMember(t, 2).start(consensus.Config{}), newMember(t, 9).start(consensus.Config{})}
			g.reconfigure(g...)
			g.hold(items...)
			g[0].stop()
			g.commit("after")
			g[1:].hold(append(items, "after")...)
		})
	}
}

// Each entry reaches the disk with word of those committed before it.
func TestRestoreAfterAPowerCutGivesUpAtMostTheLastEntry(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, core.Retention{})
	items := []string{"a", "b", "c", "d"}
	for i := range items {
		g.commit(items[i])
		g.hold(items[:i+1]...)
	}
	for _, m := range g {
		m.stop()
	}
	g[2].start(consensus.Config{ForceAlone: true})
	g[2:].commit("d")
	g[2:].hold(items...) // a second "d" counts as the first
}
