package block

import (
	"errors"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/work"
)

// maxRuns is the most buffers that one writev takes.
const maxRuns = 1024

// LargeMessage is the size above which a waiting connection has no room for a copy of its own.
const LargeMessage = 64 << 10

// Batch is the messages of one write to one consumer. It refers to blocks and
// copies nothing. It is reused, and is not safe for concurrent use.
type Batch struct {
	Limit int // in bytes; a first message may exceed it

	// Seen is that of the first block, and Full is set if a message did not fit.
	Seen time.Time
	Full bool

	// Pins is the most memory that any of its large messages keeps alive, and Small the bytes before the first of those.
	Pins  int64
	Small int

	whole   Progress
	runs    []run
	buffers [][]byte
}

// run is the messages of a block from one index up to, but without, another.
type run struct {
	block    *Block
	from, to int
}

// Position lies between two messages.
type Position struct {
	Through model.Seq
	Part    int // the messages of the next seq that lie before it, where a seq has several
}

// Bookmark is what a consumer has, once all before it has been written.
type Bookmark struct {
	Position
	// The last message that it was sent ends at this offset of the block with this ID.
	blockID uint64
	offset  int
}

// CanInflate reports whether a consumer has all that its next message in a block may refer to. Every
// message that is taken from such a block must pass this, or directly follow one that did.
func (p Bookmark) CanInflate(b *Block) bool {
	next := b.offset(b.indexOf(p.Position))
	return next == 0 || p.blockID == b.ID && p.offset == next
}

// Progress is how far a write takes a consumer.
type Progress struct {
	Bookmark
	// These are of the last message sent or passed over; 0 if none was.
	Time   time.Duration
	Micros int64
	// Resume is the lowest time cursor that only a consumer with the last message sent can give.
	Resume int64

	Events, Bytes int
}

func (p *Progress) pass(block *Block, i int) {
	ev := &block.Events[i]
	p.Position, p.Time, p.Micros = Position{Through: ev.Seq}, ev.Time, ev.Micros
	if i+1 < len(block.Events) && block.Events[i+1].Seq == ev.Seq {
		p.Position = block.positionOf(i + 1)
	}
}

func (p *Progress) sent(block *Block, i int) {
	ev := &block.Events[i]
	p.blockID, p.offset, p.Resume = block.ID, int(ev.End), ev.Micros
	if block.SpacedFrom.Step(ev.Seq) < model.OpSpacing {
		p.Resume++
	}
}

// Reset lets go of every block, and begins a batch at a place.
func (b *Batch) Reset(at Bookmark) {
	clear(b.runs)
	clear(b.buffers)
	*b = Batch{Limit: b.Limit, whole: Progress{Bookmark: at}, runs: b.runs[:0], buffers: b.buffers[:0]}
}

// Shrink frees what writes of many runs have left behind. The batch must be empty.
func (b *Batch) Shrink() {
	const fewRuns = 16
	if cap(b.runs) > fewRuns {
		b.runs, b.buffers = nil, nil
	}
}

// Copy makes it the same as another.
func (b *Batch) Copy(other *Batch) {
	runs, buffers := append(b.runs[:0], other.runs...), b.buffers
	*b = *other
	b.runs, b.buffers = runs, buffers
}

// End is where the batch ends. It holds only for what is added to this batch: Cut tells how far a write came.
func (b *Batch) End() Bookmark { return b.whole.Bookmark }

// Whole is how far a write of all of it takes a consumer.
func (b *Batch) Whole() Progress { return b.whole }

// Class is how urgent it is to fill and write.
func (b *Batch) Class() work.Class {
	if b.Seen.IsZero() {
		return ReplayClass(b.whole.Micros)
	}
	return work.Send
}

// Bytes is the size of its messages.
func (b *Batch) Bytes() int { return b.whole.Bytes }

// Add takes messages from the next block, and reports whether there is room for
// more. Next returns the first wanted index into its events from one on, or their number.
func (b *Batch) Add(block *Block, next func(int) int) bool {
	b.see(block)
	p := &b.whole
	first := block.indexOf(p.Position)
	for i := next(first); i < len(block.Events); i = next(i + 1) {
		size := block.offset(i+1) - block.offset(i)
		if size == 0 {
			continue
		}
		if len(b.runs) == maxRuns || (p.Bytes > 0 && p.Bytes+size > b.Limit) {
			if i > first {
				p.pass(block, i-1)
			}
			b.Full = true
			return false
		}
		if size > LargeMessage {
			b.Pins = max(b.Pins, block.Size())
		} else if b.Pins == 0 {
			b.Small += size
		}
		b.take(block, i)
		p.Events++
		p.Bytes += size
		p.sent(block, i)
	}
	b.Pass(block)
	return true
}

