package operator

import "testing"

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
