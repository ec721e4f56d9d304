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
	// Buffer is where the file is built, if half its capacity is enough. It may be nil.
	Buffer []byte

	encoder         Encoder
	open            Block
	blocks          []Block
	keys            []byte
	records, proofs []byte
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
	if w.records == nil {
		half := cap(w.Buffer) / 2
		w.records, w.proofs = w.Buffer[:0:half], w.Buffer[half:half]
	}
	records, proofs := w.encoder.finishInto(w.records, w.proofs)
	w.open.Records.Length, w.open.Proofs.Length = uint32(len(records)-len(w.records)), uint32(len(proofs)-len(w.proofs))
	w.records, w.proofs, w.blocks, w.open = records, proofs, append(w.blocks, w.open), Block{}
}

// Finish returns the segment, and starts the next. It is made where its larger part lies, so that little more memory is touched.
func (w *Writer) Finish() []byte {
	if w.open.Count > 0 {
		w.endBlock()
	}
	head := append(encodeIndex(w.blocks), appendChecksum(w.keys, 0)...)
	var file []byte
	if len(w.records) > len(w.proofs) {
		file = append(slices.Insert(w.records, 0, head...), w.proofs...)
	} else {
		before := len(head) + len(w.records)
		file = slices.Grow(w.proofs, before)[:before+len(w.proofs)]
		copy(file[before:], w.proofs)
		copy(file[copy(file, head):], w.records)
	}
	w.blocks, w.keys, w.records, w.proofs, w.Buffer = nil, nil, nil, nil, nil
	return file
}
