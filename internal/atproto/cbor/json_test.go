package cbor_test

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"math"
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
		text, err := cbor.AppendJSON(nil, record, 1<<20)
		require.NoError(t, err)
		require.JSONEq(t, string(fixture.JSON), string(text))
		require.Zero(t, testing.AllocsPerRun(10, func() { text, _ = cbor.AppendJSON(text[:0], record, 1<<20) }))
	}
}

func TestRecordsWithoutAJSONForm(t *testing.T) {
	for record, cause := range map[string]string{
		"":          "one CBOR map",
		"\x81\x01":  "one CBOR map",
		"\xa0\x00":  "one CBOR map",
		"\xa1\x61a": "truncated",
		"\xa1\x61a\x9b\xff\xff\xff\xff\xff\xff\xff\xff": "truncated",
		"\xa1\x01\x01":                    "key",
		"\xa3\x61b\x01\x61a\x01\x61b\x02": "key",
		"\xa1\x61\xff\x01":                "key",
		"\xa1\x61a\xf9\x7e\x00":           "JSON lacks",
		"\xa1\x61a\xf7":                   "JSON lacks",
		"\xa1\x61a\xc1\x01":               "JSON lacks",
		"\xa1\x61a" + strings.Repeat("\x81", 128) + "\x01": "nested",
	} {
		text, err := cbor.AppendJSON([]byte("kept"), []byte(record), 1<<20)
		require.ErrorContains(t, err, cause, "%q", record)
		require.Equal(t, "kept", string(text))
	}
	text, err := cbor.AppendJSON(nil, []byte("\xa2\x61b\x20\x61a\x63\"\n\x00"), 1<<20)
	require.NoError(t, err, "keys in another order are still clear")
	require.Equal(t, `{"b":-1,"a":"\"\n\u0000"}`, string(text))
}

func TestAnyBytesGiveValidJSONOrAnError(t *testing.T) {
	items := []string{"\xa1", "\xa2", "\x82", "\x61a", "\x61b", "\x61\x22", "\x41\x00", "\x01", "\x38", "\xf5", "\xf6", "\xd8\x2a", "\x78", "\xbf"}
	rapid.Check(t, func(t *rapid.T) {
		record := "\xa1\x61a" + strings.Join(rapid.SliceOfN(rapid.SampledFrom(items), 1, 6).Draw(t, "items"), "")
		text, err := cbor.AppendJSON(nil, []byte(record), 1<<20)
		require.True(t, err != nil || json.Valid(text), "%s", text)
	})
}

func TestRecordsBeyondTheDataModelKeepTheirJSONForm(t *testing.T) {
	for value, want := range map[string]string{
		"\xfb\x40\x49\xc0\xe5\x60\x41\x89\x37": "51.507",
		"\xfa\x3f\xc0\x00\x00":                 "1.5",
		"\xf9\xbc\x00":                         "-1",
		"\x1b\xff\xff\xff\xff\xff\xff\xff\xff": "18446744073709551615",
		"\x3b\xff\xff\xff\xff\xff\xff\xff\xff": "-18446744073709551616",
		"\x63a\xffb":                           "\"a\ufffdb\"",
		strings.Repeat("\x81", 127) + "\x01":   strings.Repeat("[", 127) + "1" + strings.Repeat("]", 127),
	} {
		text, err := cbor.AppendJSON(nil, []byte("\xa1\x61a"+value), 1<<20)
		require.NoError(t, err, "%q", value)
		require.Equal(t, `{"a":`+want+`}`, string(text))
	}
}

func TestFloatsAreWrittenAsTheStandardLibraryDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.Float64().Draw(t, "number")
		want, _ := json.Marshal(map[string]float64{"a": number})
		text, _ := cbor.AppendJSON(nil, binary.BigEndian.AppendUint64([]byte("\xa1\x61a\xfb"), math.Float64bits(number)), 1<<20)
		require.Equal(t, string(want), string(text))
	})
}
