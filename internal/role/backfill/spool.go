package backfill

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// spooled says where a recall has put a record.
type spooled struct {
	Path        string
	Sum         cid.CID
	Seq, Offset int64
	Length      int
}

// spool is a list of those in a file, so that no account is too large for the memory.
type spool struct {
	file    *os.File
	out     *bufio.Writer
	encoder *gob.Encoder
	err     error
}

func newSpool(file *os.File) *spool {
	out := bufio.NewWriter(file)
	return &spool{file: file, out: out, encoder: gob.NewEncoder(out)}
}

func (s *spool) add(p spooled) { s.err = cmp.Or(s.err, s.encoder.Encode(p)) }

// eachSorted visits the last of each path, in the order of the paths. It holds at most so many, and reads the file as often as that takes.
func (s *spool) eachSorted(most int, visit func(spooled)) error {
	if err := cmp.Or(s.err, s.out.Flush()); err != nil {
		return err
	}
	for from := ""; ; {
		places, rest, err := s.firstFrom(from, most)
		if err != nil {
			return err
		}
		for _, path := range slices.Sorted(maps.Keys(places)) {
			visit(places[path])
		}
		if from = rest; rest == "" {
			return nil
		}
	}
}

// firstFrom also gives the first path that it has left out, if there is any.
func (s *spool) firstFrom(from string, most int) (places map[string]spooled, rest string, _ error) {
	places = map[string]spooled{}
	for in := gob.NewDecoder(io.NewSectionReader(s.file, 0, math.MaxInt64)); ; {
		var p spooled
		if err := in.Decode(&p); errors.Is(err, io.EOF) {
			return places, rest, nil
		} else if err != nil {
			return nil, "", err
		}
		if p.Path >= from && (rest == "" || p.Path < rest) {
			places[p.Path] = p
		}
		if len(places) > most {
			rest = slices.Sorted(maps.Keys(places))[most-most/4]
			maps.DeleteFunc(places, func(path string, _ spooled) bool { return path >= rest })
		}
	}
}
