package stream

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/role/edge/render"
)

// An edge sheds a part in shedParts of its weight at a time, or one consumer. More would swamp the next edge.
const shedParts = 50

// weight is the bytes that the consumer takes for each event, in units of a compressed record. A narrow one costs
// about one of those in writes and packets.
func (c *Consumer) weight() int {
	const frame, deflatedFrame = 18, 12
	shown, weight := c.shown.Load(), frame
	if shown.form.Records || shown.filter.DIDs() > 0 {
		return 1
	} else if shown.form.Compression != render.Uncompressed {
		weight = deflatedFrame
	}
	return max(1, weight/max(int(c.Shard.Of), 1))
}

// Shed closes the first strained consumer, and in a large crowd some of the lightest, whose writes crowd out the others
// though they are seldom late themselves. All have connected before a time, and weigh no more than the edge's surplus.
func (h *Hub) Shed(strained []*Consumer, before time.Time, weight, surplus int) {
	mayGo := func(c *Consumer) bool { return c.since.Before(before) && c.weight() <= surplus }
	var going []*Consumer
	left := min(weight/shedParts, surplus)
	if i := slices.IndexFunc(strained, mayGo); i >= 0 {
		going, left = append(going, strained[i]), left-strained[i].weight()
	}
	others := slices.DeleteFunc(h.streaming(), func(c *Consumer) bool { return !mayGo(c) || c.weight() > 1 || slices.Contains(going, c) })
	slices.SortFunc(others, func(a, b *Consumer) int { return cmp.Compare(a.id, b.id) })
	if going = append(going, others[:min(max(left, 0), len(others))]...); len(going) == 0 {
		return
	}
	h.Log.Info("closing consumers, so that they move", "consumers", len(going), "first", going[0].address, "cause", errCrowded)
	for _, c := range going {
		h.remove(c) // it counts no more, though its last write may take a while
		c.end(errCrowded)
	}
}
