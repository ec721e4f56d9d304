package block

import (
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// maxRuns is the most buffers that one writev takes.
	maxRuns = 1024
	// maxScan ends a batch for a shard that has few events.
	maxScan = 4 << 20
)

// Batch is the messages of one write to one consumer. It refers to blocks and
// copies nothing. It is reused, and is not safe for concurrent use.
type Batch struct {
	Shard model.Shard
	Limit int // in bytes; a first message may exceed it

	// Seen is that of the first block, and Full is set if an event did not fit.
	Seen time.Time
	Full bool

	whole   Progress
	runs    []run
	buffers [][]byte
}

// run is the events of a block from one index up to, but without, another.
type run struct {
	block    *Block
	from, to int
}

// Progress is how far a write takes a consumer.
type Progress struct {
	Through       model.Seq
	Time          time.Duration // log time of the last event passed; 0 if none was
	Events, Bytes int
	Scanned       int // Bytes, and those of other shards that were passed over
}

// Reset lets go of every block, and begins a batch of the events above after.
func (b *Batch) Reset(after model.Seq) {
	clear(b.runs)
	clear(b.buffers)
	*b = Batch{Shard: b.Shard, Limit: b.Limit, whole: Progress{Through: after}, runs: b.runs[:0], buffers: b.buffers[:0]}
}

// Add takes events from the next block, and reports whether there is room for more.
func (b *Batch) Add(block *Block) bool {
	if b.Seen.IsZero() {
		b.Seen = block.Seen
	}
	p := &b.whole
	for i := block.firstAbove(p.Through); i < len(block.Events); i++ {
		ev, size := &block.Events[i], block.offset(i+1)-block.offset(i)
		if b.Full = p.Scanned >= maxScan || len(b.runs) == maxRuns || (p.Bytes > 0 && p.Bytes+size > b.Limit); b.Full {
			return false
		}
		if b.Shard.Has(ev.ShardKey) {
			b.take(block, i)
			p.Events++
			p.Bytes += size
		}
		p.Through, p.Time, p.Scanned = ev.Seq, ev.Time, p.Scanned+size
	}
	p.Through = max(p.Through, block.Last)
	return true
}

func (b *Batch) take(block *Block, i int) {
	if n := len(b.runs); n > 0 && b.runs[n-1].block == block && b.runs[n-1].to == i {
		b.runs[n-1].to++
		return
	}
	b.runs = append(b.runs, run{block, i, i + 1})
}

// TakeRest makes the batch those events of another, of the whole feed, that are above after.
func (b *Batch) TakeRest(other *Batch, after model.Seq) {
	b.Reset(after)
	p := &b.whole
	for _, r := range other.runs {
		if r.from = max(r.from, r.block.firstAbove(after)); r.from >= r.to {
			continue
		}
		if len(b.runs) == 0 {
			b.Seen = r.block.Seen
		}
		b.runs = append(b.runs, r)
		p.Time, p.Events, p.Bytes = other.whole.Time, p.Events+r.to-r.from, p.Bytes+r.block.offset(r.to)-r.block.offset(r.from)
	}
	p.Through, p.Scanned = max(after, other.whole.Through), p.Bytes
}

// Len is the batch's size in bytes.
func (b *Batch) Len() int { return b.whole.Bytes }

// Buffers returns the bytes to write. They are valid until Reset.
func (b *Batch) Buffers() [][]byte {
	b.buffers = b.buffers[:0]
	for _, r := range b.runs {
		b.buffers = append(b.buffers, r.block.Data[r.block.offset(r.from):r.block.offset(r.to)])
	}
	return b.buffers
}

// Tail is the part of a message that a write did not take.
type Tail struct {
	Data []byte
	Pins int64 // how much memory a reference to Data keeps alive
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
		ev := r.block.Events[i]
		p.Through, p.Time, p.Events, p.Bytes = ev.Seq, ev.Time, p.Events+i+1-r.from, p.Bytes+int(ev.End)-start
		p.Scanned = b.whole.Scanned * p.Bytes / b.whole.Bytes
		return p, Tail{Data: r.block.Data[stop:ev.End], Pins: r.block.Size()}
	}
	return b.whole, Tail{}
}
