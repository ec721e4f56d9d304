package operator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"driftwood.example/driftwood/internal/api/wire"
)

func checkLists(t *testing.T, secondIsBanned bool, files ...string) {
	for _, file := range files {
		hosts, err := readHostList(strings.NewReader(file))
		assert.NoError(t, err, file)
		assert.Equal(t, []wire.ImportedHost{{Hostname: "a.example.com"}, {Hostname: "b.example.com", Banned: secondIsBanned}}, hosts, file)
	}
}

func TestHostListsAsPeopleSaveThem(t *testing.T) {
	const plain = "a.example.com\nb.example.com\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	checkLists(t, false, plain, utf16,
		"a.example.com\rb.example.com\r",
		"hostname,note\na.example.com,\"x, y\"\nb.example.com,banned last year\n",
		"\ufeff# hosts\r\n\r\n  A.Example.com. # ours\r\nwss://b.example.com/\r\na.example.com",
		"Hostname,\n\"a.example.com\",\n,\nb.example.com;\n",
		"url\nhttps://a.example.com/\nhttps://b.example.com # ours\n",
		`["a.example.com", "b.example.com"]`,
	)
}

func TestHostsMarkedBannedAreBanned(t *testing.T) {
	checkLists(t, true,
		"a.example.com\tactive\t12\t3456\nb.example.com\tbanned\t\t\n",
		"a.example.com   active  12\nb.example.com   Banned\n",
		"a.example.com\nb.example.com,banned\nb.example.com\n",
		"id,note,hostname,status\n1,\"no. #1, and\nmore\",a.example.com,active\n2,,b.example.com, BANNED\n",
		"hostname,status,notes\na.example.com,active,\"see ticket\n#412\"\nb.example.com,banned,spam\n",
		"notes,hostname,status\n\"\n#412, \"\"big\"\"\n\",a.example.com,active\n# 1,\"c.example.com\n  # 2,d.example.com\n \n5\" disk,b.example.com,banned",
		"Our host list\n\nid;Host;Blocked;\n1;a.example.com;FALSE;\n;;;\n2;b.example.com;TRUE;\n",
		"n\thost\tnote\tstatus\n1\ta.example.com\t\tidle\nn\thost\tnote\tstatus\n2\tb.example.com\t\tbanned\n",
		"HOST           STATUS  ACCOUNTS  TO CHECK\na.example.com  active  1,200     0\nb.example.com  banned  0         0\n",
		`{"cursor":"1","hosts":[{"hostname":"a.example.com","seq":5,"status":"active"}]} {"hosts":[{"hostname":"b.example.com","status":"banned"}]}`,
		"{\"hostname\":\"a.example.com\"}\n{\"hostname\":\"b.example.com\",\"status\":\"banned\"}\n",
		`[{"Host":"a.example.com","Blocked":false},{"Host":"b.example.com","Blocked":true}]`,
	)
}

func TestBadHostListImportsNothing(t *testing.T) {
	for file, cause := range map[string]string{
		"a.example.com\nb.example.com,c.example.com\n":              `line 2: "c.example.com" may be a second host`,
		"a.example.com\nnonsense\n":                                 `line 2: invalid host "nonsense"`,
		"# note\nid,host\n1,a.example.com\n2\n":                     "line 4: invalid host",
		"host\tnote\tstatus\na.example.com\t\"big\" host\tbanned\n": "line 2: a cell starts with a quote",
		"host,note\na.example.com,\"open\nb.example.com,x":          "line 2: a cell starts with a quote",
		"# only this\n":                          "names no host",
		`{"hosts":[{"hostname":"a.example.com"}`: "starts like JSON",
		`{"error":"RateLimitExceeded"}`:          "entry 1: it has no hostname",
		strings.Repeat("x", maxListBytes+1):      "split it",
	} {
		hosts, err := readHostList(strings.NewReader(file))
		require.ErrorContains(t, err, cause)
		require.Empty(t, hosts)
	}
}
