package ingest

import (
	"fmt"
	"math"
	"testing"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/testkit"
)

// BenchmarkOneHostsBacklog drains 3 KB commits from a single host into a store
// and a sequencer that do next to nothing. The host runs in the same process.
func BenchmarkOneHostsBacklog(b *testing.B) { drain(b, newCluster(b).newPDS()) }

// BenchmarkOneHostReadAgain does the same with commits that an earlier reader has relayed.
func BenchmarkOneHostReadAgain(b *testing.B) {
	c := newCluster(b)
	p := c.newPDS()
	p.change(func(h *model.Host) {
		h.Claimed.Cursor, c.relayed = int64(b.N), model.Relayed{Host: p.id, Seq: int64(b.N), Rev: math.MaxInt64}
	})
	drain(b, p)
}

func drain(b *testing.B, p *pds) {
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
