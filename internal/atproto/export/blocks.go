package export

import (
	"encoding/binary"
	"errors"
	"hash/maphash"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
)

// ErrNoRoom means that the records were not kept, to spare the disk.
var ErrNoRoom = errors.New("the disk has no room for the export's records")

// roomStep is how many bytes are written between two looks at the disk's room.
const roomStep = 1 << 20

// blockSpan says where a block's data is: its offset, above 24 bits of length.
type blockSpan uint64

const lengthBits = 24

func (p blockSpan) offset() int64 { return int64(p >> lengthBits) }
func (p blockSpan) length() int   { return int(p & (1<<lengthBits - 1)) }

// pairSize is that of a fingerprint and a number.
const pairSize = fingerprintSize + 8

// pairs lists a number for each link, to be joined with another such list of the same seed.
type pairs struct {
	spill
	seed maphash.Seed
}

func (p *pairs) add(link cid.Link, number uint64) error {
	fingerprint := maphash.Bytes(p.seed, link)
	return p.append(fingerprint, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, pairSize), fingerprint), number))
}

func (p *pairs) each(partition int, visit func(fingerprint, number uint64)) error {
	return p.scan(partition, pairSize, func(entry []byte) {
		visit(binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint64(entry[fingerprintSize:]))
	})
}

// blockStore keeps the data of every block. Its failure frees its files, and does not keep the export from being verified.
type blockStore struct {
	data    *scratch
	spans   pairs
	start   int64 // of the block that is being written
	hasRoom func() bool
	looked  int64
	failure error
}

// Keep has the records kept for List, for as long as the disk has room. Call it before Add.
func (r *Repo) Keep(hasRoom func() bool) {
	r.kept = &blockStore{data: r.newScratch(), spans: pairs{spill{file: r.present.file}, r.present.seed}, hasRoom: hasRoom}
}

// Write takes part of a block, and never fails.
func (s *blockStore) Write(data []byte) (int, error) {
	if s.failure == nil && s.data.size-s.looked >= roomStep {
		s.looked = s.data.size
		if !s.hasRoom() {
			s.fail(ErrNoRoom)
		}
	}
	if s.failure == nil {
		s.fail(s.data.append(data))
	}
	return len(data), nil
}

func (s *blockStore) add(block car.Block) {
	_, _ = s.Write(block.Data)
	if s.failure == nil {
		s.fail(s.spans.add(block.Link, uint64(s.start<<lengthBits|(s.data.size-s.start))))
		s.start = s.data.size
	}
}

func (s *blockStore) fail(err error) {
	if err != nil {
		s.failure = errors.Join(err, s.data.close())
	}
}

func (s *blockStore) close() error {
	if s == nil || s.failure != nil {
		return nil
	}
	return s.data.close()
}
