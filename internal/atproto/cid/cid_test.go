package cid_test

import (
	"encoding/base64"
	"strings"
	"testing"

	gocid "github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
)

func TestDataModelVectors(t *testing.T) {
	type vector struct {
		CBOR string `json:"cbor_base64"`
		CID  string
	}
	for _, v := range atptest.Vectors[vector](t, "data-model/data-model-fixtures.json") {
		block, err := base64.RawStdEncoding.DecodeString(v.CBOR)
		require.NoError(t, err)
		require.Equal(t, v.CID, cid.Sum(block).String())
		parsed, err := cid.Parse(v.CID)
		require.NoError(t, err)
		require.Equal(t, cid.Sum(block), parsed)
	}
}

func TestParseRefusesOtherSpellings(t *testing.T) {
	good := cid.Sum(nil).String()
	raw := gocid.NewCidV1(gocid.Raw, multihash.Multihash(cid.Sum(nil).Link()[2:])).String()
	for _, text := range []string{"", "b", good[1:], good[:58], good + "a", good + "\n", strings.ToUpper(good), raw} {
		_, err := cid.Parse(text)
		require.Error(t, err, text)
	}
}

func FuzzCutAgreesWithGoCID(f *testing.F) {
	link := []byte(cid.Sum(nil).Link())
	f.Add(append(link, "rest"...))
	f.Add(link[:20])
	f.Add(link[2:])
	f.Add(append([]byte{1, 0x55}, link[2:]...))
	f.Add(append([]byte{1, 0xa9, 0x02, 0x1e}, link[3:]...))
	f.Add(append([]byte{1, 0xf1, 0x00}, link[2:]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		link, rest, ok := cid.Cut(data)
		size, want, err := gocid.CidFromBytes(data)
		require.Equal(t, err == nil && size <= cid.MaxLinkSize, ok)
		if !ok {
			return
		}
		require.Equal(t, want.Bytes(), []byte(link))
		require.Len(t, rest, len(data)-size)
		digest, ok := link.Digest()
		require.Equal(t, want.Prefix().MhType == multihash.SHA2_256 && want.Prefix().MhLength == len(digest), ok)
		if ok {
			require.Equal(t, []byte(want.Hash()[2:]), digest[:])
		}
	})
}
