package jetstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The most that clients take in one block of the archive.
const MaxBlockRows, MaxBlockBytes = 1 << 18, 256 << 20

// RowKind says what a row of the archive is.
type RowKind uint8

// The kinds of row. The format has a seventh, for a create after a sync, which one client drops.
const (
	CreateRow RowKind = iota + 1
	UpdateRow
	DeleteRow
	IdentityRow
	AccountRow
	SyncRow
)

// String is the row's operation, or else its kind of event.
func (k RowKind) String() string {
	return [...]string{"", "create", "update", "delete", "identity", "account", "sync"}[k]
}

// Row is one message of the second version, as the archive has it.
type Row struct {
	Seq, Micros                         int64
	Kind                                RowKind
	Collection, DID, Rkey, Rev, Payload []byte
}

// HasRecord reports whether the payload is a record.
func (r *Row) HasRecord() bool { return r.Kind <= UpdateRow }

// Size is what the row takes in a block, before compression.
func (r *Row) Size() int {
	return fixedRowBytes + len(r.Collection) + len(r.DID) + len(r.Rkey) + len(r.Rev) + len(r.Payload)
}

// Clone shares no memory with the row.
func (r *Row) Clone() Row {
	clone, room := *r, make([]byte, 0, r.Size()-fixedRowBytes)
	for _, text := range [texts]*[]byte{&clone.Collection, &clone.DID, &clone.Rkey, &clone.Rev, &clone.Payload} {
		room = append(room, *text...)
		*text, room = slices.Clip(room), room[len(room):]
	}
	return clone
}

// Fits reports whether the format can hold the row. The protocol allows longer paths.
func (r *Row) Fits() bool {
	return max(len(r.Collection), len(r.Rkey), len(r.Rev)) <= math.MaxUint8 && len(r.DID) <= math.MaxUint16
}

// A block is a count, and these columns of numbers: seq, two times, kind, and the lengths of the five texts. The texts follow.
var columnWidths = [...]int{8, 8, 8, 1, 1, 2, 1, 1, 4}

const firstLength, texts, fixedRowBytes = 4, 5, 34

// ErrBadBlock refuses a frame whose columns do not agree.
var ErrBadBlock = errors.New("a block of the archive is malformed")

const blockWindow = 1 << 20

var (
	blockEncoder    = newEncoder()
	blockDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxBlockBytes))
)

func newEncoder(more ...zstd.EOption) *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, append(more, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(blockWindow), zstd.WithLowerEncoderMem(true))...) // the options are valid
	return encoder
}

// Block gathers rows. The zero value is empty.
type Block struct {
	Rows, Bytes int
	numbers     [len(columnWidths)][]byte
	texts       [texts][]byte
}

// Add copies a row. It panics if that does not fit, since a length that is cut would spoil every other row.
func (b *Block) Add(r *Row) {
	if !r.Fits() {
		panic("a row is too long for a block")
	}
	numbers := [len(columnWidths)]int64{r.Seq, r.Micros, 0, int64(r.Kind)}
	for i, text := range [texts][]byte{r.Collection, r.DID, r.Rkey, r.Rev, r.Payload} {
		numbers[firstLength+i], b.texts[i], b.Bytes = int64(len(text)), append(b.texts[i], text...), b.Bytes+len(text)
	}
	b.Rows, b.Bytes = b.Rows+1, b.Bytes+fixedRowBytes
	for i, n := range numbers {
		b.numbers[i] = binary.LittleEndian.AppendUint64(b.numbers[i], uint64(n))[:b.Rows*columnWidths[i]]
	}
}

// Renumber gives the rows the seqs that follow one.
func (b *Block) Renumber(after int64) {
	for i := range b.Rows {
		binary.LittleEndian.PutUint64(b.numbers[0][8*i:], uint64(after)+uint64(i)+1)
	}
}

// Frame returns the block as getBlock gives it.
func (b *Block) Frame() []byte { return b.FrameWith(nil) }

