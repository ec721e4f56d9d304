package edge

import (
	"crypto/tls"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkReplayFromFiles is one consumer under TLS that finds everything in the edge's files, and nothing in
// memory or the page cache. It does not decrypt, so its own share of the time is one copy.
func BenchmarkReplayFromFiles(b *testing.B) {
	posts := benchForms[2]
	posts.name, posts.target = "posts", posts.target+"wantedCollections=app.bsky.feed.post&"
	for _, form := range append(slices.Clone(benchForms[1:]), posts) {
		b.Run(form.name, func(b *testing.B) {
			if b.N == 1 { // the trial run
				return
			}
			w := startWorld(b, withTLS, func(s *setup) { s.DiskBytes = 4 << 30 })
			w.addSample(b, b.N)
			replay := func() (made bool) {
				reads := w.stores.reads.Load()
				l := w.listen(b, form.target+"cursor=0", form.offer)
				defer l.conn.Close()
				go discard(l.conn.(*tls.Conn).NetConn())
				require.Eventually(b, func() bool {
					listed := w.Consumers()
					return len(listed) == 1 && listed[0].Cursor == w.log.head()
				}, deadline, poll)
				return w.stores.reads.Load() > reads
			}
			for made := true; made; w.cache.Tend(time.Now().Add(time.Hour), 0) {
				made = replay()
				time.Sleep(3 * time.Second) // for the last pages
			}
			for _, file := range w.disk.files {
				require.NoError(b, file.Sync())
				require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			}
			before := cpuTime(b)
			b.ResetTimer()
			require.False(b, replay())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(float64((cpuTime(b)-before).Nanoseconds())/float64(b.N), "CPU-ns/event")
		})
	}
}

func discard(r io.Reader) {
	for buffer := make([]byte, 256<<10); ; {
		if _, err := r.Read(buffer); err != nil {
			return
		}
	}
}
