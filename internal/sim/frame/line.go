package frame

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/ipfs/go-cid"

	"driftwood.example/driftwood/internal/sim/record"
)

// TakenDown is the status of an account that was taken down or redacted.
const TakenDown = "takendown"

// ReadLineHeader reads the first fields of a message of the records feed. It takes them in the relay's order, since hundreds of
// consumers cannot afford to parse JSON. Their bytes are compared with those of the one that does, in ReadLine.
func ReadLineHeader(line []byte) (Header, error) {
	h := Header{Body: line}
	// An underscore is rare, so a search for it is quick.
	_, rest, _ := bytes.Cut(line, []byte(`_us":`))
	h.Time, rest = numberBefore(rest, `,"cursor":`)
	h.Seq, rest = numberBefore(rest, `,"kind":"`)
	if h.Time <= 0 || h.Seq <= 0 && !bytes.HasPrefix(rest, []byte(`progress"`)) { // the start of an empty log is seq 0
		return readNotice(line)
	}
	kind, _, _ := bytes.Cut(rest, []byte(`"`))
	h.Kind = kindNamed(kind)
	if string(kind) == "progress" {
		h.Info = Progress
	} else if h.Kind == 0 {
		return h, fmt.Errorf("a message has the unknown kind %.40q", kind)
	}
	return h, nil
}

// numberBefore returns the number that text begins with and all that follows next, or zero if next does not follow.
func numberBefore(text []byte, next string) (number int64, rest []byte) {
	for len(text) > 0 && text[0] >= '0' && text[0] <= '9' {
		number, text = 10*number+int64(text[0]-'0'), text[1:]
	}
	rest, follows := bytes.CutPrefix(text, []byte(next))
	if !follows {
		return 0, nil
	}
	return number, rest
}

func readNotice(line []byte) (Header, error) {
	var notice struct{ Error, Info struct{ Name string } }
	if err := json.Unmarshal(line, &notice); err != nil || notice.Error.Name+notice.Info.Name == "" {
		return Header{}, fmt.Errorf("a message is no notice, and does not begin with time_us, cursor and kind: %.100q", line)
	}
	return Header{Error: notice.Error.Name, Info: notice.Info.Name}, nil
}

// Line is what the checker keeps of a message of the records feed.
type Line struct {
	Seq, Time      int64
	Hash, DID, Rev uint64
	// Op is the message's op alone, as record.HashOp gives it.
	Op         uint64
	Collection Collections
	Subjects   Subjects
	Kind       record.Kind
	// WrongRecord says that the record is missing, or is not the one that its CID names.
	WrongRecord bool
	// Noted says that a note stands in for the record. Each of the simulator's has a JSON form.
	Noted             bool
	Active, TakenDown bool
}

// subject holds the fields of any of the four kinds of event.
type subject struct {
	DID        string          `json:"did"`
	Seq        int64           `json:"seq"`
	Rev        string          `json:"rev"`
	Operation  string          `json:"operation"`
	Collection string          `json:"collection"`
	RKey       string          `json:"rkey"`
	CID        string          `json:"cid"`
	Record     json.RawMessage `json:"record"`
	Note       string          `json:"note"`
	Active     bool            `json:"active"`
	Status     string          `json:"status"`
}

// ReadLine parses a whole message, apart from Hash, and checks its record against its CID.
func ReadLine(h Header) (Line, error) {
	line := Line{Seq: h.Seq, Time: h.Time, Kind: h.Kind}
	var message struct {
		DID                             string
		Commit, Sync, Identity, Account *subject
	}
	if err := json.Unmarshal(h.Body, &message); err != nil {
		return line, err
	}
	s := [...]*subject{record.Commit: message.Commit, record.Sync: message.Sync, record.Identity: message.Identity, record.Account: message.Account}[h.Kind]
	if s == nil || h.Kind != record.Commit && (s.DID != message.DID || s.Seq != h.Seq) {
		return line, errors.New("the message lacks the object of its kind, or that has another DID or seq")
	}
	line.DID, line.Active, line.TakenDown = HashDID([]byte(message.DID)), s.Active, s.Status == TakenDown
	if rev, err := syntax.ParseTID(s.Rev); err == nil {
		line.Rev = rev.Integer()
	}
	if h.Kind == record.Commit {
		id, _ := cid.Decode(s.CID) // a bad one gives the wrong Op
		line.Op = record.HashOp(s.Operation, []byte(s.Collection+"/"+s.RKey), record.ShortCID(id.Bytes()))
		line.Collection, line.WrongRecord, line.Noted = collectionOf(s.Collection), !names(id, s.Record), s.Note != ""
		line.Subjects = subjectsIn(s.Record)
	}
	return line, nil
}

// names reports whether the CID is that of the record, or both are absent.
func names(id cid.Cid, text json.RawMessage) bool {
	if !id.Defined() || text == nil {
		return !id.Defined() && text == nil
	}
	value, err := atdata.UnmarshalJSON(text)
	if err != nil {
		return false
	}
	block, err := atdata.MarshalCBOR(value)
	digest := sha256.Sum256(block)
	return err == nil && bytes.HasSuffix(id.Bytes(), digest[:])
}
