package event_test

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/syntax"
	oracle "github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/test/atptest"
)

var now = time.Date(2030, 1, 2, 3, 4, 5, 6_789_000, time.UTC)

type (
	object = map[string]any
	// absent removes a field.
	absent struct{}
)

func link(c cid.Link) oracle.Tag { return oracle.Tag{Number: 42, Content: append([]byte{0}, c...)} }

var (
	someLink = link(cid.Sum(nil).Link())
	someOp   = object{"action": "update", "path": "a.b.c/d", "cid": someLink, "prev": someLink}
	common   = object{"seq": 7, "time": "2030-01-02T03:04:05.006Z"}
	bodies   = map[string]object{
		"#commit": {
			"repo": "did:web:a.test", "rev": "3n6ct5ujevs2q", "since": "3n6ct5ujevs2p", "commit": someLink, "prevData": someLink,
			"blocks": []byte("car"), "ops": []any{someOp}, "blobs": []any{}, "rebase": false, "tooBig": false,
		},
		"#sync":     {"did": "did:web:a.test", "rev": "3n6ct5ujevs2q", "blocks": []byte("car")},
		"#identity": {"did": "did:web:a.test", "handle": "a.test"},
		"#account":  {"did": "did:web:a.test", "active": false, "status": "deleted"},
	}
)

func merged(layers ...object) object {
	out := object{}
	for _, layer := range layers {
		maps.Copy(out, layer)
	}
	maps.DeleteFunc(out, func(_ string, value any) bool { return value == absent{} })
	return out
}

func encode(order oracle.SortMode, values ...any) (out []byte) {
	mode, _ := oracle.EncOptions{Sort: order}.EncMode()
	for _, value := range values {
		encoded, err := mode.Marshal(value)
		if err != nil {
			panic(err)
		}
		out = append(out, encoded...)
	}
	return out
}

// frame returns a valid frame of a type, with changes.
func frame(frameType string, changes object) []byte {
	return encode(oracle.SortLengthFirst, object{"t": frameType, "op": 1}, merged(common, bodies[frameType], changes))
}

func withOp(changes object) object { return object{"ops": []any{merged(someOp, changes)}} }

func canonical(t testing.TB, ev *event.Event) []byte {
	const earlier = "earlier frames"
	out, slot := ev.AppendCanonical([]byte(earlier), now)
	out = out[len(earlier):]
	return slices.Insert(out, slot, event.AppendSeq(nil, ev.Seq)...)
}

func parse(t testing.TB, frame []byte) *event.Event {
	ev, err := event.Parse(frame)
	require.NoError(t, err)
	return ev
}

func TestRecordedFramesComeOutUnchanged(t *testing.T) {
	count := 0
	for _, line := range atptest.Recording(t) {
		if line.Kind != "frame" {
			continue
		}
		ev, err := event.Parse(line.Frame)
		require.Equal(t, []any{line.Type, line.Seq, line.DID}, []any{"#" + ev.Kind.String(), ev.Seq, ev.DID})
		require.NoError(t, err)
		require.Equal(t, []any{line.Facts.Since, line.Facts.PrevData, line.Facts.Ops, line.Facts.Active, line.Facts.Status},
			[]any{ev.Since.String(), ev.PrevData.String(), len(ev.Ops), ev.Active, ev.Status}, "line %d", line.N)
		require.Equal(t, line.Frame, canonical(t, ev), "line %d", line.N)
		count++
	}
	require.Equal(t, 147, count)
}

