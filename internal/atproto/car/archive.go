package car

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/hashes"
	"driftwood.example/driftwood/internal/atproto/prefetch"
)

// Archive is a CAR held in memory, with its blocks indexed. It points into the
// bytes that it was loaded from, and can be loaded again to reuse its memory.
type Archive struct {
	Root cid.CID

	blocks []Section
	// table has the blocks' numbers, from 1, by the hash of their links. Most of it is empty.
	// A map would take longer to fill and to clear than a commit's few blocks take to hash.
	table []uint32
	// lastBytes tells which values a link's last byte takes. Most look-ups are
	// for absent tree nodes, and end here.
	lastBytes [256]bool
}

// Load is a CAR for an archive. After an error the archive is empty.
type Load struct {
	Archive *Archive
	Data    []byte
	Err     error
}

// LoadAll replaces each archive's contents with those of its CAR, and hashes every block. That is faster together than apart.
func LoadAll(loads []Load) {
	batch := hashes.NewBatch()
	defer batch.Release()
	for i := range loads {
		l := &loads[i]
		prefetch.Bytes(loads[min(i+1, len(loads)-1)].Data) // or else each section's length waits for the one before it
		l.Err = l.Archive.split(l.Data)
		for _, block := range l.Archive.blocks {
			batch.Add(block.Data)
		}
	}
	sums := batch.Run()
	for i := range loads {
		l := &loads[i]
		l.Err, sums = cmp.Or(l.Archive.index(sums), l.Err), sums[l.Archive.Len():]
		if l.Err != nil {
			l.Archive.Reset()
		}
	}
}

func (a *Archive) split(data []byte) (err error) {
	a.Reset()
	if a.Root, err = parseHeader(data, true); err == nil {
		_, a.blocks, err = Sections(a.blocks, data)
	}
	return err
}

// index checks the blocks against their sums, and enters them in the table.
func (a *Archive) index(sums []hashes.Sum) error {
	a.table = append(a.table, make([]uint32, 4<<bits.Len(uint(len(a.blocks))))...)
	for i := range a.blocks {
		block := &a.blocks[i]
		if err := block.check(sums[i]); err != nil {
			return err
		}
		a.lastBytes[block.Link[len(block.Link)-1]] = true
		*a.slot(block.Link) = uint32(i + 1)
	}
	return nil
}

// Reset empties the archive and lets go of the bytes that it points into.
func (a *Archive) Reset() {
	clear(a.blocks)
	*a = Archive{blocks: a.blocks[:0], table: a.table[:0]}
}

// Len returns the number of blocks, duplicates included.
func (a *Archive) Len() int { return len(a.blocks) }

// Find returns the block that a link of any kind names.
func (a *Archive) Find(link cid.Link) ([]byte, bool) {
	if len(a.table) == 0 {
		return nil, false
	}
	number := *a.slot(link)
	if number == 0 {
		return nil, false
	}
	return a.blocks[number-1].Data, true
}

// The seeds are secret, so that nobody can mine links for one place.
var digestSeed, linkSeed = rand.Uint64() | 1, maphash.MakeSeed()

func startOf(c *cid.CID) uint64 {
	return bits.ReverseBytes64(binary.LittleEndian.Uint64(c[len(c)-8:]) * digestSeed)
}

// startOfAny hashes all of an unusual link, since one digest can come under any number of codecs.
func startOfAny(link cid.Link) uint64 {
	if c, usual := link.CID(); usual {
		return startOf(&c)
	}
	return maphash.Bytes(linkSeed, link)
}

// slot returns the place in the table that has the link, or else the empty one where it belongs.
func (a *Archive) slot(link cid.Link) *uint32 {
	for i := startOfAny(link); ; i++ {
		slot := &a.table[i&uint64(len(a.table)-1)]
		if *slot == 0 || bytes.Equal(a.blocks[*slot-1].Link, link) {
			return slot
		}
	}
}

// Get returns a CBOR block.
func (a *Archive) Get(c *cid.CID) ([]byte, bool) {
	if !a.lastBytes[c[len(c)-1]] {
		return nil, false
	}
	for i := startOf(c); ; i++ {
		number := a.table[i&uint64(len(a.table)-1)]
		if number == 0 {
			return nil, false
		}
		const cut = len(cid.Prefix)
		if block := &a.blocks[number-1]; string(block.Link[:cut]) == cid.Prefix && bytes.Equal(block.Link[cut:], c[:]) {
			return block.Data, true
		}
	}
}

func cutSection(data []byte) (section, rest []byte, err error) {
	size, width := sectionSize(data)
	data = data[width:]
	if width == 0 || size > uint64(len(data)) {
		return nil, nil, fmt.Errorf("%w: a section is cut short or has a bad length", ErrMalformed)
	}
	return data[:size:size], data[size:], nil
}

// FindBlock returns one CBOR block of a CAR, which need have no root.
func FindBlock(data []byte, c cid.CID) ([]byte, error) {
	_, blocks, err := Sections(nil, data)
	if block, found := Find(blocks, c.Link()); found && cid.Sum(block.Data) == c {
		return block.Data, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: it lacks the block %s", ErrMalformed, c))
}
