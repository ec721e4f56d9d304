package operator

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestHostListsAsPeopleSaveThem(t *testing.T) {
	const plain = "a.example.com\nb.example.com\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for _, file := range []string{
		plain, utf16,
		"a.example.com\rb.example.com\r",
		"hostname,note\na.example.com,\"x, y\"\nb.example.com,\n",
		"\ufeff# hosts\r\n\r\n  A.Example.com. # ours\r\nwss://b.example.com/\r\na.example.com",
		"Hostname,\n\"a.example.com\",\n,\nb.example.com;\n",
	} {
		names, err := readHostList(strings.NewReader(file))
		require.NoError(t, err)
		require.Equal(t, []string{"a.example.com", "b.example.com"}, names)
	}
}

func TestBadHostListImportsNothing(t *testing.T) {
	for file, cause := range map[string]string{
		"a.example.com\nb.example.com,active\n": `line 2: invalid host "b.example.com,active"`,
		"# only this\n":                         "names no host",
		strings.Repeat("x", maxListBytes+1):     "split it",
	} {
		names, err := readHostList(strings.NewReader(file))
		require.ErrorContains(t, err, cause)
		require.Empty(t, names)
	}
}

func TestOutsideTextCannotSteerTheTerminal(t *testing.T) {
	const hostile = "a\x1b[2J\u009b\x7f\u202e\U000e0041\n\tb"
	var out strings.Builder
	printer := target{out: &out}
	require.NoError(t, printer.show(nil, row(hostile, "next")))
	require.Equal(t, "a [2J      b  next\n", out.String())

	out.Reset()
	printer.JSON = true
	require.NoError(t, printer.show(hostile))
	require.Regexp(t, `^[ -~]+\n$`, out.String())
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(out.String()), &decoded))
	require.Equal(t, hostile, decoded)
}
