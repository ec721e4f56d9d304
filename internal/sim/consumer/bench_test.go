package consumer_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// BenchmarkWithoutARelay has witnesses read a backlog straight from its hosts, under TLS. It shows the most that the simulator
// can offer and take. Use a count, as in -benchtime 300000x.
func BenchmarkWithoutARelay(b *testing.B) {
	for _, hosts := range []int{1, 16} {
		b.Run(fmt.Sprint(hosts, " hosts"), func(b *testing.B) {
			s, err := scenario.Parse(fmt.Appendf(nil,
				"network: {hosts: %d, accounts: 15000000, tls: true, replay_memory: %d}\nload: {backlog: %d}", hosts, 16<<20+8000*b.N, b.N))
			require.NoError(b, err)
			n, err := network.Start(b.Context(), s, network.Options{})
			require.NoError(b, err)
			defer n.Close()
			sent := make([]int64, hosts)
			for _, event := range n.Ledger().Events {
				sent[event.Host]++
			}
			b.ResetTimer()
			var readers sync.WaitGroup
			for i, host := range n.Hosts() {
				spec := consumer.Spec{ConsumerGroup: scenario.ConsumerGroup{Cursor: new(int64)}, Witness: true, Until: sent[i]}
				if sent[i] > 0 {
					readers.Go(func() { consumer.New(spec, []string{"https://" + host}).Run(b.Context(), time.Now()) })
				}
			}
			readers.Wait()
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
		})
	}
}
