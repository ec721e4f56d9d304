package operator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoBanIsLostOutsideTheFirstHeadingsColumns(t *testing.T) {
	checkLists(t, true,
		"hostname\na.example.com\nhostname,status\nb.example.com,banned\n",
		"hostname,status,seq\na.example.com,active,1\nhostname,seq,status\nb.example.com,7,banned\n",
		"hostname,banned,seq\na.example.com,0,1\nseq,hostname,blocked\n0,b.example.com,true\n",
		"hosts\na.example.com,active\nb.example.com,banned\n",
		"# hostname,banned\na.example.com,false\nb.example.com,true\n",
		"hostname,is_banned\na.example.com,no\nb.example.com,yes\n",
		"hostname,status\na.example.com,active\nb.example.com,blocked\n",
		"a.example.com\nb.example.com blocked\n",
	)
}

func TestNoRowOrCommentIsTakenForAHeading(t *testing.T) {
	checkLists(t, true, "HOST STATUS\na.example.com active\n  # banned hosts\nb.example.com banned\n")
	_, err := readHostList(strings.NewReader("hostname,status,kind\na.example.com,active,pds\n,active,pds\nb.example.com,banned,pds\n"))
	require.ErrorContains(t, err, "line 3")
}
