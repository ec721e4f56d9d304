package edge

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/test/atptest"
)

// testDisk has room unless it is told otherwise, and reaches the files that have no names.
type testDisk struct {
	vfs.FS
	full atomic.Bool
	// Reads hang while this is locked.
	stall sync.RWMutex

	mu    sync.Mutex
	files []vfs.File
}

func (d *testDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{AvailBytes: 2 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func (d *testDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files = append(d.files, file)
	return stallingFile{file, &d.stall}, nil
}

type stallingFile struct {
	vfs.File
	stall *sync.RWMutex
}

func (f stallingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.stall.RLock()
	defer f.stall.RUnlock()
	return f.File.ReadAt(p, offset)
}

// each visits the files that are still open.
func (d *testDisk) each(visit func(vfs.File, []byte)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, file := range d.files {
		if data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30)); err == nil {
			visit(file, data)
		}
	}
}

func (d *testDisk) holds(text string) (found bool) {
	d.each(func(_ vfs.File, data []byte) { found = found || bytes.Contains(data, []byte(text)) })
	return found
}

// work counts the events that were rendered, and the reads of the stores.
func (w *world) work() (rendered float64, reads int64) {
	for _, form := range []string{"records", "records+deflate", "records+zstd"} {
		rendered += testutil.ToFloat64(w.metrics.renders.WithLabelValues(form))
	}
	return rendered, w.stores.reads.Load()
}

var keptForms = [][2]string{{"", ""}, {"", offerDeflate}, {"&compress=true", ""}}

var recordForms = []render.Form{{Records: true}, {Records: true, Compression: render.Deflate}, {Records: true, Compression: render.Zstd}}

func startKept(t *testing.T) *world { return startServed(t, len(keptForms)) }

// startServed returns an edge whose 60 batches have been served live in the first so many forms, and are now only in its files.
// Batch 30 has the one commit of accounts[5], and batch 50 one of accounts[4] that has no record.
func startServed(t *testing.T, forms int) *world {
	w := startWorld(t, withTLS)
	var live []*listener
	for _, form := range keptForms[:forms] {
		live = append(live, w.listen(t, "/subscribe?"+form[0], form[1]))
	}
	for i := range 60 {
		frames := [][]byte{w.commit(w.accounts[i%4], 3, 20_000), w.commit(w.accounts[0], 1, 100)}
		switch i {
		case 30:
			frames = append(frames, w.accounts[5].Commit(atptest.Write{Path: "test.feed.post/1", Record: atptest.Record("a secret")}).Frame(1))
		case 50:
			frames = append(frames, w.commit(w.accounts[4], 0, 0))
		}
		before := w.log.head()
		w.emit(t, frames...)
		for _, l := range live { // so that each batch is a block
			l.expect(w.records(t, before), nil)
		}
	}
	w.awaitFiled(t, recordForms[:forms]...)
	return w
}

// awaitFiled asks for every seq, since blocks that are made ahead of a reader are filed in any order.
func (w *world) awaitFiled(t *testing.T, forms ...render.Form) {
	for _, form := range forms {
		require.Eventually(t, func() bool {
			for after := model.Seq(0); after < w.log.head(); {
				page := w.files.Find(form, after)
				if page == nil {
					return false
				}
				after = page.Range().Last
			}
			return true
		}, deadline, poll)
	}
	w.forget(t)
}

func (w *world) read(t *testing.T, page *kept.Page) *kept.Reading {
	reading, isNew := w.files.Begin(page)
	if isNew {
		require.NoError(t, w.files.Read(page, reading))
	}
	<-reading.Done
	return reading
}

func (w *world) forget(t *testing.T) {
	memory, _ := w.cache.Tend(time.Now().Add(time.Hour), 0)
	require.Zero(t, memory)
	w.cache.Tend(time.Now(), 0)
	runtime.GC() // a page that was read stays until then
}

func (w *world) replayAll(t *testing.T) {
	for _, form := range keptForms {
		for _, cursor := range []int64{1, 2, 77} { // two of them are within a deflate context
			w.listen(t, fmt.Sprint("/subscribe?cursor=", cursor, form[0]), form[1]).expect(w.records(t, cursor-1), nil)
		}
	}
	w.listen(t, "/subscribe?cursor=0&wantedCollections=test.feed.like", "").expect(w.records(t, 0), func(r record) bool { return r.Commit.Collection == "test.feed.like" })
}

func TestAReplayOfWhatWasLiveIsOnlyCopied(t *testing.T) {
	t.Parallel()
	w := startKept(t)
	rendered, reads := w.work()
	w.replayAll(t)
	renderedSince, readsSince := w.work()
	require.Equal(t, []any{rendered, reads}, []any{renderedSince, readsSince})
	names, err := w.disk.List(w.config.Dir)
	require.NoError(t, err)
	require.Empty(t, names, "nothing is left behind by a crash")
}

func TestAFormThatWasNotLiveIsMadeOnceFromTheFiledRecords(t *testing.T) {
	t.Parallel()
	w := startServed(t, 1)
	records := w.metrics.renders.WithLabelValues("records")
	plain, reads := testutil.ToFloat64(records), w.stores.reads.Load()
	w.replayAll(t)
	require.Equal(t, plain, testutil.ToFloat64(records))
	w.awaitFiled(t, recordForms...)
	rendered, _ := w.work()
	w.replayAll(t)
	renderedAgain, readsAfter := w.work()
	require.Equal(t, []any{rendered, reads}, []any{renderedAgain, readsAfter})
}

