package jetstream

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// PlanRequest is the input of planSnapshot.
type PlanRequest struct {
	Kinds       []string `json:"kinds,omitempty"`
	DIDs        []string `json:"dids,omitempty"`
	Collections []string `json:"collections,omitempty"`
	Shard       string   `json:"shard,omitempty"` // this relay's addition
	AfterSeq    int64    `json:"afterSeq,omitempty"`
	BeforeSeq   *int64   `json:"beforeSeq,omitempty"`
}

// Plan is its answer.
type Plan struct {
	SealedTipSeq      int64            `json:"sealedTipSeq"`
	PlannedThroughSeq int64            `json:"plannedThroughSeq"`
	Segments          []PlannedSegment `json:"segments"`
	Stats             struct {
		SegmentsExamined int `json:"segmentsExamined"`
		SegmentsMatched  int `json:"segmentsMatched"`
		BlocksMatched    int `json:"blocksMatched"`
		Entries          int `json:"entries"`
	} `json:"stats"`
	Lacking Lacking `json:"lacking"`
}

// Lacking is this relay's addition to a plan. It counts what the plan may have no rows for.
type Lacking struct {
	Accounts int64 `json:"accounts"`
	Hosts    int64 `json:"hosts"`
	Records  int64 `json:"records"`
}

// PlannedSegment names some blocks to download.
type PlannedSegment struct {
	Name     string       `json:"name"`
	Index    int          `json:"index"`
	Checksum string       `json:"checksum"`
	MinSeq   int64        `json:"minSeq"`
	MaxSeq   int64        `json:"maxSeq"`
	Mode     string       `json:"mode"`
	Blocks   []BlockRange `json:"blocks"`
}

// BlockRange includes both its ends.
type BlockRange struct {
	First int `json:"first"`
	Last  int `json:"last"`
}

type rowBounds struct{ MinSeq, MaxSeq, MinMicros, MaxMicros int64 }

func (b *rowBounds) add(r *Row) {
	if b.MinSeq == 0 {
		b.MinSeq, b.MinMicros = r.Seq, r.Micros
	}
	b.MaxSeq, b.MinMicros, b.MaxMicros = r.Seq, min(b.MinMicros, r.Micros), max(b.MaxMicros, r.Micros)
}

type segmentHeader struct {
	Magic              [4]byte
	Checksum           uint64
	Version            uint16
	Blocks, Rows, DIDs uint32
	Bounds             rowBounds
	Footer             uint64
	_                  [3]uint64 // the filters and the index of collections, which may be left out
	BlockIndex         uint64
	_                  [158]byte
}

type indexedBlock struct {
	Offset              uint64
	Length, Bytes, Rows uint32
	Bounds              rowBounds
}

// Segment joins blocks into the file that getSegment gives. It calls yield before each.
func Segment(frames [][]byte, yield func()) (file []byte, checksum uint64, err error) {
	header := segmentHeader{Magic: [4]byte([]byte("jss0")), Version: 1, Blocks: uint32(len(frames))}
	file = make([]byte, binary.Size(header))
	index, dids := make([]indexedBlock, len(frames)), map[string]bool{}
	for i, frame := range frames {
		yield()
		rows, err := ReadBlock(frame)
		if err != nil {
			return nil, 0, err
		}
		b := indexedBlock{Offset: uint64(len(file)), Length: uint32(len(frame)), Bytes: 4}
		for r := range rows {
			b.Rows, b.Bytes = b.Rows+1, b.Bytes+uint32(r.Size())
			b.Bounds.add(r)
			header.Bounds.add(r)
			dids[string(r.DID)] = true
		}
		index[i], header.Rows = b, header.Rows+b.Rows
		file = append(binary.LittleEndian.AppendUint64(file, uint64(len(frame))), frame...)
	}
	header.DIDs, header.Footer, header.BlockIndex = uint32(len(dids)), uint64(len(file)), uint64(len(file))
	file, _ = binary.Append(file, binary.LittleEndian, index) // its size is fixed
	if len(file)%(8<<20) == 0 {                               // Python's client would read past the end
		file = append(file, 0)
	}
	header.Checksum = xxhash.Sum64(file) | 1
	_, err = binary.Encode(file, binary.LittleEndian, header)
	return file, header.Checksum, err
}
