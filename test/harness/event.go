package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/fxamacker/cbor/v2"
)

// The types of event.
const (
	Commit   = "#commit"
	Sync     = "#sync"
	Identity = "#identity"
	Account  = "#account"
)

// Head is a signed commit, its rev and its tree's root.
type Head struct{ CID, Rev, Data string }

// Event is a decoded frame.
type Event struct {
	Frame []byte
	Seq   int64
	Content
}

// Content is what a relay must pass on unchanged.
type Content struct {
	Type, DID string

	Head            Head   // #commit, #sync: read from the blocks
	Rev             string // #commit, #sync: as the envelope gives it
	Blocks          []byte
	Since, PrevData string
	Ops             []*comatproto.SyncSubscribeRepos_RepoOp

	Handle string // #identity
	Active bool   // #account
	Status string
}

func (e Event) String() string {
	return fmt.Sprintf("seq %d %s %s %s%s%s", e.Seq, e.Type, e.DID, e.Head.Rev, e.Handle, e.Status)
}

// Decode reads a frame. Anything but the four types of event is an error.
func Decode(frame []byte) (Event, error) {
	var header struct{ T string }
	rest, err := cbor.UnmarshalFirst(frame, &header)
	if err != nil {
		return Event{}, err
	}
	e, body := Event{Frame: frame}, bytes.NewReader(rest)
	switch header.T {
	case Commit:
		var m comatproto.SyncSubscribeRepos_Commit
		err = m.UnmarshalCBOR(body)
		e.Seq, e.Content = m.Seq, Content{DID: m.Repo, Rev: m.Rev, Blocks: m.Blocks, Since: text(m.Since), Ops: m.Ops}
		if m.PrevData != nil {
			e.PrevData = m.PrevData.String()
		}
	case Sync:
		var m comatproto.SyncSubscribeRepos_Sync
		err = m.UnmarshalCBOR(body)
		e.Seq, e.Content = m.Seq, Content{DID: m.Did, Rev: m.Rev, Blocks: m.Blocks}
	case Identity:
		var m comatproto.SyncSubscribeRepos_Identity
		err = m.UnmarshalCBOR(body)
		e.Seq, e.Content = m.Seq, Content{DID: m.Did, Handle: text(m.Handle)}
	case Account:
		var m comatproto.SyncSubscribeRepos_Account
		err = m.UnmarshalCBOR(body)
		e.Seq, e.Content = m.Seq, Content{DID: m.Did, Active: m.Active, Status: text(m.Status)}
	default:
		var m comatproto.SyncSubscribeRepos_Info
		if header.T == "#info" && m.UnmarshalCBOR(body) == nil && (m.Name == "FeedHalted" || m.Name == "FeedResumed") {
			return e, errHalt
		}
		return e, fmt.Errorf("not an event: %.200q", frame)
	}
	e.Type = header.T
	if err == nil && e.HasHead() {
		e.Head, err = readHead(e.Blocks)
	}
	return e, err
}

// HasHead reports whether the event moves its account to a commit.
func (c Content) HasHead() bool { return c.Type == Commit || c.Type == Sync }

var errHalt = errors.New("not an event, but a notice of a halt or of its end")

func readHead(blocks []byte) (Head, error) {
	commit, cid, err := repo.LoadCommitFromCAR(context.Background(), bytes.NewReader(blocks))
	if err != nil {
		return Head{}, err
	}
	return Head{CID: cid.String(), Rev: commit.Rev, Data: commit.Data.String()}, nil
}

func text(optional *string) string {
	if optional == nil {
		return ""
	}
	return *optional
}