func TestEnvelopesAreMadeCanonical(t *testing.T) {
	raw := cid.Sum(nil).Link()
	raw[1] = 0x55
	for name, c := range map[string]struct {
		frameType  string
		sent, want object
	}{
		"no obsolete fields":    {"#commit", object{"tooBig": absent{}, "rebase": absent{}, "blobs": absent{}}, nil},
		"obsolete fields set":   {"#commit", object{"tooBig": true, "rebase": true, "blobs": []any{someLink}, "prev": someLink}, nil},
		"null blobs":            {"#commit", object{"blobs": nil}, nil},
		"unknown fields":        {"#commit", object{"extra": object{"float": 1.5, "text": "\xff"}}, nil},
		"no since":              {"#commit", object{"since": absent{}}, object{"since": nil}},
		"empty since":           {"#commit", object{"since": ""}, object{"since": nil}},
		"null prevData":         {"#commit", object{"prevData": nil}, object{"prevData": absent{}}},
		"no ops":                {"#commit", object{"ops": absent{}}, object{"ops": []any{}}},
		"delete without cid":    {"#commit", withOp(object{"action": "delete", "cid": absent{}}), withOp(object{"action": "delete", "cid": nil})},
		"create with null prev": {"#commit", withOp(object{"action": "create", "prev": nil}), withOp(object{"action": "create", "prev": absent{}})},
		"a raw record":          {"#commit", withOp(object{"cid": link(raw)}), withOp(object{"cid": link(raw)})},
		"the highest seq":       {"#sync", object{"seq": math.MaxInt64}, object{"seq": math.MaxInt64}},
		"no time":               {"#sync", object{"time": absent{}}, nil},
		"time without a zone":   {"#sync", object{"time": "2020-01-01T00:00:00"}, nil},
		"time as a number":      {"#sync", object{"time": 12}, nil},
		"time past 9999":        {"#sync", object{"time": "9999-12-31T23:59:59-01:00"}, nil},
		"time with an offset":   {"#sync", object{"time": "2020-01-01T02:00:00.1234567+02:00"}, object{"time": "2020-01-01T00:00:00.123456Z"}},
		"a bad handle":          {"#identity", object{"handle": "not a handle"}, object{"handle": absent{}}},
		"a null status":         {"#account", object{"status": nil}, object{"status": absent{}}},
		"a status not in UTF-8": {"#account", object{"status": "\xff"}, object{"status": absent{}}},
		"a new status":          {"#account", object{"status": "sleeping"}, object{"status": "sleeping"}},
	} {
		t.Run(name, func(t *testing.T) {
			sent := encode(oracle.SortFastShuffle, object{"t": c.frameType, "op": 1, "new": 1}, merged(common, bodies[c.frameType], c.sent))
			require.Equal(t, frame(c.frameType, c.want), canonical(t, parse(t, sent)))
		})
	}
}

func TestRefusedEventsKeepTheirSeqAndDID(t *testing.T) {
	for name, c := range map[string]struct {
		frame []byte
		want  error
	}{
		"a bad rev":            {frame("#sync", object{"rev": "1"}), event.ErrInvalid},
		"no blocks":            {frame("#sync", object{"blocks": absent{}}), event.ErrInvalid},
		"no active":            {frame("#account", object{"active": absent{}}), event.ErrInvalid},
		"a bad since":          {frame("#commit", object{"since": 5}), event.ErrInvalid},
		"no commit":            {frame("#commit", object{"commit": nil}), event.ErrInvalid},
		"prevData as text":     {frame("#commit", object{"prevData": "bafy"}), event.ErrInvalid},
		"ops as a map":         {frame("#commit", object{"ops": object{}}), event.ErrInvalid},
		"an unknown action":    {frame("#commit", withOp(object{"action": "move"})), event.ErrInvalid},
		"prev is no link":      {frame("#commit", withOp(object{"prev": "text"})), event.ErrInvalid},
		"update without cid":   {frame("#commit", withOp(object{"cid": nil})), event.ErrInvalid},
		"create with prev":     {frame("#commit", withOp(object{"action": "create"})), event.ErrInvalid},
		"delete with cid":      {frame("#commit", withOp(object{"action": "delete"})), event.ErrInvalid},
		"tooBig, unprovable":   {frame("#commit", object{"tooBig": true, "prevData": absent{}}), event.ErrTooLarge},
		"201 ops":              {frame("#commit", object{"ops": slices.Repeat([]any{someOp}, 201)}), event.ErrTooLarge},
		"large #commit blocks": {frame("#commit", object{"blocks": make([]byte, 2_000_001)}), event.ErrTooLarge},
		"large #sync blocks":   {frame("#sync", object{"blocks": make([]byte, 10_001)}), event.ErrTooLarge},
		"a large frame":        {frame("#identity", object{"extra": make([]byte, 5_000_000)}), event.ErrTooLarge},
		"a retired type":       {frame("#handle", bodies["#identity"]), nil},
	} {
		ev, err := event.Parse(c.frame)
		require.ErrorIs(t, err, c.want, name)
		require.Equal(t, []any{int64(7), "did:web:a.test"}, []any{ev.Seq, ev.DID}, name)
	}
	for _, seq := range []any{absent{}, -1, "7", 7.0, uint64(math.MaxInt64) + 1} {
		ev, err := event.Parse(frame("#identity", object{"seq": seq}))
		require.ErrorIs(t, err, event.ErrInvalid)
		require.Equal(t, []any{int64(0), "did:web:a.test"}, []any{ev.Seq, ev.DID})
	}
}

func TestLargestEventsFitTheirBound(t *testing.T) {
	op := merged(someOp, object{"path": "a.b.c/" + strings.Repeat("k", 512)})
	for _, ops := range []int{0, event.MaxOps} {
		ev := parse(t, frame("#commit", object{
			"repo": "did:web:" + strings.Repeat("a", 2040), "time": "2030-01-02T03:04:05.006007Z",
			"ops": slices.Repeat([]any{op}, ops), "blocks": make([]byte, event.MaxCommitBlocks),
		}))
		require.Less(t, len(canonical(t, ev)), event.MaxFrameSize)
	}
}

