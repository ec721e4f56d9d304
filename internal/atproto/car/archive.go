package car

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/hashes"
	"driftwood.example/driftwood/internal/atproto/prefetch"
)

// Archive is a CAR held in memory, with its blocks indexed. It points into the
// bytes that it was loaded from, and can be loaded again to reuse its memory.
type Archive struct {
	Root cid.CID

	blocks []Block // sorted by compareLinks
	// lastBytes tells which values a link's last byte takes. Most look-ups are
	// for absent tree nodes, and end here.
	lastBytes [256]bool
}

// Load replaces the contents with those of a CAR, and hashes every block.
func (a *Archive) Load(data []byte) error {
	loads := []Load{{Archive: a, Data: data}}
	LoadAll(loads)
	return loads[0].Err
}

// Load is a CAR for an archive. After an error the archive is empty.
type Load struct {
	Archive *Archive
	Data    []byte
	Err     error
}

// LoadAll is Archive.Load for many, faster together than apart.
func LoadAll(loads []Load) {
	batch := hashes.NewBatch()
	defer batch.Release()
	for i := range loads {
		l := &loads[i]
		prefetch.Bytes(l.Data) // or else each section's length waits for the one before it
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

func (a *Archive) split(data []byte) error {
	a.Reset()
	section, data, err := cutSection(data)
	if err != nil {
		return err
	}
	if a.Root, err = parseHeader(section); err != nil {
		return err
	}
	for len(data) > 0 {
		if section, data, err = cutSection(data); err != nil {
			return err
		}
		block, err := cutBlock(section)
		if err != nil {
			return err
		}
		a.blocks = append(a.blocks, block)
	}
	return nil
}

// index checks the blocks against their sums, and sorts them.
func (a *Archive) index(sums []hashes.Sum) error {
	for i := range a.blocks {
		block := &a.blocks[i]
		if err := block.check(sums[i]); err != nil {
			return err
		}
		a.lastBytes[block.Link[len(block.Link)-1]] = true
	}
	slices.SortFunc(a.blocks, func(x, y Block) int { return compareLinks(x.Link, y.Link) })
	return nil
}

// Reset empties the archive and lets go of the bytes that it points into.
func (a *Archive) Reset() {
	clear(a.blocks)
	*a = Archive{blocks: a.blocks[:0]}
}

// Len returns the number of blocks, duplicates included.
func (a *Archive) Len() int { return len(a.blocks) }

// Find returns the block that a link of any kind names.
func (a *Archive) Find(link cid.Link) ([]byte, bool) {
	// Unlike slices.BinarySearchFunc, this lets the link stay on the caller's stack.
	i, ok := sort.Find(len(a.blocks), func(i int) int { return compareLinks(link, a.blocks[i].Link) })
	if !ok {
		return nil, false
	}
	return a.blocks[i].Data, true
}

// Get returns a CBOR block.
func (a *Archive) Get(c *cid.CID) ([]byte, bool) {
	if !a.lastBytes[c[len(c)-1]] {
		return nil, false
	}
	return a.Find(c.Append(make([]byte, 0, cid.BinarySize)))
}

// compareLinks looks at the last byte first, since links share their first ones.
func compareLinks(a, b cid.Link) int {
	if order := cmp.Compare(a[len(a)-1], b[len(b)-1]); order != 0 {
		return order
	}
	return bytes.Compare(a, b)
}

func cutSection(data []byte) (section, rest []byte, err error) {
	size, width := sectionSize(data)
	if data = data[width:]; width == 0 || size > uint64(len(data)) {
		return nil, nil, fmt.Errorf("%w: a section is cut short or has a bad length", ErrMalformed)
	}
	return data[:size:size], data[size:], nil
}

// FindBlock returns one CBOR block of a CAR, which need have no root.
func FindBlock(data []byte, c cid.CID) ([]byte, error) {
	_, data, err := cutSection(data)
	for err == nil && len(data) > 0 {
		var section []byte
		section, data, err = cutSection(data)
		if block, invalid := parseBlock(section); invalid == nil && bytes.Equal(block.Link, c.Link()) {
			return block.Data, nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: it lacks the block %s", ErrMalformed, c))
}
