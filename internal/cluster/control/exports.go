package control

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// ShareExports adds what a node has fetched to the cluster's totals, and returns each.
var ShareExports = rpc.Method[[]ExportCharge, []model.ExportTally]{Name: "sequencer.ShareExports"}

// ExportCharge is the bytes of one total that the leader has not heard of.
type ExportCharge struct {
	Total string
	Bytes int64
	// The total covers the accounts of a Domain, if that is set, and at least so many.
	Domain   string `cbor:",omitempty"`
	Accounts int64  `cbor:",omitempty"`
}

// ShareExports makes the call of that name.
func (c *Client) ShareExports(ctx context.Context, charges []ExportCharge) ([]model.ExportTally, error) {
	tallies, err := Call(ctx, c, ShareExports, &charges)
	if err != nil {
		return nil, err
	}
	return *tallies, nil
}
