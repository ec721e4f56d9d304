package records

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A block ends with the page that takes it past blockBytes for each topic that is interleaved, from leastInterleaved to maxInterleaved.
	// So few blocks share a page.
	blockBytes, leastInterleaved, maxInterleaved = 256 << 10, 4, 16
	// NameBytes is the size at which a name ends.
	NameBytes = 32 << 20
)

// MostBlockBytes bounds the pages that a planned block touches, however its files have been merged since, given the largest of those.
func MostBlockBytes(fileBytes uint32) int64 {
	return 2 * (blockBytes*maxInterleaved + int64(fileBytes))
}

// Cutter divides some seqs into blocks.
type Cutter struct {
	seqs               model.SeqRange
	cuts               [][]int64
	rows, bytes, named uint32 // of the open block, and of the open name
	end                int64  // of the open block
}

// NewCutter returns one that has no rows yet.
func NewCutter(seqs model.SeqRange) *Cutter { return &Cutter{seqs: seqs} }

// Add takes the wanted pages of the next file, and reorders them. One that is archived gets the largest blocks, since a client
// asks for few at a time, and each waits for the bucket.
func (c *Cutter) Add(pages []Page, archived bool) {
	topics, rows, first := map[string]bool{}, uint32(0), c.seqs.Last
	for _, p := range pages {
		topics[p.Topic], rows, first = true, rows+p.Rows, min(first, p.First)
	}
	if c.rows+rows > jetstream.MaxBlockRows {
		c.endBlock()
	}
	if c.rows == 0 && rows > 0 && first-1 > c.seqs.After {
		c.skipTo(first - 1)
	}
	slices.SortFunc(pages, func(a, b Page) int { return cmp.Compare(a.Last, b.Last) })
	full := uint32(blockBytes * leastInterleaved)
	for i := 1; i < len(pages); i++ {
		if pages[i].First <= pages[i-1].Last {
			full = blockBytes * uint32(min(max(len(topics), leastInterleaved), maxInterleaved))
		}
	}
	if archived {
		full = blockBytes * maxInterleaved
	}
	for _, p := range pages {
		if c.rows, c.bytes, c.end = c.rows+p.Rows, c.bytes+p.Bytes, min(p.Last, c.seqs.Last); c.bytes >= full {
			c.endBlock()
		}
	}
}

// skipTo passes over seqs that have no wanted row. Within a name there are no gaps.
func (c *Cutter) skipTo(seq int64) {
	if c.named == 0 {
		c.seqs.After = seq
	}
}

// endBlock closes the open block, if it has rows.
func (c *Cutter) endBlock() {
	if c.end > c.seqs.After {
		if c.named == 0 {
			c.cuts = append(c.cuts, []int64{c.seqs.After})
		}
		name := &c.cuts[len(c.cuts)-1]
		*name, c.named, c.seqs.After = append(*name, c.end), c.named+c.bytes, c.end
		if len(*name) > maxBlocks || c.named >= NameBytes {
			c.named = 0
		}
	}
	c.rows, c.bytes = 0, 0
}

// Cuts closes the open name, and returns those of all names so far.
func (c *Cutter) Cuts() [][]int64 {
	c.endBlock()
	c.named = 0
	return c.cuts
}