func TestBrokenFraming(t *testing.T) {
	good := frame("#identity", nil)
	broken := [][]byte{
		append(bytes.Clone(good), 0), []byte("<html>"), []byte("\xa1\x62op\x01\xbf\xff"),
		encode(0, object{"t": "#commit"}, object{}), encode(0, object{"op": 1}, 5), encode(0, 5, object{}),
	}
	for size := range good {
		broken = append(broken, good[:size])
	}
	for _, data := range broken {
		ev, err := event.Parse(data)
		require.ErrorIs(t, err, event.ErrFraming, "%q", data)
		require.Nil(t, ev)
	}
	require.Equal(t, event.Unknown, parse(t, encode(0, object{"op": 2, "t": "#commit"}, object{})).Kind)
}

func TestSyntaxVectors(t *testing.T) {
	accepted := func(frameType string, changes object) bool {
		_, err := event.Parse(frame(frameType, changes))
		return err == nil
	}
	for name, accepts := range map[string]func(string) bool{
		"did":       func(s string) bool { return accepted("#identity", object{"did": s}) },
		"nsid":      func(s string) bool { return accepted("#commit", withOp(object{"path": s + "/k"})) },
		"recordkey": func(s string) bool { return accepted("#commit", withOp(object{"path": "a.b.c/" + s})) },
		"handle":    func(s string) bool { return parse(t, frame("#identity", object{"handle": s})).Handle == s },
	} {
		for _, text := range atptest.SyntaxVectors(t, name+"_syntax_valid") {
			require.True(t, accepts(text), "%s %q", name, text)
		}
		for _, text := range atptest.SyntaxVectors(t, name+"_syntax_invalid") {
			require.False(t, accepts(text), "%s %q", name, text)
		}
	}
}

func TestAnyTimeComesOutValid(t *testing.T) {
	for _, name := range []string{"datetime_syntax_valid", "datetime_syntax_invalid", "datetime_parse_invalid"} {
		for _, text := range atptest.SyntaxVectors(t, name) {
			var body comatproto.SyncSubscribeRepos_Identity
			rest, err := oracle.UnmarshalFirst(canonical(t, parse(t, frame("#identity", object{"time": text}))), new(any))
			require.NoError(t, err)
			require.NoError(t, body.UnmarshalCBOR(bytes.NewReader(rest)))
			got, err := syntax.ParseDatetimeTime(body.Time)
			require.NoError(t, err, text)
			if sent, err := syntax.ParseDatetimeTime(text); err == nil && sent.Year() >= 1970 {
				require.True(t, sent.Truncate(time.Microsecond).Equal(got), text)
			}
		}
	}
}

func TestOwnFrames(t *testing.T) {
	account := atptest.NewAccount("own")
	account.Now = func() time.Time { return now }
	account.Post()
	require.Equal(t, account.SyncFrame(0), canonical(t, event.NewSync(account.DID, account.Head.Rev, account.CommitBlock)))
	require.Equal(t, account.IdentityFrame(0, ""), canonical(t, &event.Event{Kind: event.Identity, DID: account.DID}))
	require.Equal(t, account.AccountFrame(0, true, ""), canonical(t, event.NewAccount(account.DID, true, "")))
	require.Equal(t, account.AccountFrame(0, false, "takendown"), canonical(t, event.NewAccount(account.DID, false, "takendown")))

	info, failure := event.InfoFrame("OutdatedCursor", ""), event.ErrorFrame("FutureCursor", "why")
	require.Equal(t, atptest.Frame("#info", &comatproto.SyncSubscribeRepos_Info{Name: "OutdatedCursor"}), info)
	require.Equal(t, encode(oracle.SortLengthFirst, object{"op": -1}, object{"error": "FutureCursor", "message": "why"}), failure)
	require.Equal(t, &event.Event{Kind: event.Info, Name: "OutdatedCursor"}, parse(t, info))
	require.Equal(t, &event.Event{Kind: event.Error, Name: "FutureCursor", Message: "why"}, parse(t, failure))
}

func FuzzCanonicalFormIsStable(f *testing.F) {
	for frameType := range bodies {
		f.Add(frame(frameType, nil))
	}
	f.Add(event.ErrorFrame("Name", "message"))
	f.Fuzz(func(t *testing.T, data []byte) {
		ev, err := event.Parse(data)
		if err != nil || ev.Kind < event.Commit || ev.Kind > event.Account {
			return
		}
		out := canonical(t, ev)
		again := parse(t, out)
		ev.Time = again.Time
		require.Equal(t, ev, again)

		var header, body any
		rest, err := oracle.UnmarshalFirst(out, &header)
		require.NoError(t, err)
		require.NoError(t, oracle.Unmarshal(rest, &body))
		require.Equal(t, encode(oracle.SortLengthFirst, header, body), out)
	})
}
