// Package block holds events in the form in which they go to consumers: framed
// once, WebSocket header included, and shared by all. It does no I/O.
package block

import (
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Block is the messages of every event in Cover with a seq above After, up to
// Last. It is never modified once it is shared.
type Block struct {
	After, Last model.Seq
	Data        []byte `cbor:"-"` // travels as an attachment
	Events      []Event
	Cover       model.Cover
	Detail      model.Detail `cbor:",omitempty"`
	Omitted     int          // bytes of the whole feed that Cover and Detail leave out
	// Redactions is how many had been made when the events were read. It shows them all.
	Redactions uint64 `cbor:",omitempty"`
	// Seen is when this edge learnt of the events.
	Seen time.Time `cbor:"-"`
}

// Event describes one message in a block's Data.
type Event struct {
	_        struct{} `cbor:",toarray"`
	Seq      model.Seq
	Time     time.Duration // log time
	End      uint32        // the offset just past the message
	ShardKey uint32
	// Micros is the event's time in Unix microseconds, and its op i has Micros+i, which
	// is below the next event's. In a block from before the upgrade it is 0: see model.Untimed.
	Micros int64
}

// Selection is the part of the log that the block holds.
func (b *Block) Selection() model.Selection { return model.Selection{Cover: b.Cover, Detail: b.Detail} }

// Frame returns event i without its WebSocket header.
func (b *Block) Frame(i int) []byte {
	message := b.Data[b.offset(i):b.offset(i+1)]
	switch message[1] { // a length, or the mark of a longer one
	case 126:
		return message[4:]
	case 127:
		return message[10:]
	}
	return message[2:]
}

// Size is about how much memory the block takes.
func (b *Block) Size() int64 {
	const blockSize, eventSize = 128, 32
	return int64(blockSize + cap(b.Data) + eventSize*cap(b.Events))
}

// FirstAbove returns the index of the first event above a seq.
func (b *Block) FirstAbove(seq model.Seq) int {
	return sort.Search(len(b.Events), func(i int) bool { return b.Events[i].Seq > seq })
}

// offset is where event i starts, and so where the one before it ends.
func (b *Block) offset(i int) int {
	if i == 0 {
		return 0
	}
	return int(b.Events[i-1].End)
}
