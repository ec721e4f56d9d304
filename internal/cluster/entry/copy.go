package entry

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Commit is a verified #commit or #sync. A #sync has its own root as PrevData, since it can only follow the same tree.
type Commit struct {
	Head     model.Head
	PrevData cid.CID
	Signed   []byte
	Changes  []event.Change
}

// overhead is about what a commit, or a path, takes in memory beside its bytes.
const overhead = 128

func (c *Commit) size() int {
	size := 2*overhead + len(c.Signed)
	for _, change := range c.Changes {
		size += overhead + len(change.Path) + len(change.Record)
	}
	return size
}

// Step is what a sender does after a piece.
type Step uint8

const (
	// GoOn cuts the next piece.
	GoOn Step = iota
	// AwaitFeed cuts the piece again, once the feed has come as far as its basis.
	AwaitFeed
	// Refetch needs a new copy: the entry is void, or the feed has commits that this one lacks.
	Refetch
	// Done means that the entry has ended, or nothing is owed.
	Done
)

// Copy is the sender's side: an export, and the commits that have been submitted since its download began. Of
// the export it holds the rows that have no seq yet. Its caller must
//
//   - Pass every commit of the account, and Cut every piece, in the order in which the sequencer gets them;
//   - Begin once the export is verified, and Supply its rows whenever the copy is Hungry;
//   - Cut only while it MayCut, and Settle the pieces in turn. After any other Step than GoOn, the later ones count for nothing.
//
// A path that was written between the export and the entry's sync is sent as it then was.
// One that is written after the sync is left out, since consumers have it from that commit.
type Copy struct {
	did   string
	entry uint64
	next  uint32 // the index of the first piece that has no seq

	tip      model.Head  // zero before Begin
	of       *model.Head // of the rows, if that is not the tip
	patch    model.Patch
	spares   bool
	whole    bool
	signed   []byte
	unlinked []Commit // by rev
	opening  bool     // the sync is on its way, so it is not known on which side of it a commit falls

	// written has the paths whose exported rows are outdated. Each has the row that is still to be sent, or the zero one.
	written map[string]event.Row
	unsent  []string // of those, the paths from before the sync
	bytes   int

	window      []event.Row // of the export
	windowBytes int
	exhausted   bool   // no row follows the window
	sentPath    string // the export has been sent up to here

	flight []share // of the pieces that are on their way
	cut    share   // all of them together
}

// share is how much of a copy's unsent and of its window some pieces cover.
type share struct {
	unsent, window int
	last           bool
}

// NewCopy takes a number that no other copy has, and that is not 0.
func NewCopy(did string, entry uint64) *Copy {
	return &Copy{did: did, entry: entry, written: map[string]event.Row{}}
}

// Size is about how much memory the copy takes.
func (c *Copy) Size() int { return c.bytes + c.windowBytes }

// Begin gives the export's head, and its signed block.
func (c *Copy) Begin(head model.Head, signed []byte) {
	c.tip, c.signed = head, signed
	c.link()
}

// StandIn comes before Begin, for rows that are no whole export, or are of a head that the feed cannot reach. No commit amends the latter.
func (c *Copy) StandIn(patch model.Patch, of *model.Head) { c.patch, c.of = patch, of }

// Spare comes before Begin, for rows of which some are not the host's. If the entry breaks off, the next needs the kept ones again.
func (c *Copy) Spare() { c.spares = true }

// Complete comes before Begin, for a patch that has every record of the signed tree.
func (c *Copy) Complete() { c.whole = true }

// Pass takes a commit, which may be a replay, or come before the one that it follows.
func (c *Copy) Pass(commit Commit) {
	i, _ := slices.BinarySearchFunc(c.unlinked, commit.Head.Rev, func(known Commit, rev tid.TID) int { return cmp.Compare(known.Head.Rev, rev) })
	c.unlinked, c.bytes = slices.Insert(c.unlinked, i, commit), c.bytes+commit.size()
	c.link()
}

func (c *Copy) link() {
	for len(c.unlinked) > 0 && c.tip.Rev != 0 && !c.opening && c.of == nil {
		commit := c.unlinked[0]
		if commit.Head.Rev > c.tip.Rev {
			if commit.PrevData != c.tip.Root {
				return
			}
			c.tip, c.signed = commit.Head, commit.Signed
			for _, change := range commit.Changes {
				c.amend(change)
			}
		}
		c.unlinked[0], c.unlinked, c.bytes = Commit{}, c.unlinked[1:], c.bytes-commit.size()
	}
}

