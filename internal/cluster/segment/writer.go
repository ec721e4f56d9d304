package segment

import (
	"encoding/binary"
	"slices"
)

// blockBytes is the size of the frames at which a block ends.
const blockBytes = 2 << 20

// Writer builds a segment in memory. The zero value is ready. The same events
// always give the same bytes. It is not safe for concurrent use.
type Writer struct {
	// Buffer is where the file is built, for as long as that has the capacity. It may be nil.
	Buffer []byte

	encoder Encoder
	open    Block
	blocks  []Block
	keys    []byte
	records [][]byte
}

// Add appends an event, whose seq is above the last one's. It keeps no reference to the frame.
func (w *Writer) Add(ev Event) {
	w.encoder.Add(ev)
	w.keys = binary.LittleEndian.AppendUint32(w.keys, ev.ShardKey)
	b := &w.open
	if b.Count == 0 {
		b.First = ev.Seq
	}
	b.Last, b.LastTime, b.LastWall = ev.Seq, ev.Time, ev.Wall
	b.Count++
	b.FrameBytes += uint32(len(ev.Before) + len(ev.After))
	if b.FrameBytes >= blockBytes {
		w.endBlock()
	}
}

func (w *Writer) endBlock() {
	records, buffer := w.encoder.finishInto(w.Buffer)
	proofs := buffer[len(w.Buffer):]
	w.records, w.Buffer = append(w.records, records), buffer
	w.open.Records.Length, w.open.Proofs.Length = uint32(len(records)), uint32(len(proofs))
	w.blocks, w.open = append(w.blocks, w.open), Block{}
}

// Finish returns the segment, and starts the next.
func (w *Writer) Finish() []byte {
	if w.open.Count > 0 {
		w.endBlock()
	}
	parts := append([][]byte{encodeIndex(w.blocks), appendChecksum(w.keys, 0)}, w.records...)
	before := 0
	for _, part := range parts {
		before += len(part)
	}
	file := slices.Grow(w.Buffer, before)[:before+len(w.Buffer)]
	copy(file[before:], w.Buffer) // the proofs move up
	rest := file
	for _, part := range parts {
		rest = rest[copy(rest, part):]
	}
	w.blocks, w.keys, w.records, w.Buffer = nil, nil, nil, nil
	return file
}
