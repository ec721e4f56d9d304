package store

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/system/memory"
)

// A backlog's batch has one commit of each of hundreds of accounts. If those are parked, they go out one at a time, and
// only the whole record has a checksum. So the store reads it once, and notes where each event ends, and that one's sum.

// layout has each event of a sound record.
type layout []struct{ end, sum uint32 }

func (l layout) bytes() int { return 128 + 8*cap(l) }

func layoutOf(payload model.Payload) (l layout, err error) {
	for rest := payload; len(rest) > 0 && err == nil; {
		event := rest
		_, rest, err = rest.Skip()
		l = append(l, struct{ end, sum uint32 }{uint32(len(payload) - len(rest)), extent.Checksum(event[:len(event)-len(rest)])})
	}
	return slices.Clone(l), err
}

func (l layout) start(event uint32) uint32 {
	if event == 0 {
		return 0
	}
	return l[event-1].end
}

// confirms takes the bytes of a part.
func (l layout) confirms(p model.Part, data []byte) bool {
	from := l.start(p.Skip)
	for i := p.Skip; i < p.Skip+p.Count; i++ {
		if extent.Checksum(data[l.start(i)-from:l[i].end-from]) != l[i].sum {
			return false
		}
	}
	return true
}

// layouts are those of the records whose parts were read last. It is safe for concurrent use.
type layouts struct {
	reading singleflight.Group

	mu    sync.Mutex
	known *simplelru.LRU[model.Location, layout]
	room  int // in bytes
}

func newLayouts() *layouts {
	ls := &layouts{room: int(memory.Shares().Store / 4)}
	ls.known, _ = simplelru.NewLRU(math.MaxInt, func(_ model.Location, l layout) { ls.room += l.bytes() }) // fails only for a size below 1
	return ls
}

func (ls *layouts) find(at model.Location) layout {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, _ := ls.known.Get(at)
	return l
}

func (ls *layouts) add(at model.Location, l layout) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.known.Remove(at)
	ls.known.Add(at, l)
	for ls.room -= l.bytes(); ls.room < 0 && ls.known.Len() > 1; {
		ls.known.RemoveOldest()
	}
}

// readParts answers for the first parts: at least one, and no more once it has read much.
func (s *Store) readParts(request *extent.ReadRequest, caching disk.Caching) (reply *extent.ReadReply, read int, _ error) {
	reply = new(extent.ReadReply)
	for _, p := range request.Parts {
		at, events, size, err := s.readPart(p, caching)
		if !request.IsAll() && err == nil {
			events, err = events.Narrow(request.Selection)
		}
		if err != nil && reply.Count == 0 {
			return nil, 0, err
		} else if err != nil {
			break
		}
		reply.Count, reply.Payloads, reply.Wholes = reply.Count+1, append(reply.Payloads, events), append(reply.Wholes, at)
		if read += size; read >= extent.ReadSize {
			break
		}
	}
	return reply, read, nil
}

// readPart also gives the record that it has found there, and how much it has read.
func (s *Store) readPart(p model.Part, caching disk.Caching) (at model.Location, events model.Payload, read int, _ error) {
	if l := s.layouts.find(p.Location); p.Count > 0 && uint64(p.Skip)+uint64(p.Count) <= uint64(len(l)) {
		from := l.start(p.Skip)
		data, err := s.disk.ReadRaw(p.Location.Extent, p.Location.Offset+extent.HeaderSize+from, l.start(p.Skip+p.Count)-from)
		if err == nil && l.confirms(p, data) {
			return p.Location, data, len(data), nil
		}
	}
	found, err, _ := s.layouts.reading.Do(fmt.Sprint(p.Location), func() (any, error) { return s.learnLayout(p.Location, caching) })
	if err != nil {
		return at, nil, 0, err
	}
	whole := found.(storedRecord)
	if whole.at == p.Location {
		events, err = whole.payload.Part(p.Skip, p.Count)
	}
	return whole.at, slices.Clone(events), int(whole.at.Length), err
}

type storedRecord struct {
	at      model.Location
	payload model.Payload
}

func (s *Store) learnLayout(wanted model.Location, caching disk.Caching) (r storedRecord, _ error) {
	records, err := s.disk.Read(wanted.Extent, wanted.Offset, wanted.Length, caching)
	if err == nil {
		r.at, err = extent.ParseHeader(wanted.Extent, wanted.Offset, [extent.HeaderSize]byte(records))
	}
	if err != nil {
		return r, err
	}
	r.payload = records[extent.HeaderSize:r.at.Length]
	l, err := layoutOf(r.payload)
	if err == nil {
		s.layouts.add(r.at, l)
	}
	return r, err
}
