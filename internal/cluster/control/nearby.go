package control

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// NearIdentities is Identities for any voter, so that a reader need not call another node, or across regions.
// Its answers serve as a cache's do: each may be a little old, and the sequencer checks host and key again.
// One that is not Fresh says only that the leader must be asked.
var NearIdentities = rpc.Method[NearQuery, []StoredIdentity]{Name: "sequencer.NearIdentities", Lane: rpc.Live}

// NearQuery has what the reader has heard of the events that empty its cache. A voter that lacks one gives no identity.
type NearQuery struct {
	DIDs       []string
	Redactions uint64
	Watermark  int64
	Head       model.Seq // AskNearVoter sets it
}

// nearPatience is about what the leader would have taken.
const nearPatience = 100 * time.Millisecond

// NearVoter returns the address of a sound voter that is nearer to a node than the leader is: itself, or else one in its zone. It is "" if there is none.
func (c *Client) NearVoter(id model.NodeID) string {
	view := c.View()
	self, _ := view.Node(id)
	leader, known := view.Node(c.Leader())
	if !known || leader.ID == id {
		return ""
	}
	far := self.Zone != "" && leader.Zone != self.Zone
	voters := slices.DeleteFunc(append([]model.Node{self}, view.Nodes...), func(n model.Node) bool {
		return !n.Voter || n.ID != id && (!far || n.Zone != self.Zone) || n.Down || n.Resting || n.Degraded != ""
	})
	if len(voters) == 0 {
		return ""
	}
	return voters[0].Addr
}

// AskNearVoter gives an answer for each DID, which is empty if the voter gave none in time.
func (c *Client) AskNearVoter(ctx context.Context, id model.NodeID, query *NearQuery) []StoredIdentity {
	ctx, cancel := context.WithTimeout(ctx, nearPatience)
	defer cancel()
	last, _ := c.LastReply()
	query.Head = last.Bounds.Head
	if addr := c.NearVoter(id); addr != "" {
		if answer, err := callOnce(ctx, c.net, NearIdentities, addr, query); err == nil && len(*answer) == len(query.DIDs) {
			return *answer
		}
	}
	return make([]StoredIdentity, len(query.DIDs))
}
