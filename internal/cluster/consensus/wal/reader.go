package wal

import (
	"errors"
	"io"
	"slices"
	"sort"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
)

var errDropped = errors.New("the log no longer has the entry")

// entryIndex says which record has an entry. It is safe for concurrent use.
type entryIndex struct {
	mu  sync.Mutex
	all []indexed // each counts up to the next one's first
}

type indexed struct {
	first uint64
	position
}

func (p *entryIndex) after(index uint64) int {
	return sort.Search(len(p.all), func(i int) bool { return p.all[i].first > index })
}

func (p *entryIndex) note(c change, at position) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.Reset {
		p.all = nil
	} else if c.Base != nil {
		p.all = p.all[max(0, p.after(c.Base.Index+1)-1):]
	}
	if len(c.Entries) > 0 {
		first := c.Entries[0].Index
		p.all = append(p.all[:p.after(first-1)], indexed{first, at})
	}
}

func (p *entryIndex) find(index uint64) (at position, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := p.after(index); i > 0 {
		return p.all[i-1].position, true
	}
	return at, false
}

// Fill returns the entries with the data of those that are hollow. It may be called beside any other method.
func (l *Log) Fill(entries []*pb.Entry) ([]*pb.Entry, error) {
	entries = slices.Clone(entries)
	var last position
	var record map[core.Position]entry
	for i, e := range entries {
		if !core.IsHollow(e) {
			continue
		}
		at, found := l.entries.find(e.GetIndex())
		if !found {
			return nil, errDropped
		}
		if at != last {
			var err error
			if record, err = l.entriesAt(at); err != nil {
				return nil, err
			}
		}
		stored, found := record[core.Position{Term: e.GetTerm(), Index: e.GetIndex()}]
		if !found {
			return nil, l.damaged(at)
		}
		entries[i], last = stored.raft(), at
	}
	return entries, nil
}

func (l *Log) entriesAt(at position) (map[core.Position]entry, error) {
	var b body
	if err := l.readRecord(l.path(at.segment), at, &b); err != nil {
		return nil, err
	}
	entries := map[core.Position]entry{}
	for _, c := range b.Changes {
		for _, e := range c.Entries {
			entries[core.Position{Term: e.Term, Index: e.Index}] = e
		}
	}
	return entries, nil
}

func (l *Log) readRecord(path string, at position, into any) error {
	file, err := l.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	read := func(skip, length int) ([]byte, error) {
		data := make([]byte, length)
		_, err := io.ReadFull(io.NewSectionReader(file, int64(at.offset+skip), int64(length)), data)
		return data, err
	}
	head, err := read(0, headerSize)
	h, ok := headerIn(head, at)
	if ok {
		var data []byte
		data, err = read(headerSize, int(h.length))
		ok = h.version == version && h.describes(data) && codec.Unmarshal(data, into) == nil
	}
	if !ok {
		return errors.Join(l.damaged(at), err)
	}
	return nil
}
