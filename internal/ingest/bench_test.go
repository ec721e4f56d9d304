package ingest

import (
	"fmt"
	"testing"

	"driftwood.example/driftwood/internal/atproto/atptest"
	"driftwood.example/driftwood/internal/testkit"
)

// BenchmarkOneHostsBacklog drains 3 KB commits from a single host into a store
// and a sequencer that do next to nothing. The host runs in the same process.
func BenchmarkOneHostsBacklog(b *testing.B) {
	p := newCluster(b).newPDS()
	commits := make([]*atptest.Commit, 200)
	for i := range commits {
		a := p.account(fmt.Sprint(i))
		a.Commit(a.NewPosts(1500)...)
		commits[i] = a.Commit(a.NewPosts(2)...)
	}
	size := 0
	for i := range b.N {
		p.emit(commits[i%len(commits)].Frame)
		size += len(p.frames[i])
	}
	defer testkit.MeasureBytes(b, size/b.N)()
	p.assign()
	p.cluster.await("the backlog drains", func() bool { return p.cluster.hosts[0].Position.Cursor == int64(b.N) })
}
