package cbor_test

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/test/atptest"
)

func TestJSONOfThePublishedFixtures(t *testing.T) {
	var fixtures []struct {
		JSON json.RawMessage
		CBOR string `json:"cbor_base64"`
	}
	require.NoError(t, json.Unmarshal(atptest.SharedFile(t, "interop/data-model/data-model-fixtures.json"), &fixtures))
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		record, err := base64.RawStdEncoding.DecodeString(fixture.CBOR)
		require.NoError(t, err)
		text, err := cbor.AppendJSON(nil, record)
		require.NoError(t, err)
		require.JSONEq(t, string(fixture.JSON), string(text))
		require.Zero(t, testing.AllocsPerRun(10, func() { text, _ = cbor.AppendJSON(text[:0], record) }))
	}
}

func TestRecordsWithoutAJSONForm(t *testing.T) {
	for record, cause := range map[string]string{
		"":          "one CBOR map",
		"\x81\x01":  "one CBOR map",
		"\xa0\x00":  "one CBOR map",
		"\xa1\x61a": "truncated",
		"\xa1\x61a\x9b\xff\xff\xff\xff\xff\xff\xff\xff": "truncated",
		"\xa1\x01\x01":                                     "key",
		"\xa3\x61b\x01\x61a\x01\x61b\x02":                  "key",
		"\xa1\x61a\x61\xff":                                "UTF-8",
		"\xa1\x61a\xf9\x3c\x00":                            "float",
		"\xa1\x61a\xf7":                                    "data model",
		"\xa1\x61a\xc1\x01":                                "data model",
		"\xa1\x61a\x1b\xff\xff\xff\xff\xff\xff\xff\xff":    "data model",
		"\xa1\x61a" + strings.Repeat("\x81", 100) + "\x01": "nested",
	} {
		text, err := cbor.AppendJSON([]byte("kept"), []byte(record))
		require.ErrorContains(t, err, cause, "%q", record)
		require.Equal(t, "kept", string(text))
	}
	text, err := cbor.AppendJSON(nil, []byte("\xa2\x61b\x20\x61a\x63\"\n\x00"))
	require.NoError(t, err, "keys in another order are still clear")
	require.Equal(t, `{"b":-1,"a":"\"\n\u0000"}`, string(text))
}

func TestAnyBytesGiveValidJSONOrAnError(t *testing.T) {
	items := []string{"\xa1", "\xa2", "\x82", "\x61a", "\x61b", "\x61\x22", "\x41\x00", "\x01", "\x38", "\xf5", "\xf6", "\xd8\x2a", "\x78", "\xbf"}
	rapid.Check(t, func(t *rapid.T) {
		record := "\xa1\x61a" + strings.Join(rapid.SliceOfN(rapid.SampledFrom(items), 1, 6).Draw(t, "items"), "")
		text, err := cbor.AppendJSON(nil, []byte(record))
		require.True(t, err != nil || json.Valid(text), "%s", text)
	})
}
