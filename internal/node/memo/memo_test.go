package memo

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
)

var (
	owner   = Owner{Cluster: 7, Node: 1, Folder: "here", Process: incarnation.Process{Count: 5, Draw: 6, Addr: "a"}}
	highest = core.Position{Term: math.MaxUint64, Index: math.MaxUint64}
	longest = Contents{
		Log: consensus.Memo{
			Group: math.MaxUint64, State: core.State{Term: math.MaxUint64, Vote: math.MaxUint64, Commit: math.MaxUint64},
			Last: highest, Recovered: true, Keeper: math.MaxUint64, Heir: math.MaxUint64, Sure: true, Newest: highest, Before: highest,
		},
		Peers: incarnation.Book{Group: 3, Latest: map[model.NodeID]incarnation.Process{2: {Count: 9}}},
	}
)

// left returns a folder in memory, with the memo of a process that still runs.
func left(t testing.TB) (dir string, running *File) {
	dir, err := os.MkdirTemp("/dev/shm", "memo-test-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	running = open(t, dir)
	require.NoError(t, running.Begin(owner, incarnation.Book{}))
	running.KeepPeers(longest.Peers)
	running.KeepLog(longest.Log)
	return dir, running
}

func open(t testing.TB, dir string) *File {
	f, err := Open(dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

func TestEachProcessFindsTheLastOnesMemo(t *testing.T) {
	dir, last := left(t)
	for range 2 {
		last.Close()
		last = open(t, dir)
		contents, found := last.Find(owner)
		require.True(t, found)
		require.Equal(t, longest, contents)
		require.NoError(t, last.Begin(owner, contents.Peers))
	}
}

func TestAnyOtherFileIsNoMemo(t *testing.T) {
	rewrite := func(t *testing.T, path string, change func([]byte) []byte) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, change(data), 0o600))
	}
	for name, spoil := range map[string]func(t *testing.T, path string, asker *Owner){
		"a copy of the folder":   func(_ *testing.T, _ string, asker *Owner) { asker.Folder = "there" },
		"a disk of another time": func(_ *testing.T, _ string, asker *Owner) { asker.Process.Count-- },
		"another node's": func(t *testing.T, path string, asker *Owner) {
			asker.Node = 2
			require.NoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), "driftwood-7-2")))
		},
		"a copy of the file": func(t *testing.T, path string, _ *Owner) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path+"~", data, 0o600))
			require.NoError(t, os.Rename(path+"~", path))
		},
		"a link": func(t *testing.T, path string, _ *Owner) {
			require.NoError(t, os.Rename(path, path+"~"))
			require.NoError(t, os.Symlink(path+"~", path))
		},
		"one that others can write": func(t *testing.T, path string, _ *Owner) { require.NoError(t, os.Chmod(path, 0o666)) },
		"a torn one": func(t *testing.T, path string, _ *Owner) {
			rewrite(t, path, func(data []byte) []byte { return data[:len(data)-1] })
		},
		"a damaged one": func(t *testing.T, path string, _ *Owner) {
			rewrite(t, path, func(data []byte) []byte { data[prefixSize+20]--; return data })
		},
		"one that a copy has replaced": func(t *testing.T, path string, _ *Owner) {
			twin := open(t, filepath.Dir(path))
			require.NoError(t, twin.Begin(Owner{Cluster: owner.Cluster, Node: owner.Node, Folder: "there"}, incarnation.Book{}))
			twin.KeepLog(longest.Log)
			twin.Close()
		},
		"one from before a restore": func(t *testing.T, path string, _ *Owner) { open(t, filepath.Dir(path)).ForgetCluster(owner.Cluster) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, last := left(t)
			last.Close()
			asker, next := owner, open(t, dir)
			spoil(t, last.path(owner), &asker)
			_, found := next.Find(asker)
			require.False(t, found)
			require.NoError(t, next.Begin(asker, incarnation.Book{}), "it is replaced")
		})
	}
}

func TestTheMemoOfARunningProcessIsNotTaken(t *testing.T) {
	dir, _ := left(t)
	_, found := open(t, dir).Find(owner)
	require.False(t, found)
}

func TestAFolderOnADiskIsRefused(t *testing.T) {
	_, err := Open("/proc", slog.Default())
	require.ErrorContains(t, err, "not on a tmpfs")
}

func BenchmarkKeepLog(b *testing.B) {
	_, f := left(b)
	for b.Loop() {
		f.KeepLog(longest.Log)
	}
}

func TestAContainersOwnMemoryIsToldFromAFolderOfTheMachines(t *testing.T) {
	own, machines := &procfs.MountInfo{Root: "/", MountPoint: "/dev/shm"}, &procfs.MountInfo{Root: "/driftwood", MountPoint: "/dev/shm"}
	require.True(t, isWholeMount([]*procfs.MountInfo{own}, "/dev/shm"))
	require.False(t, isWholeMount([]*procfs.MountInfo{own, machines}, "/dev/shm"))
	require.False(t, isWholeMount([]*procfs.MountInfo{own}, "/dev/shm/relay"))
}
