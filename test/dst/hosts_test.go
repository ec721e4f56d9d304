package dst

import (
	"fmt"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	hostCount       = 3
	accountsPerHost = 2
	commitInterval  = 40 * ms
	commitsPerHost  = int64(faultTime / commitInterval)
)

var signingKey = sig.Key{1}

// commit is a host's event. Its accounts take turns, and none has any fault.
type commit struct {
	Host model.HostID
	Seq  int64 // from 1
}

// sent is how many commits each host has sent so far.
func (w *world) sent() int64 { return min(int64(w.now/commitInterval), commitsPerHost) }

func (c commit) did() string {
	if c.Seq < 0 {
		return movedDID(-c.Seq)
	}
	return fmt.Sprintf("did:plc:%d-%d", c.Host, c.Seq%accountsPerHost)
}

func (c commit) previous() commit { return commit{c.Host, max(c.Seq-accountsPerHost, 0)} }

func (c commit) head() model.Head {
	name := cid.Sum(fmt.Append(nil, c))
	return model.Head{Rev: tid.TID(c.Seq), Commit: name, Root: name}
}

func (c commit) claim(assignment uint32) model.Claim {
	previous := c.previous().head()
	return model.Claim{
		Kind: model.ClaimCommit, DID: c.did(), Host: c.Host, Assignment: assignment, HostSeq: max(c.Seq, -c.Seq),
		Key: signingKey, Head: c.head(), Since: previous.Rev, PrevData: previous.Root,
	}
}

func directory() (hosts []string, identities []state.IdentityChange) {
	for host := range model.HostID(hostCount) {
		hosts = append(hosts, fmt.Sprintf("host%d.test", host+1))
		for seq := range int64(accountsPerHost) {
			identities = append(identities, state.IdentityChange{
				DID: commit{host + 1, seq}.did(), Identity: model.Identity{Host: hosts[host], Key: signingKey}, Create: true,
			})
		}
	}
	return hosts, identities
}
