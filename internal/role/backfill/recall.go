package backfill

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"math"
	"os"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// Recalled are the records that an account had when it last became inactive, and has not changed since. They wait in a file with no name.
type Recalled struct {
	file   *os.File
	places *gob.Decoder // they follow the records in the file
}

// Recall returns nil if there are none. It reads every file that has the account, so one runs at a time.
// The records are of a head no older than the feed had at the call.
// With a root, it gives those that are imported, hidden or spare, and only if they make up that tree with the live ones.
func (s *Server) Recall(ctx context.Context, did string, root cid.CID) (*Recalled, error) {
	if err := s.recalling.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.recalling.Release(1)
	file, err := s.Scratch()
	if err != nil {
		return nil, err
	}
	r := &Recalled{file: file}
	if err = s.recall(ctx, r, did, root); err != nil || r.places == nil {
		return nil, cmp.Or(err, r.Close())
	}
	return r, nil
}

func (s *Server) recall(ctx context.Context, r *Recalled, did string, root cid.CID) error {
	state, err := s.caughtUp(ctx)
	if err != nil {
		return err
	}
	kept, importing := state.Patterns()
	name := &records.Name{Epoch: state.Epoch, Tip: state.Through, Pauses: state.Pauses, Spare: !root.IsZero()}
	name.Selection = records.Selection{Collections: kept, Others: []string{"#account"}, Keys: []uint32{model.ShardKey(did)}, Paused: true}
	if len(importing) > 0 {
		return ErrImporting
	}
	unsorted, err := s.Scratch()
	if err != nil {
		return err
	}
	defer unsorted.Close()
	var paused, size int64
	places, out := newSpool(unsorted), bufio.NewWriter(r.file)
	if err := s.scanRows(ctx, name, model.SeqRange{Last: name.Tip}, func(row *jetstream.Row) bool {
		if string(row.DID) == did && row.Kind == jetstream.AccountRow {
			paused = row.Seq
		} else if string(row.DID) == did && row.HasRecord() {
			if records.IsPaused(row) || records.IsSpare(row) {
				row.Seq = 0
			}
			places.add(spooled{pathOf(row), cid.Sum(row.Payload), row.Seq, size, len(row.Payload)})
			size += int64(len(row.Payload))
			_, _ = out.Write(row.Payload) // Flush gives the error
		}
		return true
	}, nil); err != nil {
		return err
	}
	if !root.IsZero() {
		paused = max(paused, model.FirstLogRow)
	}
	var tree mst.Sorted
	var found bool
	index := gob.NewEncoder(out)
	unread := places.eachSorted(int(s.maxMemory/checkedBytes), func(p spooled) {
		tree.Add([]byte(p.Path), p.Sum.Link())
		if p.Seq <= paused { // consumers have the later ones
			found, err = true, cmp.Or(err, index.Encode(p))
		}
	})
	if root.IsZero() && found || root == tree.Root() {
		r.places = gob.NewDecoder(io.NewSectionReader(r.file, size, math.MaxInt64-size))
	}
	return cmp.Or(unread, err, out.Flush())
}

// caughtUp returns a state whose files have every event from before the call.
func (s *Server) caughtUp(ctx context.Context) (state *control.KeptList, _ error) {
	due := control.NoEnd
	err := persist(ctx, func() (err error) {
		if state, err = s.list(ctx, model.SeqRange{}); err != nil {
			return err
		} else if len(state.Scopes) == 0 {
			return ErrOff
		} else if due = min(due, state.Bounds.BeforeJumps(state.Bounds.Head)); state.Seq < due {
			return errors.New("the kept records are behind the feed")
		}
		return nil
	})
	return state, err
}

// Next gives them in the order of their paths, and then io.EOF.
func (r *Recalled) Next() (event.Row, error) {
	var at spooled
	if err := r.places.Decode(&at); err != nil {
		return event.Row{}, err
	}
	record := make([]byte, at.Length)
	if _, err := r.file.ReadAt(record, at.Offset); err != nil {
		return event.Row{}, errors.New("reading a recalled record: " + err.Error()) // not wrapped, since it is no end
	}
	return event.Row{Path: at.Path, Link: at.Sum.Link(), Record: record}, nil
}

// Close frees their disk space.
func (r *Recalled) Close() error { return r.file.Close() }
