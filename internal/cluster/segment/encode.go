package segment

import (
	"bytes"
	"encoding/binary"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
)

// Encoder makes blocks, one after another. The zero value is ready, and is large:
// keep it. It is not safe for concurrent use.
type Encoder struct {
	records  pager
	proofs   treeWriter
	trusting bool
	trees    bool // as in format 3

	parts   event.Parts
	kept    []carBlock
	proof   []carBlock
	numbers blockNumbers
}

type carBlock struct {
	car.Section
	named        bool // its link is the hash of its data, and so can be computed
	proofsBefore int
}

// recordWriter is the stream that has the events' places in the log.
type recordWriter struct {
	streamWriter
	last Event // without its frame
	// alone keeps each event free of links to another's hashes, so that it can be copied as it is.
	alone bool
}

func (w *recordWriter) begin(ev Event) {
	w.signed(ev.Seq - w.last.Seq)
	w.signed(int64(ev.Time - w.last.Time))
	w.signed(ev.Wall - w.last.Wall)
	w.text = binary.LittleEndian.AppendUint32(w.text, ev.ShardKey)
	w.last, w.last.Before, w.last.After = ev, nil, nil
	if w.alone {
		w.floor = len(w.hashes)
	}
}

func (w *recordWriter) finish(dst []byte, c *compressor) []byte {
	w.last = Event{}
	return w.streamWriter.finish(dst, c)
}

// encoded is an event without its frame, and what that added to the records.
type encoded struct {
	Event
	text, hashes []byte
}

func (e encoded) clone() encoded { return encoded{e.Event, bytes.Clone(e.text), bytes.Clone(e.hashes)} }

// Add appends an event to the block. It keeps no reference to the frame.
func (e *Encoder) Add(ev Event) { e.add(ev) }

func (e *Encoder) add(ev Event) (_ encoded, isCommit bool) {
	w := &e.records
	w.begin(ev)
	text, hashes := len(w.text), len(w.hashes)
	e.numbers.reset()
	if isCommit = e.parts.Load(ev.Before, ev.After); isCommit {
		e.addCommit(ev.Before)
	} else {
		w.number(0)
		w.piece(ev.Before, &e.numbers)
		w.piece(ev.After, &e.numbers)
	}
	return encoded{w.last, w.text[text:], w.hashes[hashes:]}, isCommit
}

// addCommit numbers the commit and record blocks first, and lets the records link
// only to those, so that they decode alone.
func (e *Encoder) addCommit(before []byte) {
	e.sortBlocks()
	w := &e.records.streamWriter
	w.number(1 + len(e.kept))
	keptSize := e.number(e.kept, 0)
	w.piece(before, &e.numbers)
	w.piece(e.parts.Head, &e.numbers)
	w.number(len(e.parts.CARHeader) + keptSize)
	w.piece(e.parts.CARHeader, &e.numbers)
	for _, block := range e.kept {
		e.addBlock(w, block)
	}
	w.piece(e.parts.Tail, &e.numbers)

	w = &e.proofs.streamWriter
	w.number(len(e.proof))
	w.number(e.number(e.proof, len(e.kept)))
	written := 0
	writeUntil := func(end int) {
		w.number(end - written)
		for ; written < end; written++ {
			e.addProof(e.proof[written])
		}
	}
	for _, block := range e.kept {
		writeUntil(block.proofsBefore)
	}
	writeUntil(len(e.proof))
}

func (e *Encoder) sortBlocks() {
	e.kept, e.proof = e.kept[:0], e.proof[:0]
	for _, section := range e.parts.Blocks {
		digest, isCBOR := section.Link.CID()
		block := carBlock{Section: section, named: isCBOR && len(section.Data) > 0 && (e.trusting || digest == cid.Sum(section.Data)), proofsBefore: len(e.proof)}
		if e.parts.IsProof(section) {
			e.proof = append(e.proof, block)
		} else {
			e.kept = append(e.kept, block)
		}
	}
}

// number lets links name the blocks, and returns their size in the CAR.
func (e *Encoder) number(blocks []carBlock, first int) (size int) {
	for i, block := range blocks {
		if block.named {
			e.numbers.add(cid.CID(block.Link[len(cid.Prefix):]), first+i)
		}
		size += len(block.Whole)
	}
	return size
}

// addBlock writes a block's data or, after a zero, all of its section.
func (e *Encoder) addBlock(w *streamWriter, block carBlock) {
	if block.named {
		w.piece(block.Data, &e.numbers)
		return
	}
	w.number(0)
	w.piece(block.Whole, &e.numbers)
}

// addProof is addBlock, but in format 3 the lowest bit of the size says whether the block is written as a node.
func (e *Encoder) addProof(block carBlock) {
	switch w := &e.proofs; {
	case !e.trees || !block.named:
		e.addBlock(&w.streamWriter, block)
	case w.load(block.Data):
		w.number(len(block.Data)<<1 | 1)
		w.node(&e.numbers)
	default:
		w.number(len(block.Data) << 1)
		w.runs(block.Data, &e.numbers)
	}
}

// Finish returns the two parts of the block, and starts the next.
func (e *Encoder) Finish() (records, proofs []byte) {
	return e.records.finish(nil, plainText), e.proofs.finish(nil, plainText)
}
