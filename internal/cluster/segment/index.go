package segment

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	magic                          = "DWSEG"
	formatVersion, unguidedVersion = 3, 2
	// HeaderSize is the length of the magic, the version and the index's size.
	HeaderSize = len(magic) + 1 + 4
	keySize    = 4
)

// Span is a range of a segment's bytes.
type Span struct{ Offset, Length uint32 }

// End is the offset just past the span.
func (s Span) End() uint32 { return s.Offset + s.Length }

// In returns the span's bytes, given the segment's from an offset on.
func (s Span) In(data []byte, offset uint32) []byte {
	return data[s.Offset-offset : s.End()-offset]
}

// Block describes a run of events that decode together.
type Block struct {
	First, Last     model.Seq
	Count           uint32
	FrameBytes      uint32 // with proofs
	LastTime        time.Duration
	LastWall        int64
	Records, Proofs Span

	paged bool
}

// Index says where a segment's parts are. It takes about 40 bytes for each MiB of the segment.
type Index struct {
	Blocks        []Block
	Keys, Locator Span
	Size          uint32 // of the whole segment
	// Own is the guide to its events, and Carried one to earlier segments.
	Own, Carried model.GuideSpan

	version uint8
}

func packBlocks(p *codec.Packer, blocks *[]Block) {
	codec.Length(p, blocks)
	for i := range *blocks {
		b := &(*blocks)[i]
		codec.Number(p, &b.First)
		codec.Number(p, &b.Last)
		codec.Number(p, &b.Count)
		codec.Number(p, &b.FrameBytes)
		codec.Number(p, &b.LastTime)
		codec.Number(p, &b.LastWall)
		codec.Number(p, &b.Records.Length)
		codec.Number(p, &b.Proofs.Length)
	}
}

func (x *Index) pack(p *codec.Packer) {
	packBlocks(p, &x.Blocks)
	if x.version <= unguidedVersion {
		return
	}
	// These have a fixed width, since the own guide depends on the length of the index.
	for _, size := range []*uint32{&x.Own.HeadSize, &x.Own.Size, &x.Carried.HeadSize, &x.Carried.Size} {
		field := binary.LittleEndian.AppendUint32(nil, *size)
		p.Fixed(field)
		*size = binary.LittleEndian.Uint32(field)
	}
}

func (x *Index) encode() []byte {
	p := codec.Packing(append([]byte(magic), x.version, 0, 0, 0, 0))
	x.pack(&p)
	index := p.Packed()
	binary.LittleEndian.PutUint32(index[HeaderSize-4:], uint32(len(index)+crc32.Size))
	return codec.AppendChecksum(index, 0)
}

// IndexSize says how many of a segment's first bytes ParseIndex needs, given HeaderSize of them.
func IndexSize(start []byte) (int, error) {
	if len(start) < HeaderSize || string(start[:len(magic)]) != magic {
		return 0, ErrCorrupt
	}
	return int(binary.LittleEndian.Uint32(start[HeaderSize-4:])), nil
}

// ParseIndex reads the index at the start of a segment.
func ParseIndex(start []byte) (*Index, error) {
	size, err := IndexSize(start)
	if err != nil || size < HeaderSize+crc32.Size || size > len(start) {
		return nil, ErrCorrupt
	}
	packed, err := cutChecksum(start[:size])
	if err != nil {
		return nil, err
	}
	if version := packed[len(magic)]; version > formatVersion {
		return nil, fmt.Errorf("a segment has format %d, and this program reads up to %d: run a newer driftwood", version, formatVersion)
	}
	x := &Index{Keys: Span{Offset: uint32(size), Length: crc32.Size}, version: packed[len(magic)]}
	p := codec.Unpacking(packed[HeaderSize:])
	x.pack(&p)
	if p.End() != nil {
		return nil, ErrCorrupt
	}
	x.layOut()
	return x, nil
}

// layOut finds the offsets from the lengths.
func (x *Index) layOut() {
	for _, b := range x.Blocks {
		x.Keys.Length += keySize * b.Count
	}
	x.Locator.Offset = x.Keys.End()
	if x.version > unguidedVersion {
		x.Locator.Length = locatorSize((x.Keys.Length - crc32.Size) / keySize)
	}
	x.Size = x.Locator.End()
	for i := range x.Blocks {
		x.Blocks[i].Records.Offset, x.Blocks[i].paged = x.Size, x.version > unguidedVersion
		x.Size = x.Blocks[i].Records.End()
	}
	for i := range x.Blocks {
		x.Blocks[i].Proofs.Offset = x.Size
		x.Size = x.Blocks[i].Proofs.End()
	}
	for _, guide := range []*model.GuideSpan{&x.Own, &x.Carried} {
		if guide.Exists() {
			guide.Offset, x.Size = x.Size, x.Size+guide.Size
		}
	}
}

// FindSeq returns the first block with an event at or above a seq, or len(x.Blocks).
func (x *Index) FindSeq(seq model.Seq) int {
	return sort.Search(len(x.Blocks), func(i int) bool { return x.Blocks[i].Last >= seq })
}

// FindWall returns the first block with an event at or after a time, or len(x.Blocks).
func (x *Index) FindWall(wall int64) int {
	return sort.Search(len(x.Blocks), func(i int) bool { return x.Blocks[i].LastWall >= wall })
}

// Matching returns the blocks that hold an event whose shard key is wanted, given the bytes at x.Keys.
func (x *Index) Matching(keys []byte, wanted func(shardKey uint32) bool) (blocks []int, err error) {
	if len(keys) != int(x.Keys.Length) {
		return nil, ErrCorrupt
	}
	if keys, err = cutChecksum(keys); err != nil {
		return nil, err
	}
	for i, b := range x.Blocks {
		for n := range b.Count {
			if wanted(binary.LittleEndian.Uint32(keys[keySize*n:])) {
				blocks = append(blocks, i)
				break
			}
		}
		keys = keys[keySize*b.Count:]
	}
	return blocks, nil
}

// Check tests every checksum of a whole segment, and decodes nothing.
func Check(file []byte) error {
	x, err := parseWhole(file)
	for i := 0; err == nil && i < len(x.Blocks); i++ {
		err = x.Blocks[i].check(file)
	}
	return err
}

func (b Block) check(file []byte) error {
	_, err := cutChecksum(b.Records.In(file, 0))
	if err == nil {
		_, err = cutChecksum(b.Proofs.In(file, 0))
	}
	return err
}

// parseWhole checks all of a file but its blocks.
func parseWhole(file []byte) (*Index, error) {
	x, err := ParseIndex(file)
	if err != nil {
		return nil, err
	}
	if int(x.Size) != len(file) {
		return nil, ErrCorrupt
	}
	if _, err = cutChecksum(x.Keys.In(file, 0)); err == nil && x.Locator.Length > 0 {
		_, err = cutChecksum(x.Locator.In(file, 0))
	}
	for _, guide := range []model.GuideSpan{x.Own, x.Carried} {
		if guide.Exists() && err == nil {
			_, err = ReadWholeGuide(guide, func(span Span) ([]byte, error) { return span.In(file, 0), nil })
		}
	}
	return x, err
}

// Walk visits every event of a whole segment, with its proof, and checks every checksum.
// An event's frame is valid only during its visit.
func Walk(file []byte, visit func(Event) error) error {
	x, err := parseWhole(file)
	for i := 0; err == nil && i < len(x.Blocks); i++ {
		b := x.Blocks[i]
		err = b.Decode(b.Records.In(file, 0), b.Proofs.In(file, 0), nil, visit)
	}
	return err
}
