package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// BenchmarkJudge judges a minute at 100,000 commits a second from 200,000 accounts.
func BenchmarkJudge(b *testing.B) { judgeMany(b, 6_000_000, 200_000) }

// BenchmarkJudgeSoak judges as much as scenarios/soak.yaml makes.
func BenchmarkJudgeSoak(b *testing.B) { judgeMany(b, 21_600_000, 7_000_000) }

func judgeMany(b *testing.B, total, accounts int64) {
	s, err := scenario.Parse([]byte("load: {duration: 60s}"))
	require.NoError(b, err)
	ledger, witness := &record.Ledger{}, consumer.NewRecord(consumer.Spec{Witness: true})
	last := make([]frame.Event, accounts)
	for account := range uint32(accounts) {
		did := record.PLCDID(s.Seed, account)
		last[account].DID = frame.HashDID([]byte(did))
		witness.DIDs[last[account].DID] = did
	}
	for seq := int64(1); seq <= total; seq++ {
		account, due := uint32(seq%accounts), start+seq*10
		e := &last[account]
		e.Seq, e.Kind, e.Since, e.Rev = seq, record.Commit, e.Rev, uint64(due)<<10
		witness.Events = append(witness.Events, *e)
		witness.Digests.Add(seq, e.Hash)
		ledger.Events = append(ledger.Events, record.Event{Scheduled: due, Rev: e.Rev, Account: account, Kind: record.Commit, Verdict: record.Must})
	}
	witness.Connections = 1
	witness.Last, witness.LastMark, s.Expect.P99 = total, consumer.Mark{Seq: total, Time: start + 61e6}, 0
	for b.Loop() {
		var findings check.Findings
		check.Judge(check.Input{Ledger: ledger, Records: []*consumer.Record{witness}, Start: start, Scenario: s}, &findings)
		require.Empty(b, findings.Violations())
	}
	b.ReportMetric(float64(total)*float64(b.N)/b.Elapsed().Seconds(), "commits/s")
}
