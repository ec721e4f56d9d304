// Package follow is the protocol by which a follower reads its origin. It changes nothing there.
//
// A call is a POST of one CBOR item to the public port, and its answer is a sequence of such items.
// Both ends ignore fields that they do not know. Any other change needs a new Version.
package follow

import (
	"errors"
	"net/netip"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

const (
	// Root has all versions under it.
	Root, Version = "/xrpc/_follow/", "1"
	// Prefix precedes a call's name, or the path of a query that a follower passes on.
	Prefix = Root + Version
	// UnsupportedVersion is the error that any other version gets.
	UnsupportedVersion = "UnsupportedVersion"
	// FollowsHeader has the URL that the caller follows. Another follower of that URL answers 421: a balancer has
	// both it and the origin, and followers that read each other could make a loop.
	FollowsHeader = "Driftwood-Follows"
	// MediaType is that of requests and answers.
	MediaType = "application/cbor-seq"
	// SignOfLife is the longest pause in the live feed.
	SignOfLife = 500 * time.Millisecond
)

// ErrOtherHistory refuses a call whose seqs may mean other events to the caller.
var ErrOtherHistory = errors.New("the seq has jumped since the follower's last word")

// Call has a request of type Q, and answers of type A.
type Call[Q, A any] struct{ Name string }

// The calls. Only Live and Events have several answers.
var (
	AskWord = Call[Report, Word]{"word"}
	// Live gives the whole feed above Span.After, without end.
	Live = Call[Span, Part]{"live"}
	// Events gives the start of a span, or all of it and up to the next event. It gives nothing that a Filter would have to scan for.
	Events = Call[Span, Part]{"events"}
	// Seek takes a time in microseconds.
	Seek = Call[int64, Position]{"seek"}
	// Redactions gives a page of those above a number.
	Redactions = Call[uint64, []Redaction]{"redactions"}
	// Quiet is control.QuietThrough.
	Quiet = Call[model.QuietSpan, model.Seq]{"quiet"}
	// Grants gives the plans, and the hashes of the keys.
	Grants = Call[control.None, control.GrantList]{"grants"}
)

// Report is a follower's account of itself, and then of those behind it. Their counts are of that History.
type Report struct {
	History   model.History
	Followers []control.Follower
}

// Word is how things stood at some moment after it was asked for, as a quorum has confirmed.
type Word struct {
	History model.History
	Bounds  control.Bounds
	Time    time.Time `cbor:",omitzero"` // the cluster's, if it knows that
	// Halt says why no event gets a seq, if that is so.
	Halt   string          `cbor:",omitempty"`
	Bans   []netip.Prefix  `cbor:",omitempty"`
	Grants model.RulingSet `cbor:",omitzero"`
}

// Span names the events above After, up to Last.
type Span struct {
	History     model.History
	After, Last model.Seq
	Selection   model.Selection
	Filter      *filter.Portable `cbor:",omitempty"`
}

// Part is a block, or why there is none. An empty one is a sign of life.
type Part struct {
	Head            *block.Block `cbor:",omitempty"`
	Records, Proofs []byte       `cbor:",omitempty"` // as in a block.Packed
	// From says that the live feed goes on above this seq. What it leaves out is to be read as history.
	From    model.Seq       `cbor:",omitempty"`
	Expired bool            `cbor:",omitempty"`
	Lost    *model.SeqRange `cbor:",omitempty"`
}

// Position is what assemble.Source's Seek finds.
type Position struct {
	After   model.Seq
	Expired bool `cbor:",omitempty"`
}

// Redaction has the accounts whose events it has changed.
type Redaction struct {
	Number uint64
	DIDs   []string
}
