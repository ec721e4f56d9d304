package jetstream

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
)

func validSubjects(record []byte) (dids []string) {
	for did := range Subjects(record) {
		if _, err := syntax.ParseDID(string(did)); err == nil {
			dids = append(dids, string(did))
		}
	}
	return dids
}

var authority = regexp.MustCompile(`^at://([^/?#]*)`)

// subjectsInJSON is the plain way.
func subjectsInJSON(text []byte) (dids []string) {
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		s, _ := token.(string)
		if uri := authority.FindStringSubmatch(s); uri != nil {
			s = uri[1]
		}
		if _, err := syntax.ParseDID(s); err == nil {
			dids = append(dids, s)
		}
	}
	return dids
}

func nested(text string) []byte {
	return cbor.AppendText([]byte("\xa1\x61a\x82\x41\x67\xa1\x61b"), text)
}

func TestWhichTextsReferToAnAccount(t *testing.T) {
	const did = "did:web:example.com%3A80"
	for _, text := range []string{did, "at://" + did, "at://" + did + "/a.b.c/key", "at://" + did + "#/a", "at://" + did + "?a"} {
		require.Equal(t, [][]byte{[]byte(did)}, slices.Collect(Subjects(nested(text))), text)
	}
	for _, text := range []string{
		"", "hello " + did, did + " hello", did + "#key", did + "/path", "at://alice.test/a.b.c/" + did,
		"https://example.com/" + did, did + strings.Repeat("a", maxDID),
	} {
		require.Empty(t, slices.Collect(Subjects(nested(text))), text)
	}
	require.Empty(t, validSubjects(cbor.AppendBytes([]byte("\xa1\x61a"), nested(did))), "bytes are not looked into")
}

func TestTheSubjectsOfTheSampleAreThoseOfItsJSON(t *testing.T) {
	found := 0
	for _, frame := range atptest.SampleFrames(t) {
		var e Event
		_, stripped := canonical(t, frame)
		count, err := e.Load(stripped, nil, 7)
		require.NoError(t, err)
		for i := range count {
			var message struct {
				Commit struct{ Record json.RawMessage }
			}
			require.NoError(t, json.Unmarshal(e.Append(nil, i, 1), &message))
			var got []string
			for did := range e.Subjects(i) {
				got = append(got, string(did))
			}
			require.Equal(t, subjectsInJSON(message.Commit.Record), got)
			found += len(got)
		}
	}
	require.Greater(t, found, 100)
}

func FuzzSubjects(f *testing.F) {
	f.Add(nested("at://did:plc:abc/a.b.c/key"))
	f.Add([]byte("\xa2\x67did:a:b\xf9\xbc\x00\x61b\x82\x67did:a:c\x67did:a:c"))
	f.Fuzz(func(t *testing.T, record []byte) {
		got := validSubjects(record)
		if text, err := cbor.AppendJSON(nil, record, 1<<20); err == nil {
			require.Equal(t, subjectsInJSON(text), got)
		}
	})
}