// Pass moves on to the end of the next block, and takes nothing more from it.
func (b *Batch) Pass(block *Block) {
	b.see(block)
	p := &b.whole
	if last := len(block.Events) - 1; last >= 0 && block.Events[last].Seq > p.Through {
		p.pass(block, last)
	}
	if block.Last > p.Through {
		p.Position, p.Micros = Position{Through: block.Last}, max(p.Micros, block.LastMicros)
	}
}

func (b *Batch) see(block *Block) {
	if b.Seen.IsZero() {
		b.Seen = block.Seen
	}
}

func (b *Batch) take(block *Block, i int) {
	if n := len(b.runs); n > 0 && b.runs[n-1].block == block && b.runs[n-1].to == i {
		b.runs[n-1].to++
		return
	}
	b.runs = append(b.runs, run{block, i, i + 1})
}

// Buffers returns the bytes to write. They are valid until Reset.
func (b *Batch) Buffers() [][]byte {
	b.buffers = b.buffers[:0]
	for _, r := range b.runs {
		b.buffers = append(b.buffers, r.block.Data[r.block.offset(r.from):r.block.offset(r.to)])
	}
	return b.buffers
}

// SmallBuffers is Buffers up to the first large message.
func (b *Batch) SmallBuffers() [][]byte {
	buffers, left := b.Buffers(), b.Small
	for i, buffer := range buffers {
		if left == 0 {
			return buffers[:i]
		}
		buffers[i] = buffer[:min(left, len(buffer))]
		left -= len(buffers[i])
	}
	return buffers
}

// Cut ends the batch with the message in which a write of n bytes stopped. The
// progress holds once the tail has been written too.
func (b *Batch) Cut(n int) (Progress, Tail) {
	var p Progress
	for _, r := range b.runs {
		start := r.block.offset(r.from)
		if size := r.block.offset(r.to) - start; p.Bytes+size <= n {
			p.Events, p.Bytes = p.Events+r.to-r.from, p.Bytes+size
			continue
		}
		stop := start + n - p.Bytes
		i := sort.Search(r.to, func(i int) bool { return r.block.offset(i+1) > stop })
		end := r.block.offset(i + 1)
		p.pass(r.block, i)
		p.Events, p.Bytes = p.Events+i+1-r.from, p.Bytes+end-start
		p.sent(r.block, i)
		return p, r.block.tail(i, end-stop)
	}
	return b.whole, Tail{}
}

// Tail is the part of a message that a write did not take.
type Tail struct {
	Data []byte

	// These find the message again, once Data has been let go of.
	Start    Position
	Length   int // of the whole message
	Deflated bool
	BlockID  uint64
}

func (b *Block) tail(i, size int) Tail {
	const deflatedBit = 0x40
	message := b.Data[b.offset(i):b.offset(i+1)]
	return Tail{
		Data: message[len(message)-size:], BlockID: b.ID,
		Start: b.positionOf(i), Length: len(message), Deflated: message[0]&deflatedBit != 0,
	}
}

// ErrChanged means that a message cannot be ended as it was begun.
var ErrChanged = errors.New("the message has changed since it was begun")

// Tail returns all of a message of which another block gave a tail.
func (b *Block) Tail(lost Tail) (Tail, error) {
	i := b.indexOf(lost.Start)
	if i >= len(b.Events) || b.offset(i+1)-b.offset(i) != lost.Length {
		return Tail{}, ErrChanged
	}
	return b.tail(i, lost.Length), nil
}

// positionOf is the position just before message i.
func (b *Block) positionOf(i int) Position {
	through := b.Events[i].Seq - 1
	return Position{Through: through, Part: i - b.FirstAbove(through)}
}

// indexOf stays within the position's seq, which a redaction may have left with fewer messages.
func (b *Block) indexOf(at Position) int {
	i := b.FirstAbove(at.Through)
	if at.Part > 0 {
		i = min(i+at.Part, b.FirstAbove(at.Through+1))
	}
	return i
}
