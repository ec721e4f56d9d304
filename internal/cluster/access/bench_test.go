package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// BenchmarkAReportOfTenThousandKeys is the work of a node and the leader in one reportInterval, if each key is sent 20 writes.
func BenchmarkAReportOfTenThousandKeys(b *testing.B) {
	g, book := NewGate(Config{}), NewBook(Page{Day: 1})
	var passes []*Pass
	for i := range 10_000 {
		a := &account{payer: fmt.Sprint("consumer-", i), passes: 1}
		a.connections.Add(1)
		a.setQuotas(quotas{connections: 10, rate: 1e9}, time.Now())
		g.accounts[a.payer], passes = a, append(passes, &Pass{gate: g, account: a})
	}
	for b.Loop() {
		for i := range 20 * len(passes) {
			passes[i%len(passes)].Charge(model.LiveBytes, 500)
		}
		sent, got, reply := control.UsageReport{Whole: true}, control.UsageReport{}, control.UsageReply{}
		asked, _ := g.reporter.gather(&sent)
		sent.Sheets, sent.Oldest = g.reporter.sheets, g.reporter.last
		require.NoError(b, codec.Unmarshal(codec.Marshal(&sent), &got))
		require.NoError(b, codec.Unmarshal(codec.Marshal(book.Take(&got, &model.View{}, time.Now())), &reply))
		g.reporter.sheets, g.reporter.taken = nil, reply.Taken
		now := time.Now()
		for i, a := range asked {
			a.note(reply.Day, reply.Payers[i], now)
		}
		g.trim(asked, reply.Payers)
	}
}
