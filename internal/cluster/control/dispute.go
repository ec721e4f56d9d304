package control

import "driftwood.example/driftwood/internal/cluster/rpc"

// Dispute names accounts that a host has spoken for although their stored identity names another.
// They do not flow through an outage of the directory. The leader keeps them in memory, so repeat it.
var Dispute = rpc.Method[[]string, None]{Name: "sequencer.Dispute", Lane: rpc.Live}
