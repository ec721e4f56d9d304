package export

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// A stored block is its CID, its length and its data, padded to the alignment.
const (
	headerSize = len(cid.CID{}) + 4
	alignment  = 4
	// firstRead covers most nodes in one system call.
	firstRead = 1024
)

// slot is a place in the index. It holds 8 bytes where a map would take 20 to 40.
type slot struct {
	// tag is part of a keyed hash of the CID, with the flags below.
	tag uint32
	// offset counts units of alignment.
	offset uint32
}

const (
	flagUsed = 1 << iota
	// flagProved marks a node whose whole subtree is well-formed and present.
	flagProved
	flagBits = iota
)

// nodeStore holds nodes and commits on disk, behind an open-addressed index.
// Slot numbers stay valid until the next put.
type nodeStore struct {
	file   *scratch
	seed   maphash.Seed
	slots  []slot // a power of two
	count  int
	buffer []byte
}

func newNodeStore(file *scratch) *nodeStore {
	return &nodeStore{file: file, seed: maphash.MakeSeed(), slots: make([]slot, 1024)}
}

func (s *nodeStore) tagOf(c cid.CID) uint32 {
	return uint32(maphash.Comparable(s.seed, c))<<flagBits | flagUsed
}

// get returns a block, read into the buffer, and its slot. If the block is nil,
// the slot is the free one where it belongs.
func (s *nodeStore) get(c cid.CID, buffer *[]byte) (int, []byte, error) {
	tag, mask := s.tagOf(c), len(s.slots)-1
	for i := int(tag>>flagBits) & mask; ; i = (i + 1) & mask {
		switch s.slots[i].tag &^ flagProved {
		case 0:
			return i, nil, nil
		case tag:
			stored, err := s.read(int64(s.slots[i].offset)*alignment, buffer)
			if err != nil {
				return 0, nil, fmt.Errorf("reading a stored node: %w", err)
			}
			if cid.CID(stored) == c {
				return i, stored[headerSize:], nil
			}
		}
	}
}

func (s *nodeStore) read(offset int64, buffer *[]byte) ([]byte, error) {
	start := slices.Grow((*buffer)[:0], firstRead)[:min(firstRead, s.file.size-offset)]
	if err := s.file.read(start, offset); err != nil {
		return nil, err
	}
	size := headerSize + int(binary.LittleEndian.Uint32(start[len(cid.CID{}):]))
	*buffer = slices.Grow(start, max(0, size-len(start)))[:size]
	if size <= len(start) {
		return *buffer, nil
	}
	return *buffer, s.file.read((*buffer)[len(start):], offset+int64(len(start)))
}

func (s *nodeStore) put(c cid.CID, block []byte, limit limits) error {
	i, known, err := s.get(c, &s.buffer)
	if err != nil || known != nil {
		return err
	}
	if s.count == limit.nodes || s.file.size+int64(len(block)) > limit.nodeBytes {
		return fmt.Errorf("%w: over %d tree nodes, or %d bytes of them", ErrTooLarge, limit.nodes, limit.nodeBytes)
	}
	offset := s.file.size
	s.buffer = binary.LittleEndian.AppendUint32(append(s.buffer[:0], c[:]...), uint32(len(block)))
	s.buffer = append(append(s.buffer, block...), make([]byte, -len(block)&(alignment-1))...)
	if err := s.file.append(s.buffer); err != nil {
		return fmt.Errorf("storing a node: %w", err)
	}
	s.slots[i] = slot{tag: s.tagOf(c), offset: uint32(offset / alignment)}
	s.count++
	if s.count > len(s.slots)/8*7 {
		s.grow()
	}
	return nil
}

func (s *nodeStore) grow() {
	slots := make([]slot, 2*len(s.slots))
	mask := len(slots) - 1
	for _, old := range s.slots {
		if old.tag == 0 {
			continue
		}
		i := int(old.tag>>flagBits) & mask
		for slots[i].tag != 0 {
			i = (i + 1) & mask
		}
		slots[i] = old
	}
	s.slots = slots
}

func (s *nodeStore) proved(i int) bool { return s.slots[i].tag&flagProved != 0 }
func (s *nodeStore) markProved(i int)  { s.slots[i].tag |= flagProved }
func (s *nodeStore) clearProved(i int) { s.slots[i].tag &^= flagProved }
