package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
)

func TestOnlyANewRecordThatIsStillThereBearsOutACommit(t *testing.T) {
	records := map[string]cid.Link{"post": {1}, "profile": {2}}
	op := func(path string, was, is cid.Link) event.Op { return event.Op{Path: []byte(path), Prev: was, CID: is} }
	post, edit, other := op("post", nil, records["post"]), op("profile", cid.Link{3}, records["profile"]), cid.Link{3}
	for name, c := range map[string]struct {
		before, ops []event.Op
		borne       bool
	}{
		"a post":                     {ops: []event.Op{post}, borne: true},
		"an edit":                    {ops: []event.Op{edit}, borne: true},
		"a post and a delete":        {ops: []event.Op{post, op("like", other, nil)}, borne: true},
		"no op":                      {},
		"a delete":                   {ops: []event.Op{op("like", other, nil)}},
		"another post at its path":   {ops: []event.Op{op("post", nil, other)}},
		"a post and one that is not": {ops: []event.Op{post, op("like", nil, other)}},
		"an edit that undoes one":    {before: []event.Op{op("profile", records["profile"], other)}, ops: []event.Op{edit}},
	} {
		traces := NewTraces(func(path []byte) (cid.Link, error) { return records[string(path)], nil })
		_, err := traces.BearOut(c.before)
		require.NoError(t, err)
		borne, err := traces.BearOut(c.ops)
		require.NoError(t, err)
		require.Equal(t, c.borne, borne, name)
	}
}
