package policy

import (
	"bytes"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// NeedsSearch reports a finding that the sequencer takes only with a model.Search.
func (c *Case) NeedsSearch(f *model.Finding) bool {
	return c.Current.Unplaced && inDoubt(&c.Current) && (f.Kind == model.Named || f.Kind == model.Resynced)
}

// mostUndone bounds the memory for a commit. One with more paths that differ is never borne out, nor is any that builds on it.
const mostUndone = 256

// Traces looks in an account's repository for what its commits wrote. It is given them oldest first.
type Traces struct {
	record func(path []byte) (cid.Link, error)
	// differing has, by a commit's root, the paths at which the repository lacks what it and its ancestors have left there.
	differing map[cid.CID][]string
	// replaced has what confirmed commits have found at the paths that they changed.
	replaced map[cid.CID]bool
}

// entry is a digest of a path and its record, or its lack of one.
func entry(path []byte, record cid.Link) cid.CID {
	return cid.Sum(slices.Concat(path, []byte{0}, record))
}

// NewTraces takes what gives the repository's record at a path, or nil.
func NewTraces(record func(path []byte) (cid.Link, error)) *Traces {
	return &Traces{record, map[cid.CID][]string{}, map[cid.CID]bool{}}
}

// Confirm takes the ops of a commit that is no stray. What they have replaced was in the repository, and counts as if it still were.
// All such commits come before any is borne out.
func (t *Traces) Confirm(ops []event.Op) {
	for _, op := range ops {
		if !op.LacksPrev() {
			t.replaced[entry(op.Path, op.Prev)] = true
		}
	}
}

// BearOut reports that the repository has all that a commit and its ancestors have left, and a record that only this commit can have created.
// A delete or an edit proves nothing, nor does a key such as "self": the user may have done the same at another host.
func (t *Traces) BearOut(before, after cid.CID, ops []event.Op) (bool, error) {
	differing, created := t.differing[before], false
	if len(differing) > mostUndone {
		t.differing[after] = differing
		return false, nil
	}
	differing = slices.Clone(differing)
	for _, op := range ops {
		present, err := t.record(op.Path)
		if err != nil {
			return false, err
		}
		differing = slices.DeleteFunc(differing, func(path string) bool { return path == string(op.Path) })
		if !bytes.Equal(present, op.CID) && !t.replaced[entry(op.Path, op.CID)] {
			differing = append(differing, string(op.Path))
		}
		_, key, _ := bytes.Cut(op.Path, []byte("/"))
		_, notMinted := tid.Parse(key)
		created = created || op.Action == event.Create && notMinted == nil
	}
	t.differing[after] = differing
	return created && len(differing) == 0, nil
}
