package frame

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/ipfs/go-cid"

	"driftwood.example/driftwood/internal/sim/record"
)

// SecondVersion is the method of the second version of the records feed.
const SecondVersion = "network.bsky.jetstream.subscribeEvents"

// Row is a message of the second version.
type Row struct {
	// Kind is 0 for a notice, which has an Info or an Error.
	Kind        record.Kind
	Info, Error string
	Seq         int64
	DID         string
	// Path, Rev and CID are a commit's. A deletion has the ShortCID 0.
	Path     string
	Rev, CID uint64
	// WrongRecord says that the record is missing, or is not the one that its CID names.
	WrongRecord bool
	// Active and Status are an account event's.
	Active bool
	Status string
}

// ReadRow parses a message of the second version.
func ReadRow(text []byte) (Row, error) {
	var message struct {
		Error   string
		Payload struct {
			subject
			Type    string `json:"$type"`
			Name    string
			Account subject
		}
	}
	if err := json.Unmarshal(text, &message); err != nil || message.Error != "" {
		return Row{Error: message.Error}, err
	}
	p := &message.Payload
	kind := strings.TrimPrefix(p.Type, SecondVersion+"#")
	row := Row{Kind: kindNamed([]byte(kind)), Info: p.Name, Seq: p.Seq, DID: p.DID, Active: p.Account.Active, Status: p.Account.Status}
	switch {
	case kind == "info":
	case row.Kind == 0 || row.Seq <= 0 || row.DID == "":
		return row, fmt.Errorf("a message lacks its kind, seq or DID: %.100q", text)
	case row.Kind == record.Commit:
		rev, err := syntax.ParseTID(p.Rev)
		id, _ := cid.Decode(p.CID) // a bad one is undefined
		if err != nil || id.Defined() == (p.Operation == "delete") {
			return row, errors.New("a commit has a bad rev, or its CID does not suit its operation")
		}
		row.Path, row.Rev, row.CID, row.WrongRecord = p.Collection+"/"+p.RKey, rev.Integer(), record.ShortCID(id.Bytes()), !names(id, p.Record)
	}
	return row, nil
}
