package verify

import (
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Head is the state of a repository at one commit.
type Head struct {
	Rev    tid.TID
	Commit cid.CID // the signed commit block
	Root   cid.CID // the root of its tree
}
