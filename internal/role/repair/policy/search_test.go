package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyItsOwnRecordBearsOutACommit(t *testing.T) {
	const post, like, profile = "post/3kaaaaaaaaaa2", "like/3kaaaaaaaaaa2", "profile/self"
	records, other := map[string]cid.Link{post: {1}, profile: {2}}, cid.Link{3}
	create := func(path string, record cid.Link) event.Op {
		return event.Op{Action: event.Create, Path: []byte(path), CID: record}
	}
	posts, likes, unlikes := create(post, records[post]), create(like, other), event.Op{Action: event.Delete, Path: []byte(like)}
	removes := func(prev cid.Link) event.Op { return event.Op{Action: event.Delete, Path: []byte(like), Prev: prev} }
	deletesProfile := event.Op{Action: event.Delete, Path: []byte(profile)}
	for name, c := range map[string]struct {
		parent, sibling, ops, confirmed []event.Op
		borne                           bool
	}{
		"a post":                                  {ops: []event.Op{posts}, borne: true},
		"beside a stray":                          {sibling: []event.Op{likes}, ops: []event.Op{posts}, borne: true},
		"that also undoes its parent":             {parent: []event.Op{likes}, ops: []event.Op{posts, unlikes}, borne: true},
		"whose parent's record is gone":           {parent: []event.Op{likes}, ops: []event.Op{posts}},
		"whose parent was undone later":           {parent: []event.Op{likes}, ops: []event.Op{posts}, confirmed: []event.Op{removes(other)}, borne: true},
		"that was undone later":                   {ops: []event.Op{likes}, confirmed: []event.Op{removes(other)}, borne: true},
		"where another was undone later":          {ops: []event.Op{likes}, confirmed: []event.Op{removes(cid.Link{4})}},
		"whose delete was undone later":           {ops: []event.Op{posts, deletesProfile}, confirmed: []event.Op{create(profile, other)}, borne: true},
		"whose delete an op with no prev follows": {ops: []event.Op{posts, deletesProfile}, confirmed: []event.Op{deletesProfile}},
		"with a record that is gone":              {ops: []event.Op{posts, likes}},
		"another at its path":                     {ops: []event.Op{create(post, other)}},
		"no op":                                   {},
		"a delete":                                {ops: []event.Op{unlikes}},
		"a profile":                               {ops: []event.Op{create(profile, records[profile])}},
		"an edit":                                 {ops: []event.Op{{Action: event.Update, Path: []byte(post), CID: records[post]}}},
	} {
		traces := NewTraces(func(path []byte) (cid.Link, error) { return records[string(path)], nil })
		bearOut := func(before, after byte, ops []event.Op) bool {
			borne, err := traces.BearOut(cid.CID{before}, cid.CID{after}, ops)
			require.NoError(t, err)
			return borne
		}
		traces.Confirm(c.confirmed)
		bearOut(0, 1, c.parent)
		bearOut(1, 2, c.sibling)
		require.Equal(t, c.borne, bearOut(1, 3, c.ops), name)
	}
}

// The deletion has taken the activation out of the host's stream.
func TestADeletionAfterAnUndatedMoveAwaitsNoActivation(t *testing.T) {
	for answer, action := range map[model.Status]Action{model.Absent: Wait, {Inactive: true, Reason: "deactivated"}: Postpone} {
		now := time.Unix(1_800_000_000, 0)
		a := model.Account{Mark: 1, StatusSeq: 1, Settling: now, Undated: true, Hint: model.Hint{Status: model.Deleted}}
		require.Equal(t, action, Judge(&Case{Basis: a, Current: a, Answer: Answer{Status: answer}, Now: now}).Action)
	}
}
