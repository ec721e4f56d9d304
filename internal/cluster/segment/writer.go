package segment

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// blockBytes is the size of the frames at which a block ends.
const blockBytes = 2 << 20

// Each part of a block has slack, since a notice can be a little longer than the event that it replaces.
const slack = 96

// Writer builds a segment in memory. The zero value is ready. The same events
// always give the same bytes. It is not safe for concurrent use.
type Writer struct {
	// Buffer is where the file is built, if half its capacity is enough. It may be nil.
	Buffer []byte
	// Unguided writes format 2, as the releases before the sixth did.
	Unguided bool
	// Trusting takes each block's link for its hash, which saves a sixth of the time. The caller must
	// read the file back, and write it again without this if it differs.
	Trusting bool
	// Carried is a guide to earlier segments, or nil.
	Carried *GuideDraft

	encoder Encoder
	about   about
	lister  lister
	open    Block
	blocks  []Block
	keys    []byte
	starts  []uint32 // of the locator's pages, among the records
	proofs  []byte
}

// Add appends an event, whose seq is above the last one's. It keeps no reference to the frame.
func (w *Writer) Add(ev Event) {
	if len(w.keys) == 0 {
		w.start()
	}
	w.add(ev)
	if w.open.FrameBytes >= blockBytes {
		w.endBlock(nil)
	}
}

func (w *Writer) start() {
	records, half := &w.encoder.records, cap(w.Buffer)/2
	w.encoder.trusting, w.encoder.trees = w.Trusting, !w.Unguided
	records.data, records.pages, records.alone, w.proofs = w.Buffer[:0:half], nil, !w.Unguided, w.Buffer[half:half]
}

func (w *Writer) add(ev Event) {
	records, b := &w.encoder.records, &w.open
	if b.Count == 0 {
		b.First, b.Records.Offset = ev.Seq, uint32(len(records.data))
	}
	if len(w.keys)/keySize%pageEvents == 0 && !w.Unguided {
		records.end()
		w.starts = append(w.starts, uint32(len(records.data)))
	}
	if added, isCommit := w.encoder.add(ev); !w.Unguided {
		if isCommit {
			w.about.loadCommit(&w.encoder.parts)
		} else {
			w.about.load(&ev)
		}
		w.lister.add(added, &w.about)
	}
	w.keys = binary.LittleEndian.AppendUint32(w.keys, ev.ShardKey)
	b.Last, b.LastTime, b.LastWall = ev.Seq, ev.Time, ev.Wall
	b.Count++
	b.FrameBytes += uint32(len(ev.Before) + len(ev.After))
}

// endBlock gives the parts the lengths of those of a block that it replaces, and returns how much of that is padding, or -1 if they do not fit.
func (w *Writer) endBlock(replaced *Block) (padding int) {
	records, b, proofsStart := &w.encoder.records, &w.open, len(w.proofs)
	if w.Unguided {
		records.data, w.proofs = records.finish(records.data, plainText), w.encoder.proofs.finish(w.proofs, plainText)
	} else {
		records.end()
		w.proofs = w.encoder.proofs.finishTrees(w.proofs)
		spareRecords, spareProofs := slack, slack
		if replaced != nil {
			spareRecords = int(b.Records.Offset+replaced.Records.Length) - len(records.data) - len(blockEnd) - crc32.Size
			spareProofs = proofsStart + int(replaced.Proofs.Length) - len(w.proofs)
		}
		var fits bool
		if w.proofs, fits = pad(w.proofs, proofsStart, spareProofs); !fits || !records.padLast(spareRecords) {
			return -1
		}
		records.data, records.pages = codec.AppendChecksum(append(records.data, blockEnd...), int(b.Records.Offset)), records.pages[:0]
		padding = spareRecords + spareProofs
	}
	b.Records.Length, b.Proofs.Length = uint32(len(records.data))-b.Records.Offset, uint32(len(w.proofs)-proofsStart)
	w.blocks, w.open = append(w.blocks, *b), Block{}
	return padding
}

// Finish returns the segment, and starts the next. It is made where its larger part lies, so that little more memory is touched.
func (w *Writer) Finish() []byte {
	if w.open.Count > 0 {
		w.endBlock(nil)
	}
	x, records := Index{Blocks: w.blocks, version: formatVersion}, &w.encoder.records
	if w.Unguided {
		x.version = unguidedVersion
	}
	head := append(x.encode(), codec.AppendChecksum(w.keys, 0)...)
	recordBytes := len(records.data)
	if !w.Unguided {
		start, first := len(head), uint32(len(head))+locatorSize(uint32(len(w.keys)/keySize))
		for _, offset := range append(w.starts, uint32(recordBytes)) {
			head = binary.LittleEndian.AppendUint32(head, first+offset)
		}
		head = codec.AppendChecksum(head, start)
	}
	var file []byte
	if len(records.data) > len(w.proofs) {
		file = append(slices.Insert(records.data, 0, head...), w.proofs...)
	} else {
		before := len(head) + len(records.data)
		file = slices.Grow(w.proofs, before)[:before+len(w.proofs)]
		copy(file[before:], w.proofs)
		copy(file[copy(file, head):], records.data)
	}
	file, x.Own = w.lister.finish(recordBytes, records).appendTo(file)
	file, x.Carried = w.Carried.appendTo(file)
	copy(file, x.encode())
	w.blocks, w.keys, w.proofs, w.Buffer, w.Carried, w.lister, records.data, records.pages = nil, nil, nil, nil, nil, lister{}, nil, nil
	w.starts = nil
	return file
}
