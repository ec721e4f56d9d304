package segment

import (
	"cmp"
	"encoding/binary"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/cluster/model"
)

type decoder struct {
	records           streamReader
	proofs            treeReader
	withProofs, trees bool
	frames            frames
	event             Event
	pending           []pendingEvent
}

// pendingEvent waits for the hashes of its frame.
type pendingEvent struct {
	Event
	start, slot, end int // in the frames' data
}

// pendingBytes of frames fill the lanes, and stay in the processor's cache.
const pendingBytes = 128 << 10

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode visits the events that an Encoder was given and that lie in a cover, in order. If proofs is nil,
// commits come without them. An event's frame is valid only during its visit.
func Decode(records, proofs []byte, cover model.Cover, visit func(Event) error) error {
	return Block{}.Decode(records, proofs, func(ev *Event) bool { return cover.Has(ev.ShardKey) }, visit)
}

// Decode is Decode for a block of a segment. Wanted, which may be nil, sees each event before it has its frame, and some way ahead of the visits.
func (b Block) Decode(records, proofs []byte, wanted func(*Event) bool, visit func(Event) error) (err error) {
	if b.paged { // damage must show before the first visit
		if _, err = cutChecksum(records); err != nil {
			return err
		}
	}
	return decode(records, proofs, b.paged, wanted, visit)
}

func decode(records, proofs []byte, paged bool, wanted func(*Event) bool, visit func(Event) error) (err error) {
	d := decoders.Get().(*decoder)
	defer func() {
		d.records.hashes, d.proofs.hashes, d.proofs.ends = nil, nil, nil
		decoders.Put(d)
	}()
	if d.withProofs, d.trees, d.proofs.text, d.proofs.failed = proofs != nil, paged, nil, false; d.withProofs && d.trees {
		err = d.proofs.openTrees(proofs)
	} else if d.withProofs {
		err = d.proofs.open(proofs)
	}
	for more := true; more && err == nil; more = len(records) > 0 {
		part := records
		records = nil
		if paged {
			part, records = cutPage(part)
		}
		err = d.part(part, wanted, visit)
	}
	err = cmp.Or(d.flush(visit), err) // the events before a fault are sound
	if err == nil && len(d.proofs.text) > 0 {
		return ErrCorrupt
	}
	return err
}

func (d *decoder) part(records []byte, wanted func(*Event) bool, visit func(Event) error) error {
	if err := d.records.open(records); err != nil {
		return err
	}
	ev := &d.event
	for *ev = (Event{}); len(d.records.text) > 0; {
		slot := d.read(ev)
		if d.records.failed || d.proofs.failed || !d.frames.lastIsClosed() {
			d.frames.dropLast()
			return ErrCorrupt
		}
		if wanted != nil && !wanted(ev) {
			d.frames.dropLast()
			continue
		}
		d.pending = append(d.pending, pendingEvent{*ev, d.frames.last.data, slot, len(d.frames.data)})
		if len(d.frames.data) < pendingBytes {
			continue
		}
		if err := d.flush(visit); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) flush(visit func(Event) error) error {
	defer d.forget()
	if !d.frames.fill() {
		return ErrCorrupt
	}
	for i := range d.pending {
		p := &d.pending[i]
		ev := p.Event
		ev.Before, ev.After = d.frames.data[p.start:p.slot:p.slot], d.frames.data[p.slot:p.end:p.end]
		if err := visit(ev); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) forget() {
	d.frames.reset()
	d.pending = d.pending[:0]
}

// read moves ev on to the next event, and returns where the seq belongs in the frames' data.
func (d *decoder) read(ev *Event) (slot int) {
	r, f := &d.records, &d.frames
	ev.Seq += r.signed()
	ev.Time += time.Duration(r.signed())
	ev.Wall += r.signed()
	if key := r.take(4); key != nil {
		ev.ShardKey = binary.LittleEndian.Uint32(key)
	}
	f.begin()
	kept := r.number() - 1
	r.piece(f, r.number())
	slot = len(f.data)
	r.piece(f, r.number())
	if kept >= 0 {
		d.readCAR(kept)
		r.piece(f, r.number())
	}
	return slot
}

func (d *decoder) readCAR(kept int) {
	r, f := &d.records, &d.frames
	size, proofs := r.number(), 0
	if d.withProofs {
		proofs = d.proofs.number()
		size += d.proofs.number()
	}
	if kept > len(r.text) || proofs > len(d.proofs.text) {
		r.fail()
		return
	}
	f.addBlocks(kept + proofs)
	f.data = cbor.AppendBytesHead(f.data, size)
	end := len(f.data) + size
	r.piece(f, r.number())
	nextProof := kept
	for number := range kept {
		nextProof = d.readProofs(nextProof)
		readBlock(r, f, number, r.number(), r.piece)
	}
	if d.readProofs(nextProof) != kept+proofs || len(f.data) != end {
		r.fail()
	}
}

// readProofs reads the proof's blocks that stand next, and returns the number of the one after them.
func (d *decoder) readProofs(first int) (next int) {
	if !d.withProofs {
		return first
	}
	next = first + d.proofs.number()
	if next > len(d.frames.lastBlocks()) {
		d.proofs.fail()
		return first
	}
	for number := first; number < next; number++ {
		r, size := &d.proofs.streamReader, d.proofs.number()
		switch {
		case !d.trees:
			readBlock(r, &d.frames, number, size, r.piece)
		case size&1 == 0:
			readBlock(r, &d.frames, number, size>>1, r.piece)
		default:
			readBlock(r, &d.frames, number, size>>1, d.proofs.node)
		}
	}
	return next
}

func readBlock(r *streamReader, f *frames, number, size int, readData func(*frames, int)) {
	if size == 0 {
		r.piece(f, r.number())
		return
	}
	f.data = append(car.AppendSectionHead(f.data, size), make([]byte, digestSize)...)
	start, firstHole := len(f.data), len(f.holes)
	readData(f, size)
	f.endBlock(number, start, firstHole)
}
