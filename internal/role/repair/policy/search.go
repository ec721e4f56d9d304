package policy

import (
	"bytes"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// NeedsSearch reports a finding that the sequencer takes only with a model.Search.
func (c *Case) NeedsSearch(f *model.Finding) bool {
	return c.Current.Unplaced && inDoubt(&c.Current) && (f.Kind == model.Named || f.Kind == model.Resynced)
}

// NeedsListedHead reports a pause behind which commits in doubt would have to stay. Only its list shows the head of an inactive account.
func (c *Case) NeedsListedHead(f *model.Finding) bool {
	a := &c.Current
	return c.StatusesStall && f.Kind == model.StatusDiffers && f.Status.Inactive && !f.Status.Gone() && inDoubt(a) && a.Hint.Withheld()
}

// Traces looks in an account's repository for what its commits wrote. It is given them oldest first.
type Traces struct {
	record func(path []byte) (cid.Link, error)
	// restored has the paths whose present records are ones that those commits found there.
	restored map[string]bool
}

// NewTraces takes what gives the repository's record at a path, or nil.
func NewTraces(record func(path []byte) (cid.Link, error)) *Traces {
	return &Traces{record, map[string]bool{}}
}

// BearOut reports that every op of a commit still holds, and that one of them has brought a record which was not there before.
// An absent record proves nothing, since a repository without the commit may lack it too.
func (t *Traces) BearOut(ops []event.Op) (bool, error) {
	holds, wrote := true, false
	for _, op := range ops {
		present, err := t.record(op.Path)
		if err != nil {
			return false, err
		}
		if present != nil && bytes.Equal(present, op.Prev) {
			t.restored[string(op.Path)] = true
		}
		holds = holds && bytes.Equal(present, op.CID)
		wrote = wrote || op.CID != nil && !t.restored[string(op.Path)]
	}
	return holds && wrote, nil
}