func (b *Block) encode(compress func(packed, plain []byte) []byte) []byte {
	space := frameSpaces.Get().(*frameSpace)
	defer frameSpaces.Put(space)
	space.plain = binary.LittleEndian.AppendUint32(space.plain[:0], uint32(b.Rows))
	for _, column := range slices.Concat(b.numbers[:], b.texts[:]) {
		space.plain = append(space.plain, column...)
	}
	space.packed = compress(space.packed[:0], space.plain)
	return bytes.Clone(space.packed)
}

type frameSpace struct{ plain, packed []byte }

var frameSpaces = sync.Pool{New: func() any { return new(frameSpace) }}

// Reset empties the block, and keeps its memory.
func (b *Block) Reset() {
	b.Rows, b.Bytes = 0, 0
	for i := range b.numbers {
		b.numbers[i] = b.numbers[i][:0]
	}
	for i := range b.texts {
		b.texts[i] = b.texts[i][:0]
	}
}

// ReadBlock checks a frame, and returns its rows. They share one Row, whose texts stay valid.
func ReadBlock(frame []byte) (iter.Seq[*Row], error) { return Packed(nil).ReadPage(frame) }

// SkimBlock is ReadBlock for a caller that keeps few rows. The texts of each are good only until it returns.
func SkimBlock(frame []byte, visit func(*Row)) (err error) {
	space := frameSpaces.Get().(*frameSpace)
	defer frameSpaces.Put(space)
	if space.plain, err = blockDecoder.DecodeAll(frame, space.plain[:0]); err != nil {
		return errors.Join(ErrBadBlock, err)
	}
	rows, err := readColumns(space.plain, false)
	if err != nil {
		return err
	}
	for r := range rows {
		visit(r)
	}
	return nil
}

// ReadCutBlock is ReadBlock for a frame in which the lengths of some keys were cut to one byte. No row's key can be trusted.
func ReadCutBlock(frame []byte) (iter.Seq[*Row], error) {
	data, err := blockDecoder.DecodeAll(frame, nil)
	if err != nil {
		return nil, errors.Join(ErrBadBlock, err)
	}
	return readColumns(data, true)
}

func readColumns(data []byte, keysCut bool) (iter.Seq[*Row], error) {
	if len(data) < 4 || int64(binary.LittleEndian.Uint32(data))*fixedRowBytes > int64(len(data)-4) {
		return nil, ErrBadBlock
	}
	b, rest := Block{Rows: int(binary.LittleEndian.Uint32(data))}, data[4:]
	for i, width := range columnWidths {
		b.numbers[i], rest = rest[:b.Rows*width], rest[b.Rows*width:]
	}
	var totals [texts]int
	for i, kind := range b.numbers[firstLength-1] {
		if kind == 0 || RowKind(kind) > SyncRow {
			return nil, ErrBadBlock
		}
		for text, length := range b.lengths(i) {
			totals[text] += length
		}
	}
	if keysCut {
		totals[2] = max(totals[2], len(rest)-totals[0]-totals[1]-totals[3]-totals[4])
	}
	for i, total := range totals {
		if total > len(rest) {
			return nil, ErrBadBlock
		}
		b.texts[i], rest = rest[:total], rest[total:]
	}
	if len(rest) > 0 {
		return nil, ErrBadBlock
	}
	return b.each, nil
}

func (b *Block) lengths(row int) [texts]int {
	n := b.numbers[firstLength:]
	return [texts]int{int(n[0][row]), int(binary.LittleEndian.Uint16(n[1][2*row:])), int(n[2][row]), int(n[3][row]), int(binary.LittleEndian.Uint32(n[4][4*row:]))}
}

func (b *Block) each(yield func(*Row) bool) {
	var r Row
	var starts [texts]int
	fields := [texts]*[]byte{&r.Collection, &r.DID, &r.Rkey, &r.Rev, &r.Payload}
	for i, kind := range b.numbers[firstLength-1] {
		r.Seq, r.Micros, r.Kind = int64(binary.LittleEndian.Uint64(b.numbers[0][8*i:])), int64(binary.LittleEndian.Uint64(b.numbers[1][8*i:])), RowKind(kind)
		for text, length := range b.lengths(i) {
			*fields[text] = b.texts[text][starts[text]:][:length:length]
			starts[text] += length
		}
		if !yield(&r) {
			return
		}
	}
}
