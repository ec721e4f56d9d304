package operator

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A file of identities has a line that names its format, then frames, and then the SHA-256 of all that. A frame is
// four bytes of length, big-endian, and so many bytes. The first has the mark in JSON, the last is empty, and each other has a page.
const identitiesName, identitiesFormat = "driftwood identities, format ", "1\n"

// maxFrame has room for a page whose hosts all differ, and have the longest names.
const lengthBytes, maxFrame = 4, 350 << 10

var errDamaged = errors.New("it is cut short or damaged")

// writeIdentities has pages call its argument for each page.
func writeIdentities(to io.Writer, mark *model.FeedMark, pages func(write func(page []byte)) error) error {
	sum := sha256.New()
	out := bufio.NewWriterSize(io.MultiWriter(to, sum), 1<<20) // it keeps the first error for Flush
	write := func(frame []byte) {
		_, _ = out.Write(binary.BigEndian.AppendUint32(nil, uint32(len(frame))))
		_, _ = out.Write(frame)
	}
	_, _ = out.WriteString(identitiesName + identitiesFormat)
	first, _ := json.Marshal(mark) // numbers and text always encode
	write(first)
	if err := pages(write); err != nil {
		return err
	}
	write(nil)
	if err := out.Flush(); err != nil {
		return err
	}
	_, err := to.Write(sum.Sum(nil))
	return err
}

// checkedPage is where a file that was whole had a page.
type checkedPage struct {
	at          int64
	length, sum uint32
}

func (p checkedPage) read(file io.ReaderAt) ([]byte, error) {
	page := make([]byte, p.length)
	if _, err := file.ReadAt(page, p.at); err != nil {
		return nil, err
	} else if crc32.ChecksumIEEE(page) != p.sum {
		return nil, errors.New("the file has changed since it was checked")
	}
	return page, nil
}

// checkIdentities reads a whole file. It tells progress how far it has come, and stops at an error from that.
func checkIdentities(from io.Reader, progress func(at int64) error) (mark model.FeedMark, pages []checkedPage, err error) {
	in, sum := bufio.NewReaderSize(from, 1<<20), sha256.New()
	line, _ := in.ReadSlice('\n') // with an error it is not whole
	if format, named := strings.CutPrefix(string(line), identitiesName); !named {
		return mark, nil, errors.New("it is not from driftwood identities export")
	} else if format != identitiesFormat {
		return mark, nil, fmt.Errorf("it has format %.8q, which this program cannot read: use a newer driftwood", strings.TrimSpace(format))
	}
	sum.Write(line)
	at, summed := int64(len(line)), io.TeeReader(in, sum)
	frame, err := readFrame(summed)
	if err == nil && json.Unmarshal(frame, &mark) != nil {
		return mark, nil, errDamaged
	}
	for err == nil {
		at += lengthBytes + int64(len(frame))
		if frame, err = readFrame(summed); len(frame) == 0 {
			break
		}
		pages, err = append(pages, checkedPage{at + lengthBytes, uint32(len(frame)), crc32.ChecksumIEEE(frame)}), progress(at)
	}
	if err != nil {
		return mark, nil, err
	}
	end, err := io.ReadAll(io.LimitReader(in, sha256.Size+1))
	if err == nil && !bytes.Equal(end, sum.Sum(nil)) {
		return mark, nil, errDamaged
	}
	return mark, pages, err
}

func readFrame(from io.Reader) ([]byte, error) {
	var length uint32
	err := binary.Read(from, binary.BigEndian, &length)
	frame := make([]byte, min(length, maxFrame))
	if err == nil {
		_, err = io.ReadFull(from, frame)
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), length > maxFrame:
		return nil, errDamaged
	case err != nil:
		return nil, err
	}
	return frame, nil
}
