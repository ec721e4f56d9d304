package atptest

import (
	"bytes"
	"io"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/syntax"
)

// Frame returns a header of the given type, such as "#info", and a body.
func Frame(frameType string, body interface{ MarshalCBOR(io.Writer) error }) []byte {
	frame := bytes.NewBuffer(must(atdata.MarshalCBOR(map[string]any{"t": frameType, "op": int64(1)})))
	check(body.MarshalCBOR(frame))
	return frame.Bytes()
}

// SyncFrame returns a #sync of the account's head.
func (a *Account) SyncFrame(seq int64) []byte {
	return Frame("#sync", &comatproto.SyncSubscribeRepos_Sync{
		Seq: seq, Did: a.DID, Time: a.time(), Rev: a.Head.Rev.String(), Blocks: CAR(a.Head.Commit, a.CommitBlock),
	})
}

// IdentityFrame returns an #identity. The handle may be "".
func (a *Account) IdentityFrame(seq int64, handle string) []byte {
	return Frame("#identity", &comatproto.SyncSubscribeRepos_Identity{Seq: seq, Did: a.DID, Time: a.time(), Handle: optional(handle)})
}

// AccountFrame returns an #account. The status may be "".
func (a *Account) AccountFrame(seq int64, active bool, status string) []byte {
	return Frame("#account", &comatproto.SyncSubscribeRepos_Account{Seq: seq, Did: a.DID, Time: a.time(), Active: active, Status: optional(status)})
}

func (a *Account) time() string { return a.Now().UTC().Format(syntax.AtprotoDatetimeLayout) }

func optional(s string) *string {
	if s == "" {
		return nil
	}
	return &s
}
