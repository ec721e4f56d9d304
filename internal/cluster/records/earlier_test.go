package records

import (
	"bytes"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestDeathsWhoseKeysTheSixthReleaseCutAreMended(t *testing.T) {
	const did, notes = "did:plc:a", "com.example.note"
	long := strings.Repeat("x", 256)
	var b Builder
	b.AddPiece(did, long, 1, false)
	b.AddPiece(did, notes, 2, true)
	b.Add(&jetstream.Row{Seq: 2, Kind: jetstream.CreateRow, DID: []byte(did), Collection: []byte(notes), Rkey: []byte("one"), Payload: []byte{0xa0}})
	deleted := &jetstream.Row{Seq: 3, Kind: jetstream.DeleteRow, DID: []byte(did), Collection: []byte(notes), Rkey: []byte("two")}
	b.AddDeath(deleted)
	b.Add(deleted)
	file := b.Finish(new(model.KeptFile))
	d, err := ParseDirectory(file, uint32(len(file)))
	require.NoError(t, err)
	sound := file[d.Pages[0].Offset:][:d.Pages[0].Length]

	plain, err := zstd.DecodeTo(nil, sound)
	require.NoError(t, err)
	cut := zstd.EncodeTo(nil, bytes.Replace(plain, []byte(notes+"two"), []byte(long+notes+"two"), 1))
	_, err = jetstream.ReadBlock(cut)
	require.ErrorIs(t, err, jetstream.ErrBadBlock)
	mended, err := MendDeaths(file, cut)
	require.NoError(t, err)
	require.Equal(t, sound, mended)
}
