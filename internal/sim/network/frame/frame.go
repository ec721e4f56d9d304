// Package frame encodes the messages of a host's event stream.
package frame

import (
	"time"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/repo"
)

const timeLayout = "2006-01-02T15:04:05.000000Z"

// Frame is an event that lacks its seq, so that it can be encoded before its host numbers it.
type Frame struct {
	Bytes []byte
	// SeqAt is where the seq's value belongs.
	SeqAt int
}

// Append appends the whole message.
func (f Frame) Append(b []byte, seq uint64) []byte {
	return append(dagcbor.Uint(append(b, f.Bytes[:f.SeqAt]...), seq), f.Bytes[f.SeqAt:]...)
}

// Len returns the length of the whole message.
func (f Frame) Len(seq uint64) int { return len(f.Bytes) + len(dagcbor.Uint(make([]byte, 0, 9), seq)) }

// Omit names the fields of a #commit that some hosts leave out.
type Omit struct{ PrevData, Obsolete, Since, Prev bool }

func begin(b []byte, kind string, fields int) []byte {
	b = dagcbor.Uint(dagcbor.Text(dagcbor.Field(dagcbor.Map(b, 2), "t", kind), "op"), 1)
	return dagcbor.Map(b, fields)
}

func appendTime(b []byte, at time.Time) []byte {
	return at.UTC().AppendFormat(dagcbor.TextHead(dagcbor.Text(b, "time"), len(timeLayout)), timeLayout)
}

// Commit encodes a #commit into buffer.
func Commit(buffer []byte, c *repo.Commit, blocks []byte, at time.Time, omit Omit) Frame {
	withPrevData := !omit.PrevData && c.PrevData != (dagcbor.CID{})
	fields := 8
	if withPrevData {
		fields++
	}
	if !omit.Obsolete {
		fields += 3
	}
	b := dagcbor.Array(dagcbor.Text(begin(buffer[:0], "#commit", fields), "ops"), len(c.Ops))
	for i := range c.Ops {
		b = appendOp(b, &c.Ops[i], omit)
	}
	b = dagcbor.Text(dagcbor.Field(b, "rev", c.Rev.String()), "seq")
	seqAt := len(b)
	b = appendTime(dagcbor.Field(b, "repo", c.DID), at)
	if !omit.Obsolete {
		b = dagcbor.Array(dagcbor.Text(b, "blobs"), 0)
	}
	if c.Since == 0 || omit.Since {
		b = append(dagcbor.Text(b, "since"), dagcbor.Null)
	} else {
		b = dagcbor.Field(b, "since", c.Since.String())
	}
	id := c.CID()
	b = dagcbor.Link(dagcbor.Text(dagcbor.Bytes(dagcbor.Text(b, "blocks"), blocks), "commit"), &id)
	if !omit.Obsolete {
		b = dagcbor.Bool(dagcbor.Text(dagcbor.Bool(dagcbor.Text(b, "rebase"), false), "tooBig"), false)
	}
	if withPrevData {
		b = dagcbor.Link(dagcbor.Text(b, "prevData"), &c.PrevData)
	}
	return Frame{b, seqAt}
}

func appendOp(b []byte, op *repo.Op, omit Omit) []byte {
	action, fields := op.Action(), 4
	if action == "create" || omit.Prev {
		fields = 3
	}
	b = dagcbor.Link(dagcbor.Text(dagcbor.Map(b, fields), "cid"), &op.CID)
	b = dagcbor.Field(b, "path", op.Key.String())
	if fields == 4 {
		b = dagcbor.Link(dagcbor.Text(b, "prev"), &op.Prev)
	}
	return dagcbor.Field(b, "action", action)
}

// Sync encodes a #sync.
func Sync(h *repo.Head, blocks []byte, at time.Time) Frame {
	b := dagcbor.Field(dagcbor.Field(begin(nil, "#sync", 5), "did", h.DID), "rev", h.Rev.String())
	f := seqAndTime(b, at)
	f.Bytes = dagcbor.Bytes(dagcbor.Text(f.Bytes, "blocks"), blocks)
	return f
}

// Identity encodes an #identity.
func Identity(did, handle string, at time.Time) Frame {
	f := seqAndTime(dagcbor.Field(begin(nil, "#identity", 4), "did", did), at)
	f.Bytes = dagcbor.Field(f.Bytes, "handle", handle)
	return f
}

// Account encodes an #account. An empty status means active.
func Account(did, status string, at time.Time) Frame {
	fields := 4
	if status != "" {
		fields++
	}
	f := seqAndTime(dagcbor.Field(begin(nil, "#account", fields), "did", did), at)
	f.Bytes = dagcbor.Bool(dagcbor.Text(f.Bytes, "active"), status == "")
	if status != "" {
		f.Bytes = dagcbor.Field(f.Bytes, "status", status)
	}
	return f
}

func seqAndTime(b []byte, at time.Time) Frame {
	b = dagcbor.Text(b, "seq")
	return Frame{SeqAt: len(b), Bytes: appendTime(b, at)}
}

// Info returns a whole #info message.
func Info(name string) []byte { return dagcbor.Field(begin(nil, "#info", 1), "name", name) }

// Error returns a whole error message.
func Error(name string) []byte {
	const minusOne = 0x20
	header := append(dagcbor.Text(dagcbor.Map(nil, 1), "op"), minusOne)
	return dagcbor.Field(dagcbor.Map(header, 1), "error", name)
}