func (c *Copy) amend(change event.Change) {
	old, known := c.written[change.Path]
	opened := c.next > 0
	if !known && opened && (change.Creates || change.Path <= c.sentPath) { // no row of the export waits there
		return
	}
	var row event.Row
	if !opened && change.Link != nil && !c.patch.OnlyAdds() {
		row = change.Row
	}
	if !known {
		c.bytes += overhead + len(change.Path)
	}
	if !known && !opened {
		c.unsent = append(c.unsent, change.Path)
	}
	c.written[change.Path], c.bytes = row, c.bytes+len(row.Record)-len(old.Record)
}

// pieceBytes is the size at which a piece ends. Live events wait behind one piece at each consumer.
const pieceBytes = 64 << 10

// Full reports whether rows make up a piece.
func Full(rows []event.Row) bool { return len(rows) >= event.MaxOps || sizeOf(rows) >= pieceBytes }

func sizeOf(rows []event.Row) (size int) {
	for i := range rows {
		size += len(rows[i].Record)
	}
	return size
}

// Hungry reports whether the next piece needs rows of the export.
func (c *Copy) Hungry() bool {
	return c.index() > 0 && len(c.unsent) == c.cut.unsent && len(c.window) == c.cut.window && !c.exhausted
}

func (c *Copy) index() uint32 { return c.next + uint32(len(c.flight)) }

// MayCut reports whether a piece can follow those on their way. An opening is often refused, so only one follows that, which is all of a small account.
func (c *Copy) MayCut() bool {
	return len(c.flight) == 0 || !c.cut.last && (c.next > 0 || len(c.flight) == 1 && len(c.unlinked) == 0)
}

// Supply gives the export's next rows, in the order of their paths: until they are Full, or it is exhausted.
func (c *Copy) Supply(rows []event.Row, exhausted bool) {
	c.window, c.windowBytes, c.exhausted = append(c.window, rows...), c.windowBytes+sizeOf(rows), exhausted
}

// Cut returns the next piece: what the sequencer is asked, and what is stored.
func (c *Copy) Cut() (*model.Piece, *event.Piece) {
	stored := &event.Piece{Part: event.Rows, DID: c.did, Rev: cmp.Or(c.of, &c.tip).Rev, Repeats: c.patch.OnlyAdds()}
	var own share
	index, unsent, window := c.index(), c.unsent[c.cut.unsent:], c.window[c.cut.window:]
	switch {
	case index == 0 && c.patch.OnlyAdds():
	case index == 0:
		c.opening, stored.Part, stored.Commit, stored.Spares = true, event.Opening, c.signed, c.spares
	case len(unsent) > 0:
		for ; own.unsent < len(unsent) && !Full(stored.Rows); own.unsent++ {
			if row := c.written[unsent[own.unsent]]; row.Link != nil {
				stored.Rows = append(stored.Rows, row)
			}
		}
	default:
		for ; own.window < len(window) && !Full(stored.Rows); own.window++ {
			if _, outdated := c.written[window[own.window].Path]; !outdated {
				stored.Rows = append(stored.Rows, window[own.window])
			}
		}
		if own.last = c.exhausted && own.window == len(window); own.last {
			stored.Part = event.LastRows
		}
	}
	c.flight, c.cut = append(c.flight, own), share{c.cut.unsent + own.unsent, c.cut.window + own.window, own.last}
	return &model.Piece{DID: c.did, Entry: c.entry, Index: index, Basis: c.tip, Rows: uint8(len(stored.Rows)), Last: own.last, Of: c.of, Patch: c.patch, Whole: c.whole}, stored
}

// Settle takes the account as it stood once the sequencer had judged the first piece on its way, or at any later moment.
func (c *Copy) Settle(now model.Debtor) Step {
	first, taken := c.flight[0], now.Entry == c.entry && now.Next > c.next
	if taken {
		c.advance(first)
	} else { // those behind it are out of turn
		c.flight, c.cut = nil, share{}
	}
	c.opening = false
	c.link()
	switch {
	case !now.Owed(), taken && first.last:
		return Done
	case taken:
		return GoOn
	case c.next > 0 && (now.Entry != c.entry || now.Next != c.next), now.Head.Rev >= c.tip.Rev && !sameTree(c.tip, now.Head):
		return Refetch
	}
	return AwaitFeed
}

func (c *Copy) advance(taken share) {
	for _, path := range c.unsent[:taken.unsent] {
		c.written[path], c.bytes = event.Row{}, c.bytes-len(c.written[path].Record)
	}
	if sent := c.window[:taken.window]; len(sent) > 0 {
		c.sentPath, c.windowBytes = sent[len(sent)-1].Path, c.windowBytes-sizeOf(sent)
		clear(sent)
	}
	c.unsent, c.window, c.next, c.flight = c.unsent[taken.unsent:], c.window[taken.window:], c.next+1, c.flight[1:]
	c.cut.unsent, c.cut.window = c.cut.unsent-taken.unsent, c.cut.window-taken.window
}
