package export

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// The records that arrived and the records that the tree wants are two lists on
// disk, each split by fingerprint into partitions that are joined one at a time.
const (
	partitions = 256
	chunkSize  = 3 << 9

	fingerprintSize = 8
	wantSize        = fingerprintSize + 4
)

// spill is a partitioned list of entries of one size that divides chunkSize.
// Full chunks go to disk, so a small repository writes none.
type spill struct {
	file    *scratch
	scanned [chunkSize]byte
	parts   [partitions]struct {
		chunks []int64
		tail   []byte
	}
}

func (s *spill) append(fingerprint uint64, entry []byte) error {
	part := &s.parts[fingerprint%partitions]
	part.tail = append(part.tail, entry...)
	if len(part.tail) < chunkSize {
		return nil
	}
	chunk := part.tail
	part.chunks, part.tail = append(part.chunks, s.file.size), part.tail[:0]
	if err := s.file.append(chunk); err != nil {
		return fmt.Errorf("storing a list of records: %w", err)
	}
	return nil
}

func (s *spill) isEmpty(partition int) bool {
	return len(s.parts[partition].chunks)+len(s.parts[partition].tail) == 0
}

func (s *spill) scan(partition, entrySize int, visit func(entry []byte)) error {
	visitAll := func(entries []byte) {
		for entry := range slices.Chunk(entries, entrySize) {
			visit(entry)
		}
	}
	visitAll(s.parts[partition].tail)
	chunk := s.scanned[:]
	for _, offset := range s.parts[partition].chunks {
		if err := s.file.read(chunk, offset); err != nil {
			return fmt.Errorf("reading a list of records: %w", err)
		}
		visitAll(chunk)
	}
	return nil
}

// fingerprints lists the blocks that have arrived, by a 64-bit hash with a secret
// seed. At the limit of blocks, a missing record passes for present with a
// probability under 1e-11.
type fingerprints struct {
	spill
	seed maphash.Seed
}

func newFingerprints(file *scratch) *fingerprints {
	return &fingerprints{spill: spill{file: file}, seed: maphash.MakeSeed()}
}

func (f *fingerprints) add(block cid.Link) error {
	fingerprint := maphash.Bytes(f.seed, block)
	return f.append(fingerprint, binary.LittleEndian.AppendUint64(make([]byte, 0, fingerprintSize), fingerprint))
}

// wantList lists the records that a walk has met, each with its node's slot.
type wantList struct {
	spill
	present *fingerprints
}

func (w *wantList) add(record cid.Link, node int) error {
	fingerprint := maphash.Bytes(w.present.seed, record)
	entry := binary.LittleEndian.AppendUint64(make([]byte, 0, wantSize), fingerprint)
	return w.append(fingerprint, binary.LittleEndian.AppendUint32(entry, uint32(node)))
}

// findMissing reports the node of each wanted record that has not arrived.
func (w *wantList) findMissing(yield func() error, report func(node int)) error {
	arrived := map[uint64]struct{}{}
	for partition := range partitions {
		if w.isEmpty(partition) {
			continue
		}
		if err := yield(); err != nil {
			return err
		}
		clear(arrived)
		err := w.present.scan(partition, fingerprintSize, func(entry []byte) {
			arrived[binary.LittleEndian.Uint64(entry)] = struct{}{}
		})
		if err != nil {
			return err
		}
		err = w.scan(partition, wantSize, func(entry []byte) {
			if _, ok := arrived[binary.LittleEndian.Uint64(entry)]; !ok {
				report(int(binary.LittleEndian.Uint32(entry[fingerprintSize:])))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
