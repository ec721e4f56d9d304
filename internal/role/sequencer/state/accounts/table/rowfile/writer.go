package rowfile

import (
	"encoding/binary"
	"io"

	"driftwood.example/driftwood/internal/cluster/codec"
)

const (
	// DIDs are in no order of hosts, so the first mostLabels that turn up include all the large ones.
	mostLabels   = 1024
	longestLabel = 256
	// mostFraming is what a row's four numbers can take.
	mostFraming = 4 * binary.MaxVarintLen32
)

// Writer writes one file.
type Writer struct {
	file    File
	to      io.Writer
	numbers map[string]uint64 // of the labels
	last    []byte            // key in the block
	body    []byte
	unsent  []byte
}

func NewWriter(to io.Writer, id uint64) *Writer {
	return &Writer{file: File{Ref: Ref{ID: id}}, to: to, numbers: map[string]uint64{}}
}

// Bytes is the size so far.
func (w *Writer) Bytes() int64 { return w.file.Bytes() }

// Add takes a row whose key is above all before it.
func (w *Writer) Add(key, row []byte) error {
	label, rest := w.cutLabel(row)
	if len(w.body) > 0 && headerBytes+len(w.body)+mostFraming+len(key)+len(rest) > pageBytes {
		w.endBlock()
	}
	if len(w.body) == 0 {
		w.file.places, w.last = append(w.file.places, Place(key)), w.last[:0]
	}
	shared := 0
	for most := min(len(key), len(w.last)); shared < most && key[shared] == w.last[shared]; {
		shared++
	}
	w.last = append(w.last[:0], key...)
	w.body = AppendField(binary.AppendUvarint(w.body, uint64(shared)), key[shared:])
	w.body = AppendField(binary.AppendUvarint(w.body, label), rest)
	if len(w.unsent) < runPages*pageBytes {
		return nil
	}
	return w.send()
}

func (w *Writer) cutLabel(row []byte) (number uint64, rest []byte) {
	_, rest, ok := CutField(row)
	label := row[:len(row)-len(rest)]
	if !ok || len(label) > longestLabel {
		return 0, row
	}
	if number = w.numbers[string(label)]; number != 0 {
		return number, rest
	}
	if len(w.numbers) == mostLabels {
		return 0, row
	}
	w.file.labels = append(w.file.labels, string(label))
	number = uint64(len(w.file.labels))
	w.numbers[w.file.labels[number-1]] = number
	return number, rest
}

func (w *Writer) endBlock() {
	w.frame()
	w.file.ends = append(w.file.ends, w.file.Pages)
}

func (w *Writer) frame() {
	start, pages := len(w.unsent), pagesFor(len(w.body))
	w.unsent = append(w.unsent, make([]byte, pages*pageBytes)...)
	block := w.unsent[start:][:headerBytes+len(w.body)]
	copy(block[headerBytes:], w.body)
	binary.LittleEndian.PutUint32(block[4:], uint32(len(w.body)))
	binary.LittleEndian.PutUint32(block, w.file.checksum(w.file.Pages, block[4:]))
	w.file.Pages, w.body = w.file.Pages+uint32(pages), w.body[:0]
}

func (w *Writer) send() error {
	_, err := w.to.Write(w.unsent)
	w.unsent = w.unsent[:0]
	return err
}

// Finish writes the rest. It does not sync.
func (w *Writer) Finish() (Ref, error) {
	if len(w.body) > 0 {
		w.endBlock()
	}
	p := codec.Packing(w.body)
	w.file.pack(&p)
	w.file.Index, w.body = w.file.Pages, p.Packed()
	w.frame()
	return w.file.Ref, w.send()
}
