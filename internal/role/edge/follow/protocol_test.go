package follow

import (
	"bytes"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/test/atptest"
)

var begin = flag.Bool("begin", false, "write the sample of a new version")

// sample has every message. Many of their types are the cluster's own, whose changes could otherwise break followers unnoticed.
type sample struct {
	Report     Report
	Word       Word
	Span       Span
	Position   Position
	Redactions []Redaction
	Quiet      model.QuietSpan
	Grants     control.GrantList
	None       Part
}

func newSample() sample {
	history, jumps := model.History{ID: 1, Seq: 2}, []model.Jump{{After: 1, Next: 9, FromMicros: 2, UntilMicros: 3, Back: true}}
	accounts := []filter.Account{{Key: 1, Fingerprint: 2}}
	return sample{
		Report{history, []control.Follower{{Keys: []string{"a"}, ID: 1, Address: "b", Erased: 2, Age: 3}}},
		Word{history, control.Bounds{
			Trimmed: 1, Head: 2, TrimmedMicros: 3, Unshown: 4, Provisional: true, Rewritten: 5, Redactions: model.Redactions{Made: 6, Erased: 7, Through: 8},
			Jumps: jumps, Restored: 9, Admitted: 10, Unrecorded: 11, Dating: model.Dating{Gaps: jumps}, NextMicros: 12,
		}, time.Unix(1, 0).UTC(), "a halt", []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, model.RulingSet{Count: 1}},
		Span{history, 1, 2, model.Selection{Cover: model.Cover{{Index: 1, Of: 2}}, Detail: model.WithoutProofs}, &filter.Portable{
			Authors: accounts, Subjects: accounts, Collections: []string{"a.*"}, Kinds: []string{"commit"},
		}},
		Position{1, true}, []Redaction{{1, []string{"did:web:a.test"}}}, model.QuietSpan{Filter: model.FilterID{1}, From: 2, Through: 3},
		control.GrantList{Grants: []model.Grant{{
			GrantName: model.GrantName{Kind: model.KeyGrant, Name: "a"}, Revoked: true, Hash: []byte{1}, Plan: "b", Follows: true,
			Quotas: model.Quotas{Connections: new(int64(0)), Rate: new(int64(1)), Replay: new(int64(2)), History: new(int64(3))},
		}}},
		Part{From: 1, Expired: true, Lost: &model.SeqRange{After: 2, Last: 3}},
	}
}

var head = block.Block{After: 4, Last: 7, Redactions: 1, LastMicros: 2000, SpacedFrom: 3}

type unpacked struct {
	Data   []byte
	Events []block.Event
}

func newBlock(t *testing.T) *block.Block {
	f, author := block.NewFramer(), atptest.NewAccount("author")
	for i := range 3 {
		parsed, err := event.Parse(author.Commit(atptest.Write{Path: fmt.Sprint("a.b.c/", i), Record: []byte("\xa1\x61a\x61b")}).Frame(1))
		require.NoError(t, err)
		stored, _, err := model.Payload(nil).Append(parsed, time.Unix(1, 0)).Next()
		require.NoError(t, err)
		require.NoError(t, f.AddFrame(segment.Event{Seq: model.Seq(i + 5), Time: time.Duration(i), Wall: int64(1000 * i), StoredEvent: stored}))
	}
	return f.Finish(head)
}

func TestWhatThisVersionOnceWroteIsStillReadAlike(t *testing.T) {
	name := "testdata/version" + Version + ".cbor"
	if *begin {
		b := newBlock(t)
		packed, err := b.Pack(model.Selection{})
		require.NoError(t, err)
		part := Part{Head: &packed.Head, Records: packed.Records, Proofs: packed.Proofs}
		require.NoError(t, os.WriteFile(name, slices.Concat(codec.Marshal(newSample()), codec.Marshal(part), codec.Marshal(unpacked{b.Data, b.Events})), 0o600))
	}
	written, err := os.ReadFile(name)
	require.NoError(t, err)
	var messages sample
	var part Part
	items := codec.NewDecoder(bytes.NewReader(written))
	require.NoError(t, items.Decode(&messages))
	require.Equal(t, newSample(), messages)
	require.NoError(t, items.Decode(&part))
	got, err := block.Packed{Head: *part.Head, Records: part.Records, Proofs: part.Proofs}.Unpack()
	require.NoError(t, err)
	var held unpacked
	require.NoError(t, items.Decode(&held))
	want := head
	want.Data, want.Events = held.Data, held.Events
	require.Equal(t, &want, got)
}
