package operator

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// A file of identities has a line that names its format, then frames, and then the SHA-256 of all that. A frame is
// four bytes of length, big-endian, and so many bytes. The first has the mark in JSON, the last is empty, and each other has a page.
const identitiesName, identitiesFormat = "driftwood identities, format ", "1\n"

// maxFrame has room for a page whose hosts all differ, and have the longest names.
const maxFrame = 350 << 10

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

// readIdentities gives take each page. Only its end shows whether they were sound.
func readIdentities(from io.Reader, take func(page []byte) error) (mark model.FeedMark, err error) {
	in, sum := bufio.NewReaderSize(from, 1<<20), sha256.New()
	line, _ := in.ReadSlice('\n') // with an error it is not whole
	if format, named := strings.CutPrefix(string(line), identitiesName); !named {
		return mark, errors.New("it is not from driftwood identities export")
	} else if format != identitiesFormat {
		return mark, fmt.Errorf("it has format %.8q, which this program cannot read: use a newer driftwood", strings.TrimSpace(format))
	}
	sum.Write(line)
	frame, err := readFrame(io.TeeReader(in, sum))
	if err == nil && json.Unmarshal(frame, &mark) != nil {
		return mark, errDamaged
	}
	for err == nil {
		if frame, err = readFrame(io.TeeReader(in, sum)); len(frame) == 0 {
			break
		}
		err = take(frame)
	}
	if err != nil {
		return mark, err
	}
	end, err := io.ReadAll(io.LimitReader(in, sha256.Size+1))
	if err == nil && !bytes.Equal(end, sum.Sum(nil)) {
		return mark, errDamaged
	}
	return mark, err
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
