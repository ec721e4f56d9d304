package export

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	indigo "github.com/bluesky-social/indigo/atproto/repo/mst"
	gocid "github.com/ipfs/go-cid"
	carutil "github.com/ipld/go-car/util"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
)

var benchRecords = flag.Int("records", 200_000, "records in the repository of BenchmarkExport; 6000000 make 2 GB")

// builder writes a large repository without holding it. Blocks are scattered over
// files by their hash, so that their order has nothing to do with the tree's.
type builder struct {
	b       *testing.B
	outputs [32]*bufio.Writer
	next    int
}

func keyOf(i int) []byte { return fmt.Appendf(nil, "app.bsky.feed.like/%08d%05x", i, i*7919&0xfffff) }

func (w *builder) write(block []byte) *gocid.Cid {
	c := cid.Sum(block)
	require.NoError(w.b, carutil.LdWrite(w.outputs[int(c[0])%len(w.outputs)], c.Link(), block))
	link, err := gocid.Cast(c.Link())
	require.NoError(w.b, err)
	return &link
}

// subtree takes the next keys up to one that is higher than the given height.
func (w *builder) subtree(height int, isRoot bool) *gocid.Cid {
	if height < 0 {
		return nil
	}
	node := indigo.NodeData{Left: w.subtree(height-1, isRoot)}
	var previous []byte
	for w.next < *benchRecords && indigo.HeightForKey(keyOf(w.next)) == height {
		key := keyOf(w.next)
		shared := indigo.CountPrefixLen(previous, key)
		w.next, previous = w.next+1, key
		record := w.write(bytes.Repeat(key, 6))
		node.Entries = append(node.Entries, indigo.EntryData{PrefixLen: int64(shared), KeySuffix: key[shared:], Value: *record, Right: w.subtree(height-1, false)})
	}
	if len(node.Entries) == 0 && (node.Left == nil || (isRoot && w.next == *benchRecords)) {
		return node.Left
	}
	block, _, err := node.Bytes()
	require.NoError(w.b, err)
	return w.write(block)
}

// buildExport returns a function that reads the export from its start.
func buildExport(b *testing.B, account *atptest.Account) (open func() io.Reader) {
	w, dir := builder{b: b}, b.TempDir()
	var files []*os.File
	for i := range w.outputs {
		file, err := os.Create(filepath.Join(dir, fmt.Sprint(i)))
		require.NoError(b, err)
		b.Cleanup(func() { file.Close() })
		files, w.outputs[i] = append(files, file), bufio.NewWriter(file)
	}
	root, err := cid.Parse(w.subtree(20, true).String())
	require.NoError(b, err)
	commit := account.Sign(1, root)
	var size int64
	for i, output := range w.outputs {
		require.NoError(b, output.Flush())
		end, err := files[i].Seek(0, io.SeekCurrent)
		require.NoError(b, err)
		size += end
	}
	b.SetBytes(size)
	return func() io.Reader {
		parts := []io.Reader{bytes.NewReader(atptest.CAR(cid.Sum(commit), commit))}
		for _, file := range files {
			parts = append(parts, io.NewSectionReader(file, 0, size))
		}
		return io.MultiReader(parts...)
	}
}

// watchMemory reports the most heap that the process holds until stop is called.
func watchMemory(b *testing.B) (stop func()) {
	debug.FreeOSMemory()
	var (
		peak  uint64
		group sync.WaitGroup
	)
	done := make(chan struct{})
	group.Go(func() {
		for {
			var stats runtime.MemStats
			runtime.ReadMemStats(&stats)
			peak = max(peak, stats.HeapSys-stats.HeapReleased)
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	return func() {
		close(done)
		group.Wait()
		b.ReportMetric(float64(peak)/1e6, "peak-heap-MB")
	}
}

func BenchmarkExport(b *testing.B) {
	account := atptest.NewAccount("large")
	open := buildExport(b, account)
	defer watchMemory(b)()
	var verifying time.Duration
	for b.Loop() {
		repo, err := Create(b.TempDir())
		require.NoError(b, err)
		require.NoError(b, repo.Add(open()))
		start := time.Now()
		require.NoError(b, check(repo, account))
		verifying += time.Since(start)
		b.ReportMetric(float64(repo.nodes.file.size+repo.present.file.size)/1e6, "disk-MB")
		require.NoError(b, repo.Close())
	}
	b.ReportMetric(verifying.Seconds()/float64(b.N), "s-in-Verify")
}
