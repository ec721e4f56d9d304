package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestOnlyAJumpExplainsAHole(t *testing.T) {
	bounds := Bounds{Trimmed: 2, Unrecorded: 10, Head: 199, Jumps: []model.Jump{{After: 20, Next: 100}, {After: 101, Next: 200}}}
	for _, c := range []struct {
		name   string
		after  model.Seq
		firsts []model.Seq // of records with two events each
		hole   bool
	}{
		{"none", 12, []model.Seq{12, 14}, false},
		{"a jump", 18, []model.Seq{19, 100}, false},
		{"from within a jump", 50, []model.Seq{100}, false},
		{"a jump that no event follows", 101, nil, false},
		{"a jump of version 1", 2, []model.Seq{3, 9, 11}, false},
		{"expired", 1, nil, false},
		{"at the start", 12, []model.Seq{14}, true},
		{"between records", 12, []model.Seq{13, 16}, true},
		{"before a jump", 17, []model.Seq{18, 100}, true},
		{"after a jump", 20, []model.Seq{101}, true},
		{"across the upgrade", 8, []model.Seq{12}, true},
		{"up to the head", 100, nil, true},
	} {
		reply := OrderReply{Bounds: bounds}
		for _, first := range c.firsts {
			reply.Records = append(reply.Records, model.OrderRecord{First: first, Count: 2})
		}
		require.Equal(t, c.hole, reply.Check(c.after) != nil, c.name)
	}
}

func TestAClientNoticesThatItHasOutlivedTheLog(t *testing.T) {
	jumped := Bounds{Head: 999, Jumps: []model.Jump{{After: 5, Next: 1000}}}
	for _, c := range []struct {
		term     uint64
		seen     model.Seq
		outlived bool
	}{{4, 5, false}, {4, 6, true}, {3, 5, true}, {2, 5, true}} {
		client := NewClient(nil, nil, nil)
		client.absorb("a", time.Now(), HeartbeatReply{Term: 3, Leading: true, Bounds: Bounds{Head: 5}})
		client.absorb("a", time.Now(), HeartbeatReply{Term: c.term, Leading: true, Bounds: jumped})
		require.Equal(t, c.outlived, client.Outlived(c.seen), "%+v", c)
	}
}

func TestACursorInAJumpOfTheFirstReleaseIsStranded(t *testing.T) {
	b := Bounds{Head: 2000, Unrecorded: 1500, Dating: model.Dating{Last: 1500, Gaps: []model.Jump{{After: 40, Next: 1000}}}}
	for cursor, want := range map[model.Seq]bool{40: false, 41: true, 998: true, 999: false, 1200: false} {
		jump, stranded := b.Stranding(cursor)
		require.Equal(t, want, stranded, "cursor %d", cursor)
		if stranded {
			require.EqualValues(t, 40, b.Onward(jump))
		}
	}
}

// A replay can bring events between two heartbeats, and the leader on the old disk can have any term.
func TestAClientHasOutlivedAHeadThatAnyReplyShowedIt(t *testing.T) {
	for name, read := range map[string]func(context.Context, *Client) error{
		"a call": func(ctx context.Context, c *Client) error {
			_, err := Call(ctx, c, ReadOrder, &OrderRequest{})
			return err
		},
		"the feed": func(ctx context.Context, c *Client) error {
			_, err := NewOrderFeed(c).receive(ctx, OrderRequest{})
			return err
		},
		"a list of segments": func(ctx context.Context, c *Client) error {
			_, err := Call(ctx, c, ListSegments, new(model.Seq))
			return err
		},
	} {
		for kept, outlived := range map[model.Seq]bool{4: true, 8: false} {
			v, shown := newVoter(t), Bounds{Head: 8}
			v.beatReply.Store(&HeartbeatReply{Term: 1, Leading: true, Bounds: Bounds{Head: 4}})
			HandleOrder(v.Network, func(context.Context, *OrderRequest) (*OrderReply, error) { return &OrderReply{Bounds: shown}, nil })
			ListSegments.Handle(v.Network, func(context.Context, *model.Seq) (*SegmentList, error) { return &SegmentList{Bounds: shown}, nil })
			ctx, client := follow(t, v)
			require.NoError(t, read(ctx, client))
			client.absorb(v.Addr(), time.Now(), HeartbeatReply{Term: 2, Leading: true, Bounds: Bounds{Head: 999, Jumps: []model.Jump{{After: kept, Next: 1000}}}})
			require.Equal(t, outlived, client.Outlived(0), "%s, and the log kept %d", name, kept)
		}
	}
}
