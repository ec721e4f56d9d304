package record_test

import (
	"bytes"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/sim/record"
)

func TestDIDNamesItsAccount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		account := rapid.Uint32().Draw(t, "account")
		did := record.PLCDID(rapid.Uint64().Draw(t, "seed"), account)
		_, err := syntax.ParseDID(did)
		require.NoError(t, err)
		got, ok := record.PLCAccount(did)
		require.True(t, ok)
		require.Equal(t, account, got)
	})
	for _, did := range []string{"", "did:plc:short", "did:web:localhost%3A2000", "did:plc:111111111111111111111111"} {
		_, ok := record.PLCAccount(did)
		require.False(t, ok, did)
	}
}

func TestLedgerArrivesWholeOrNotAtAll(t *testing.T) {
	sent := &record.Ledger{Faults: []record.Fault{{Account: 3, Kind: "chain/gap", Resync: true}}, Stats: record.Stats{Commits: 70_000}}
	for i := range 70_000 {
		sent.Events = append(sent.Events, record.Event{Account: uint32(i), Kind: record.Commit})
	}
	var wire bytes.Buffer
	require.NoError(t, sent.Write(&wire))
	got, err := record.Read(bytes.NewReader(wire.Bytes()))
	require.NoError(t, err)
	require.Equal(t, sent, got)
	_, err = record.Read(bytes.NewReader(wire.Bytes()[:wire.Len()-1]))
	require.ErrorContains(t, err, "after 65536 of 70000 items")
}
