package frame_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/frame"
	netframe "driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

func TestReadsAnAccountEventAndRefusesEveryPrefixOfIt(t *testing.T) {
	at := time.UnixMilli(1_800_000_000_123)
	data := netframe.Account("did:web:a.test", "", at).Append(nil, 1<<40)
	header, err := frame.ReadHeader(data)
	require.NoError(t, err)
	event, did, err := frame.ReadEvent(header)
	require.NoError(t, err)
	assert.Equal(t, "did:web:a.test", string(did))
	assert.Equal(t, frame.Event{Seq: 1 << 40, DID: frame.HashDID(did), Time: at.UnixMicro(), Kind: record.Account, Active: true}, event)
	for length := range data {
		header, err := frame.ReadHeader(data[:length])
		if err == nil {
			_, _, err = frame.ReadEvent(header)
		}
		assert.Error(t, err, "%d bytes", length)
	}
}

func TestShardUsesTheFirstFourBytesOfTheHash(t *testing.T) {
	// SHA-256 of "abc" begins with ba7816bf.
	for index := range 7 {
		assert.Equal(t, index == 0xba7816bf%7, frame.Shard{Index: index, Of: 7}.Holds(frame.HashDID([]byte("abc"))))
	}
}

func FuzzSeqAgreesWithALibrary(f *testing.F) {
	f.Add(netframe.Identity("did:web:a.test", "a.test", time.Unix(0, 0)).Append(nil, 7))
	f.Add(netframe.Error("FutureCursor"))
	strict, err := cbor.DecOptions{DupMapKey: cbor.DupMapKeyEnforcedAPF}.DecMode()
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := frame.ReadHeader(data)
		if err != nil || header.Kind == 0 {
			return
		}
		_, _, _ = frame.ReadEvent(header)
		var body map[string]any
		if strict.NewDecoder(bytes.NewReader(header.Body)).Decode(&body) == nil {
			assert.EqualValues(t, header.Seq, body["seq"])
		}
	})
}