func TestReadersOfAPageShareItUntilNoneLooksAtIt(t *testing.T) {
	t.Parallel()
	w := startKept(t)
	form := render.Form{Records: true}
	page := w.files.Find(form, 0)
	reading := w.read(t, page)
	reader := w.feed.Join(t.Context(), 0, model.Selection{Detail: model.WithoutProofs})
	defer reader.Close()
	b, err := reader.Get(render.Want{Form: form, Wait: true})
	require.NoError(t, err)
	require.Same(t, reading.Block(form, 0), b)
	runtime.GC()
	require.Nil(t, w.files.Reading(page))
}

func TestFramesThatWereDeflatedLiveAreKept(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	live := w.listen(t, "/", offerDeflate)
	w.emit(t, w.commit(w.accounts[0], 1, 1000))
	sent := live.message()
	w.awaitFiled(t, render.Form{Compression: render.Deflate})
	reads := w.stores.reads.Load()
	require.Equal(t, sent, w.listen(t, "/?cursor=0", offerDeflate).message())
	require.Equal(t, reads, w.stores.reads.Load())
}

func TestARedactionErasesFramesThatWereDeflatedLive(t *testing.T) {
	t.Parallel()
	w, form := startWorld(t), render.Form{Compression: render.Deflate}
	live := w.listen(t, "/", offerDeflate)
	w.emit(t, w.commit(w.accounts[0], 1, 1000))
	live.message()
	w.awaitFiled(t, form)
	filed := string(w.read(t, w.files.Find(form, 0)).Block(form, 0).Data)
	require.True(t, w.disk.holds(filed))
	w.log.redact(w.accounts[0].DID)
	notice, err := event.Parse(w.listen(t, "/?cursor=0", offerDeflate).message())
	require.NoError(t, err)
	require.Equal(t, event.Account, notice.Kind)
	require.Eventually(t, func() bool { return w.Erased() == 1 }, deadline, poll)
	require.False(t, w.disk.holds(filed))
}

func TestADamagedFileCostsOnlyTime(t *testing.T) {
	t.Parallel()
	w := startKept(t)
	w.disk.each(func(file vfs.File, data []byte) {
		for _, at := range []int{3, len(data) / 2, len(data) - 1} {
			_, err := file.WriteAt([]byte{data[at] ^ 1}, int64(at))
			require.NoError(t, err)
		}
	})
	_, reads := w.work()
	w.replayAll(t)
	require.Greater(t, w.stores.reads.Load(), reads)
}

// A node with such a disk is demoted, but keeps its consumers.
func TestAReplayGoesOnWithoutTheFilesWhileTheirDiskHangs(t *testing.T) {
	t.Parallel()
	w := startKept(t)
	w.disk.stall.Lock()
	defer w.disk.stall.Unlock()
	w.replayAll(t)
}

func TestTheFilesGoLongBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	w := startKept(t)
	w.disk.full.Store(true)
	open := func() (n int) {
		w.disk.each(func(vfs.File, []byte) { n++ })
		return n
	}
	require.Eventually(t, func() bool { return open() == 0 }, deadline, poll)
	w.replayAll(t)
	require.Zero(t, open())
}

func TestARedactionErasesOnlyWhatItTouches(t *testing.T) {
	t.Parallel()
	w := startKept(t)
	require.True(t, w.disk.holds("a secret"))
	defer runtime.KeepAlive(w.read(t, w.files.Find(render.Form{Records: true}, 118))) // as a reader would
	w.log.redact(w.accounts[5].DID)
	w.log.redact(w.accounts[4].DID)
	require.Eventually(t, func() bool { return w.Erased() == 2 }, deadline, poll)
	require.False(t, w.disk.holds("a secret"))
	var void []model.Seq
	for after := range w.log.head() {
		if w.files.Find(render.Form{Records: true}, after) == nil {
			void = append(void, after+1)
		}
	}
	require.Subset(t, void, []model.Seq{63, 104})
	require.Less(t, len(void), 30, "a page for each")
	w.log.mu.Lock()
	w.log.bounds.Redactions.Erased = 1 // the accounts of the first are forgotten, but the pages know that they show it
	w.log.mu.Unlock()
	_, reads := w.work()
	w.listen(t, "/subscribe?cursor=119", "").expect(w.records(t, 118), nil)
	require.Equal(t, reads, w.stores.reads.Load())
	for _, form := range keptForms {
		l := w.listen(t, "/subscribe?cursor=0"+form[0], form[1])
		var takenDown []string
		for _, want := range w.records(t, 0) {
			got := l.record()
			for ; got.Kind == "account"; got = l.record() {
				takenDown = append(takenDown, got.DID)
				if got.DID == want.DID {
					break
				}
			}
			require.True(t, got.text == want.text || got.Kind == "account")
		}
		require.Equal(t, []string{w.accounts[5].DID, w.accounts[4].DID}, takenDown)
	}
}

func TestARedactionReachesWhatIsInMemory(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	live := w.listen(t, "/subscribe", offerDeflate)
	for _, a := range w.accounts[:3] {
		w.emit(t, w.commit(a, 1, 100))
		require.Equal(t, "commit", live.record().Kind)
	}
	w.log.redact(w.accounts[1].DID)
	l := w.listen(t, "/subscribe?cursor=0", offerDeflate)
	require.Equal(t, []string{"commit", "account", "commit"}, []string{l.record().Kind, l.record().Kind, l.record().Kind})
}
