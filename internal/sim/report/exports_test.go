package report

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/record"
)

func TestExportsAreGroupedByTheirAccountsTroubleOrElseTheirHosts(t *testing.T) {
	huge, greedy, plain := record.PLCDID(1, 1), record.PLCDID(1, 2), record.PLCDID(1, 3)
	ledger := &record.Ledger{
		Faults: []record.Fault{{Account: 1, Kind: "huge"}}, Hosts: []record.Host{{Index: 1, Fault: "greed"}},
		Exports: []record.Export{
			{DID: plain, Bytes: 1e6},
			{DID: huge, Host: 1, From: 11e6, To: 15e6, Bytes: 40e6},
			{DID: greedy, Host: 1, Bytes: 2e6},
			{DID: huge, Host: 1, From: 30e6, To: 31e6, Bytes: 10e6},
		},
	}
	require.Equal(t, "[huge: 50 MB in 2 fetches of 1 accounts\n    "+huge+": 50 MB in 2 fetches; 40 at 1-5 s; 10 at 20-21 s"+
		" greed: 2 MB in 1 fetches of 1 accounts healthy: 1 MB in 1 fetches of 1 accounts]", fmt.Sprint(GroupExports(ledger, 10e6)))
}
