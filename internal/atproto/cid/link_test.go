package cid

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALinkOfVersionZeroIsWrittenInBase58(t *testing.T) {
	sum := sha256.Sum256([]byte("\x0a\x02\x08\x01")) // IPFS's empty folder
	require.Equal(t, "QmUNLLsPACCz1vLxQVkXqqLX5R1X345qqfHbsf67hvA3Nn", Link(append([]byte(sha256Prefix), sum[:]...)).String())
}
