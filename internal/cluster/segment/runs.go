package segment

import (
	"errors"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Runs describes a file of which only the size is known: it returns a segment for each run
// of consecutive seqs in it. It gives ErrCorrupt for a file that is not a whole segment.
// If only some blocks cannot be read, it returns the runs in the others with the error.
func Runs(id model.ExtentID, size uint32, read func(Span) ([]byte, error)) ([]model.Segment, error) {
	x, err := readIndex(size, read)
	if err != nil {
		return nil, err
	}
	var runs []model.Segment
	add := func(ev Event) error {
		if len(runs) == 0 || runs[len(runs)-1].Last < ev.Seq-1 {
			runs = append(runs, model.Segment{
				ID: id, After: ev.Seq - 1, FirstTime: ev.Time, FileLast: x.Blocks[len(x.Blocks)-1].Last,
				Contents: model.Contents{Size: size, IndexSize: x.Keys.Offset, FirstMicros: ev.Wall},
			})
		}
		run := &runs[len(runs)-1]
		run.Last, run.LastTime, run.LastMicros, run.EndMicros = ev.Seq, ev.Time, ev.Wall, ev.Wall+model.OpSpacing*event.MaxOps
		return nil
	}
	var unread error
	for _, b := range x.Blocks {
		if n := len(runs); n > 0 && b.Last == runs[n-1].Last+model.Seq(b.Count) { // it has no hole
			runs[n-1].Last = b.Last - 1
			_ = add(Event{Seq: b.Last, Time: b.LastTime, Wall: b.LastWall})
			continue
		}
		records, err := read(b.Records)
		if err == nil {
			err = b.Decode(records, nil, nil, add)
		}
		unread = errors.Join(unread, err)
	}
	return runs, unread
}

func readIndex(size uint32, read func(Span) ([]byte, error)) (*Index, error) {
	if size < uint32(HeaderSize) {
		return nil, ErrCorrupt
	}
	start, err := read(Span{Length: uint32(HeaderSize)})
	if err != nil {
		return nil, err
	}
	indexSize, err := IndexSize(start)
	if err != nil || indexSize < HeaderSize || indexSize > int(size) {
		return nil, ErrCorrupt
	}
	if start, err = read(Span{Length: uint32(indexSize)}); err != nil {
		return nil, err
	}
	x, err := ParseIndex(start)
	if err == nil && x.Size != size {
		return nil, ErrCorrupt
	}
	return x, err
}
