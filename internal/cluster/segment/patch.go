package segment

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// ErrNoPatch means that a file is to be written from its events: it has no guide, its notices would not be rare, they
// do not fit, much room would be wasted, or a collection that the guide only names may have lost its last event.
var ErrNoPatch = errors.New("the segment cannot be patched")

// A patch fills at most littlePadding with zeros, and one byte in paddingShare besides.
const littlePadding, paddingShare = 64 << 10, 8

// Patch turns a file into one with the events that a redactor leaves. Each block keeps its place, so the others keep their bytes.
type Patch struct {
	*Index // of the new file

	edits   []edit
	blocks  []patchedBlock
	padding int
}

type edit struct {
	offset uint32
	data   []byte
}

type patchedBlock struct{ records, proofs []byte }

// NewPatch reads only the head, the own guide and the blocks that may change. It calls changed with each event of those, and
// carry for the guide that the new file is to carry, which may be nil. Each block is computed in a call of run. It trusts as a Writer may.
func NewPatch(size uint32, read func(Span) ([]byte, error), r Redactor, changed func(Event), carry func() *GuideDraft, run func(func())) (*Patch, error) {
	x, err := readIndex(size, read)
	if err != nil {
		return nil, err
	} else if !x.Own.Exists() {
		return nil, ErrNoPatch
	}
	guide, guideErr := ReadWholeGuide(x.Own, read)
	keys, keysErr := readSound(read, x.Keys)
	locator, err := readSound(read, x.Locator)
	if err = errors.Join(guideErr, keysErr, err); err != nil {
		return nil, err
	}
	matching, _ := x.Matching(keys, r.MayCover) // they are sound
	p, w, locator := &Patch{Index: x}, &Writer{Trusting: true}, slices.Clone(locator[:len(locator)-crc32.Size])
	var notices []Event
	thinned := map[string]bool{} // the topics that lose events
	redact := func(ev Event) error {
		was := ev
		redacted, err := Redact(r, &ev)
		if redacted {
			notices = append(notices, ev.clone())
			w.about.load(&was)
			for _, name := range w.about.topics {
				thinned[string(name)] = true
			}
		}
		w.add(ev)
		changed(ev)
		return err
	}
	for i, b := range x.Blocks {
		if _, matches := slices.BinarySearch(matching, i); !matches {
			w.keys = append(w.keys, keys[len(w.keys):][:keySize*b.Count]...)
			continue
		}
		entries := locator[(len(w.keys)/keySize+pageEvents-1)/pageEvents*entrySize:]
		records, recordsErr := read(b.Records)
		proofs, err := read(b.Proofs)
		if err = errors.Join(recordsErr, err); err == nil {
			run(func() {
				w.start()
				if err = b.Decode(records, proofs, nil, redact); err == nil {
					err = p.replace(b, w, entries)
				}
			})
		}
		if err != nil {
			return nil, err
		} else if len(notices) > fewEvents+len(keys)/keySize/rareShare {
			return nil, ErrNoPatch
		}
	}
	if slices.ContainsFunc(guide.Topics, func(t Topic) bool { return t.Unguided && thinned[t.Name] && w.lister.topics[t.Name] == nil }) {
		return nil, ErrNoPatch
	}
	var own *GuideDraft
	run(func() { own, err = guide.patch(notices) })
	if err != nil {
		return nil, err
	}
	p.edits = append(p.edits, edit{x.Locator.Offset, codec.AppendChecksum(locator, 0)})
	return p, p.replaceGuides(own, carry())
}

// replace puts a writer's open block in the place of another, and its pages in the locator's entries.
func (p *Patch) replace(old Block, w *Writer, entries []byte) error {
	padding := w.endBlock(&old)
	if padding < 0 {
		return ErrNoPatch
	}
	for i, start := range w.starts {
		binary.LittleEndian.PutUint32(entries[i*entrySize:], old.Records.Offset+start)
	}
	b := patchedBlock{w.encoder.records.data, w.proofs}
	p.edits = append(p.edits, edit{old.Records.Offset, b.records}, edit{old.Proofs.Offset, b.proofs})
	p.blocks, p.padding, w.starts = append(p.blocks, b), p.padding+padding, nil
	return nil
}

// replaceGuides fills the own guide up, so that no byte of the old ones is left.
func (p *Patch) replaceGuides(own, carried *GuideDraft) (err error) {
	start := p.Own.Offset
	var first, second []byte
	first, p.Own = own.appendTo(nil)
	second, p.Carried = carried.appendTo(nil)
	spare := max(int(p.Size-start)-len(first)-len(second), 0)
	if p.padding+spare > littlePadding+int(p.Size)/paddingShare {
		return ErrNoPatch
	}
	first = codec.AppendChecksum(append(first[:len(first)-crc32.Size], make([]byte, spare)...), int(p.Own.HeadSize))
	p.Own.Size = uint32(len(first))
	index := p.encode()
	p.edits = append(p.edits, edit{0, index}, edit{start, append(first, second...)})
	p.Index, err = ParseIndex(index)
	return err
}

// Apply takes the old file in a buffer of the new one's size.
func (p *Patch) Apply(file []byte) {
	for _, e := range p.edits {
		copy(file[e.offset:], e.data)
	}
}

// Walk visits the events of the blocks that the patch replaces, as they come out of its edits.
func (p *Patch) Walk(visit func(Event) error) (err error) {
	for i := 0; i < len(p.blocks) && err == nil; i++ {
		err = Block{paged: true}.Decode(p.blocks[i].records, p.blocks[i].proofs, nil, visit)
	}
	return err
}
