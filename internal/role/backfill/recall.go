package backfill

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// Recalled are the records that an account had when it last became inactive, and has not changed since. They wait in a file with no name.
type Recalled struct {
	// All says that they, and those written since, make up the tree that was asked for.
	All bool

	file    *os.File
	places  map[string]spooled
	unread  []string
	release func()
}

type spooled struct {
	seq, offset int64
	length      int
}

// Recall returns nil if there are none. It reads every file that has the account, so one is open at a time.
// The records are of a head no older than the feed had at the call.
func (s *Server) Recall(ctx context.Context, did string, root cid.CID) (*Recalled, error) {
	if err := s.recalling.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	file, err := s.Scratch()
	r := &Recalled{file: file, places: map[string]spooled{}, release: func() { s.recalling.Release(1) }}
	if err == nil {
		err = s.recall(ctx, r, did, root)
	}
	if err != nil || len(r.unread) == 0 {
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
	// What a lost file has withheld looks like a pause, and may have been deleted.
	name := &records.Name{Epoch: state.Epoch, Tip: state.Through, Pauses: model.SeqRange{After: state.LostThrough, Last: state.Through}}
	name.Selection = records.Selection{Collections: kept, Others: []string{"#account"}, Keys: []uint32{model.ShardKey(did)}}
	if len(importing) > 0 {
		return ErrImporting
	}
	var paused, size int64
	var unwritten error
	tree := sample{records: map[string]cid.CID{}}
	err = s.scanRows(ctx, name, model.SeqRange{Last: name.Tip}, func(row *jetstream.Row) bool {
		if string(row.DID) == did && row.Kind == jetstream.AccountRow {
			paused = row.Seq
		} else if string(row.DID) == did && row.HasRecord() {
			tree.add(row)
			r.places[pathOf(row)], size = spooled{row.Seq, size, len(row.Payload)}, size+int64(len(row.Payload))
			_, unwritten = r.file.Write(row.Payload)
		}
		return unwritten == nil && int64(len(r.places))*checkedBytes < s.maxMemory
	}, nil)
	r.unread = slices.DeleteFunc(slices.Sorted(maps.Keys(r.places)), func(path string) bool { return r.places[path].seq > paused })
	r.All = tree.root() == root
	return cmp.Or(err, unwritten)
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
	if len(r.unread) == 0 {
		return event.Row{}, io.EOF
	}
	path := r.unread[0]
	record := make([]byte, r.places[path].length)
	if _, err := r.file.ReadAt(record, r.places[path].offset); err != nil {
		return event.Row{}, errors.New("reading a recalled record: " + err.Error()) // not wrapped, since it is no end
	}
	r.unread = r.unread[1:]
	return event.Row{Path: path, Link: cid.Sum(record).Link(), Record: record}, nil
}

// Close must be called once.
func (r *Recalled) Close() error {
	defer r.release()
	return r.file.Close()
}
