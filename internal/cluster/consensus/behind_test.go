package consensus_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/parcel"
	"driftwood.example/driftwood/internal/system/volume"
)

// leaveBehind commits a megabyte or two while a follower is down.
func leaveBehind(t *testing.T, retention core.Retention) (g group, behind *member, items []string) {
	g = newGroup(t, 3, retention)
	leader, _ := g.leader()
	behind = g.except(leader)[0]
	g.hold()
	behind.shutDown()
	for i := range 50 {
		items = append(items, strings.Repeat(fmt.Sprint(i), 20_000))
		g.except(behind).commit(items[i])
	}
	return g, behind, items
}

func TestAFollowerIsServedFromTheDisk(t *testing.T) {
	for name, unreadable := range map[string]bool{"with no snapshot": false, "unless that cannot be read": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, behind, items := leaveBehind(t, core.Retention{SyncEvery: 1, ForAbsent: 1 << 30, ForPresent: 1 << 30, Memory: 64 << 10})
			var reads atomic.Int32
			for _, m := range g.except(behind) {
				m.setFault(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") && reads.Add(1) > 0 && unreadable {
						return syscall.EIO
					}
					return nil
				})
			}
			behind.start(consensus.Config{})
			g.hold(items...)
			behind.stop()
			require.Positive(t, reads.Load())
			require.Equal(t, unreadable, behind.machine.restores > 0)
		})
	}
}

func TestATransferResumesAfterAPowerCut(t *testing.T) {
	for _, end := range []string{"receiver", "source"} {
		t.Run("of its "+end, func(t *testing.T) {
			t.Parallel()
			g, behind, items := leaveBehind(t, core.Retention{SyncEvery: 1, ForAbsent: 64 << 10, ForPresent: 64 << 10})
			var firstFiles atomic.Int32
			source := make(chan *member, 1)
			cut, done := context.WithCancel(t.Context())
			for _, m := range g.except(behind) {
				m.sending.Store(new(func(file string) {
					if file == "a" {
						firstFiles.Add(1)
					}
				}))
				m.setFault(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, "files/b") && cut.Err() == nil {
						source <- m
						<-cut.Done()
					}
					return nil
				})
			}
			config := consensus.Config{LapTime: time.Hour}
			behind.start(config)
			victim := <-source
			if end == "receiver" {
				victim = behind
			}
			victim.stop()
			done()
			config.Seeds = g.except(victim).addrs()
			victim.start(config)
			g.commit("after")
			g.hold(append(items, "after")...)
			require.EqualValues(t, 1, firstFiles.Load())
			for _, m := range g {
				require.Eventually(t, func() bool {
					names, _ := m.disk.fs.List("/raft")
					return !slices.ContainsFunc(names, func(name string) bool { return name == "incoming" || strings.HasPrefix(name, "outgoing") })
				}, patience, poll, "node %d keeps the files", m.ID)
			}
		})
	}
}

func TestAStartRemovesASnapshotThatWasInstalledJustBeforeACrash(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, core.Retention{SyncEvery: 1})
	m := g[0]
	g.commit("item")
	m.shutDown()
	incoming := func() parcel.Parcel {
		return parcel.Parcel{Folder: volume.Folder{FS: m.disk.fs, Dir: "/raft/incoming"}}
	}
	require.NoError(t, incoming().Expect(&parcel.Manifest{Format: 1, Base: core.Base{Position: core.Position{Index: m.machine.Applied()}}}))
	m.start(consensus.Config{})
	left, err := incoming().Manifest()
	require.NoError(t, err)
	require.Nil(t, left)
}

func TestMembersFetchALargeStateInTurn(t *testing.T) {
	for name, bytes := range map[string]int64{"each waits for the last": 8 << 30, "but not for ever": 32 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leader := newMember(t, 1)
			leader.retention, leader.bytes = core.Retention{SyncEvery: 1}, bytes
			g, items := group{leader.start(consensus.Config{Bootstrap: true})}, []string(nil)
			for i := range 50 {
				items = append(items, fmt.Sprint(i))
				g.commit(items[i])
			}
			var begun atomic.Int32
			stalled, resume := context.WithCancel(t.Context())
			leader.setFault(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, "files/a") {
					begun.Add(1)
					<-stalled.Done()
				}
				return nil
			})
			g = append(g, newMember(t, 2).start(consensus.Config{}), newMember(t, 3).start(consensus.Config{}))
			_, term := g.leader()
			_, err := term.Reconfigure(t.Context(), []consensus.Member{g[0].Member, g[1].Member, g[2].Member})
			require.NoError(t, err)
			require.Eventually(t, func() bool { return begun.Load() > 0 }, patience, poll)
			if both := func() bool { return begun.Load() > 1 }; bytes > 1<<30 {
				require.Never(t, both, 2*time.Second, poll)
			} else {
				require.Eventually(t, both, patience, poll)
			}
			resume()
			g.reconfigure(g...)
			g.hold(items...)
		})
	}
}
