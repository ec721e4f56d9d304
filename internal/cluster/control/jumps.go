package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Spent is the seq up to which no event is read from an extent.
func (b *Bounds) Spent() model.Seq { return max(b.Trimmed, b.Rewritten) }

// Stranding returns the jump that a cursor lies in, if it does. Of one that Version1 made, only the middle may be known.
func (b *Bounds) Stranding(cursor model.Seq) (model.Jump, bool) {
	for _, jumps := range [][]model.Jump{b.Jumps, b.Dating.Gaps} {
		if i := slices.IndexFunc(jumps, func(j model.Jump) bool { return j.Strands(cursor) && j.Next > b.Trimmed }); i >= 0 {
			return jumps[i], true
		}
	}
	return model.Jump{}, false
}

// Onward is the cursor from which a consumer that a jump has stranded misses nothing.
func (b *Bounds) Onward(j model.Jump) model.Seq {
	if slices.Contains(b.Dating.Gaps, j) { // which may be two jumps, with events between them
		return j.After
	}
	return j.Next - 1
}

// PastJumps moves a position over the jumps that come next.
func (b *Bounds) PastJumps(after model.Seq) model.Seq {
	for _, j := range b.Jumps {
		if j.After <= after {
			after = max(after, j.Next-1)
		}
	}
	return after
}

// BeforeJumps moves a position back out of any jumps.
func (b *Bounds) BeforeJumps(seq model.Seq) model.Seq {
	for _, j := range slices.Backward(b.Jumps) {
		if seq < j.Next {
			seq = min(seq, j.After)
		}
	}
	return seq
}

// Count is how many events lie above after, up to through. Seqs that expired or were jumped over are none.
func (b *Bounds) Count(after, through model.Seq) int64 {
	after = max(after, b.Trimmed)
	count := through - after
	for _, j := range b.Jumps {
		count -= max(0, min(through, j.Next-1)-max(after, j.After))
	}
	return max(0, count)
}

// CheckNext fails if a reader would miss events by going from after to next.
func (b *Bounds) CheckNext(after, next model.Seq) error {
	if next <= b.PastJumps(max(after, b.Unrecorded))+1 {
		return nil
	}
	return fmt.Errorf("the order of seqs %d to %d is missing, and the seq did not jump there", after+1, next-1)
}

// Check fails if the reply to a request for what follows after has a hole that is no jump.
func (r *OrderReply) Check(after model.Seq) error {
	if r.Segment != nil {
		return r.Bounds.CheckNext(after, max(after, r.Segment.After)+1)
	}
	if len(r.Records) == 0 && after >= r.Bounds.Trimmed {
		return r.Bounds.CheckNext(after, r.Bounds.Head+1)
	}
	for i := range r.Records {
		if err := r.Bounds.CheckNext(after, r.Records[i].First); err != nil {
			return err
		}
		after = r.Records[i].Last()
	}
	return nil
}

// contradicts reports whether a leader neither precedes nor follows the client's: each has something that the other lacks.
func (c *Client) contradicts(beatReply *HeartbeatReply) bool {
	if c.leader == nil || !beatReply.Leading || c.beatReply.Starting != "" && beatReply.Term >= c.leader.term {
		return false
	}
	if followed := &c.beatReply; followed.History.After(beatReply.History) {
		return beatReply.Term > c.leader.term || followed.Seats.Index != 0 && beatReply.Seats.Index > followed.Seats.Index
	}
	jumps := beatReply.Bounds.Jumps
	return beatReply.Term <= c.leader.term && len(jumps) > 0 && jumps[len(jumps)-1].Next-1 > c.beatReply.Bounds.Head
}

// bounded is a reply that shows how far the log went. The node may keep events up to there in its memory.
type bounded interface{ bounds() *Bounds }

func (b *Bounds) bounds() *Bounds      { return b }
func (r *OrderReply) bounds() *Bounds  { return &r.Bounds }
func (l *SegmentList) bounds() *Bounds { return &l.Bounds }
func (l *KeptList) bounds() *Bounds    { return &l.Bounds }

func (c *Client) noteReply(reply any) {
	if r, ok := reply.(bounded); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.noteBounds(r.bounds())
	}
}

// noteBounds compares both ways, since a lost log's reply can come after its successor's.
func (c *Client) noteBounds(b *Bounds) {
	_, earlierLost := b.Stranding(c.furthest.Head)
	_, thisLost := c.furthest.Stranding(b.Head)
	c.outlived = c.outlived || earlierLost || thisLost
	if b.Head > c.furthest.Head {
		c.furthest = *b
	}
}

// Outlived reports whether the sequencers have gone back to before a leader that this client
// has followed, a head that it was shown, or a seq that the caller has from elsewhere.
func (c *Client) Outlived(seen model.Seq) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, lost := c.furthest.Stranding(seen)
	return lost || c.outlived
}

// ErrOutlived keeps a node from joining a lost log's events to its successor's, until it has stopped.
var ErrOutlived = errors.New("the sequencers have gone back to older disks while this node ran")

// Jumped is the end of the newest jump that the client has been shown, or 0.
func (c *Client) Jumped() model.Seq {
	c.mu.Lock()
	defer c.mu.Unlock()
	if jumps := c.furthest.Jumps; len(jumps) > 0 {
		return jumps[len(jumps)-1].Next - 1
	}
	return 0
}

// LearnOf asks the leader for its bounds, unless the client has been shown a head as far as a seq.
func (c *Client) LearnOf(ctx context.Context, seq model.Seq) error {
	c.mu.Lock()
	known := c.furthest.Head >= seq
	c.mu.Unlock()
	if known {
		return nil
	}
	bounds, err := Call(ctx, c, ConfirmBounds, &None{})
	if err == nil && bounds.Head < seq {
		return fmt.Errorf("seq %d is beyond the leader's head, %d", seq, bounds.Head)
	}
	return err
}
