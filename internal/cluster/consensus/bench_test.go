package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
)

// BenchmarkCommit proposes on a schedule, over loopback and to real disks, and
// times each entry from its scheduled moment until the leader has applied it.
func BenchmarkCommit(b *testing.B) {
	for _, voters := range []int{1, 3} {
		for _, load := range []struct{ bytes, perSecond int }{{1 << 10, 200}, {1 << 10, 5000}, {10 << 10, 5000}, {500 << 10, 100}} {
			b.Run(fmt.Sprintf("voters=%d/bytes=%d/rate=%d", voters, load.bytes, load.perSecond), func(b *testing.B) {
				var g group
				for i := range voters {
					m := newMember(b, model.NodeID(i+1))
					m.forgetful = true
					g = append(g, m.start(consensus.Config{Dir: b.TempDir(), Bootstrap: i == 0}))
				}
				g.reconfigure(g...)
				_, term := g.leader()
				b.ResetTimer()
				delays := proposeOnSchedule(b, term, make([]byte, load.bytes), time.Second/time.Duration(load.perSecond))
				b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

func proposeOnSchedule(b *testing.B, term *consensus.Term, data []byte, gap time.Duration) (delays []time.Duration) {
	start, proposals := time.Now(), make(chan *consensus.Proposal, b.N)
	due := func(i int) time.Time { return start.Add(time.Duration(i) * gap) }
	go func() {
		for i := range b.N {
			time.Sleep(time.Until(due(i)))
			proposals <- term.Propose(data, nil)
		}
	}()
	for i := range b.N {
		require.NoError(b, (<-proposals).Wait(b.Context()))
		delays = append(delays, time.Since(due(i)))
	}
	slices.Sort(delays)
	return delays
}
