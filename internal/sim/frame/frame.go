// Package frame reads the few fields of a relay's frames that the checker needs, without copying them. It verifies nothing.
package frame

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/internal/sim/record"
)

// Progress is the Info of a notice that a filter has passed over events.
const Progress = "Progress"

// Header says what a frame is.
type Header struct {
	// Kind is zero for anything but the four kinds of event. Seq is theirs, or that of a notice of Progress.
	Kind record.Kind
	Seq  int64
	// Time is the time_us of a message of the records feed.
	Time int64
	// Error is the name in an error frame, and Info the name in an #info.
	Error, Info string
	// Body is the frame's second CBOR map, or a whole message of the records feed.
	Body []byte
}

// ReadHeader reads as far as the seq.
func ReadHeader(frame []byte) (Header, error) {
	var h Header
	var name []byte
	s := scanner{rest: frame}
	for key := range s.keys {
		if string(key) == "t" {
			name = s.text()
		} else {
			s.skip()
		}
	}
	if bare, marked := bytes.CutPrefix(name, []byte("#")); marked {
		h.Kind = kindNamed(bare)
	}
	h.Body = s.rest
	switch {
	case h.Kind != 0 && s.seek("seq"):
		h.Seq = int64(s.expect(majorUint))
	case name == nil && s.seek("error"):
		h.Error = string(s.text())
	case string(name) == "#info" && s.seek("name"):
		h.Info = string(s.text())
		if again := (scanner{rest: h.Body}); h.Info == Progress && again.seek("seq") {
			h.Seq = int64(again.expect(majorUint))
		}
	}
	if s.bad {
		return h, errMalformed
	}
	if h.Kind != 0 && h.Seq <= 0 {
		return h, errors.New("an event has no positive seq")
	}
	return h, nil
}

func kindNamed(name []byte) record.Kind {
	switch string(name) {
	case "commit":
		return record.Commit
	case "sync":
		return record.Sync
	case "identity":
		return record.Identity
	case "account":
		return record.Account
	}
	return 0
}

// seek moves to the value of one key of the map that comes next.
func (s *scanner) seek(want string) bool {
	for key := range s.keys {
		if string(key) == want {
			return true
		}
		s.skip()
	}
	return false
}

// Event is what the checker keeps of a delivered event. Revs and CIDs are in the ledger's short forms.
type Event struct {
	Seq int64
	// Hash covers the whole frame, and DID is the HashDID of its account.
	Hash, DID uint64
	// Root is the tree root in the signed commit. Since and PrevData are zero when null or absent.
	Rev, CID, Root, Since, PrevData uint64
	// Time is the time field of an #identity or #account, in Unix microseconds.
	Time   int64
	Blocks uint32
	// Ops is as in the ledger, and Collections holds those that the ops touch.
	Ops               uint32
	Collections       Collections
	Subjects          Subjects
	Kind              record.Kind
	Active, TakenDown bool
}

// Hash stands for a frame's bytes.
func Hash(frame []byte) uint64 { return xxhash.Sum64(frame) }

// HashDID returns the first eight bytes of a DID's SHA-256.
func HashDID(did []byte) uint64 {
	sum := sha256.Sum256(did)
	return binary.BigEndian.Uint64(sum[:])
}

// Shard is one part of a feed split by account. The zero value is the whole feed.
type Shard struct{ Index, Of int }

// Holds reports whether the account with this HashDID is in the shard.
func (s Shard) Holds(did uint64) bool { return s.Of <= 1 || int(did>>32%uint64(s.Of)) == s.Index }

// ReadEvent reads an event's fields, apart from Hash, and its DID.
func ReadEvent(h Header) (Event, []byte, error) {
	e := Event{Seq: h.Seq, Kind: h.Kind}
	var did, commit, blocks, stamp []byte
	s := scanner{rest: h.Body}
	for key := range s.keys {
		if s.null() {
			continue
		}
		switch string(key) {
		case "repo", "did":
			did = s.text()
		case "rev":
			e.Rev = s.rev()
		case "since":
			e.Since = s.rev()
		case "commit":
			commit = s.link()
		case "prevData":
			e.PrevData = record.ShortCID(s.link())
		case "blocks":
			blocks = s.bytes()
		case "time":
			stamp = s.text()
		case "ops":
			e.readOps(&s)
		case "status":
			e.TakenDown = string(s.text()) == TakenDown
		case "active":
			e.Active = s.expect(majorSimple) == simpleTrue
		default:
			s.skip()
		}
	}
	if s.bad || len(s.rest) > 0 {
		return e, nil, errMalformed
	}
	e.DID = HashDID(did)
	if e.Kind == record.Commit || e.Kind == record.Sync {
		e.Subjects = subjectsIn(blocks)
		err := e.readCommit(commit, blocks)
		return e, did, err
	}
	moment, err := time.Parse(time.RFC3339Nano, string(stamp))
	e.Time = moment.UnixMicro()
	return e, did, err
}

func (e *Event) readOps(s *scanner) {
	for n := s.expect(majorArray); n > 0 && !s.bad; n-- {
		var action, path, cid []byte
		for key := range s.keys {
			if s.null() {
				continue
			}
			switch string(key) {
			case "action":
				action = s.text()
			case "path":
				path = s.text()
			case "cid":
				cid = s.link()
			default:
				s.skip()
			}
		}
		collection, _, _ := bytes.Cut(path, []byte("/"))
		e.Ops = record.AddOp(e.Ops, record.HashOp(string(action), path, record.ShortCID(cid)))
		e.Collections |= collectionOf(string(collection))
	}
}

func (s *scanner) rev() uint64 {
	text := s.text()
	if len(text) != 13 {
		s.fail()
		return 0
	}
	return syntax.TID(text).Integer()
}

// readCommit finds the signed commit in a CAR file. A #sync names it only there, as the first root.
func (e *Event) readCommit(commit, blocks []byte) error {
	car := scanner{rest: blocks}
	header := scanner{rest: car.section()}
	if commit == nil && header.seek("roots") && header.expect(majorArray) > 0 {
		commit = header.link()
	}
	e.CID, e.Blocks = record.ShortCID(commit), record.Checksum(blocks)
	for commit != nil && len(car.rest) > 0 {
		data, found := bytes.CutPrefix(car.section(), commit)
		if block := (scanner{rest: data}); found && block.seek("data") {
			e.Root = record.ShortCID(block.link())
			return nil
		}
	}
	return fmt.Errorf("the blocks of seq %d lack the commit", e.Seq)
}
