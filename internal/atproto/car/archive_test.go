package car

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// A run of full places costs its square to fill, and that comes before any signature is checked.
func TestOneDigestUnderManyCodecsIsSpreadOverTheTable(t *testing.T) {
	data, digest := Single(nil), cid.Sum(nil)
	var links []cid.Link
	for codec := range uint64(5000) {
		link := slices.Concat(binary.AppendUvarint([]byte{1}, codec), []byte{0x12, 0x20}, digest[:])
		data, links = append(append(data, byte(len(link))), link...), append(links, link)
	}
	var archive Archive
	loads := []Load{{Archive: &archive, Data: data}}
	LoadAll(loads)
	require.NoError(t, loads[0].Err)
	for _, link := range links {
		_, found := archive.Find(link)
		require.True(t, found)
	}
	_, found := archive.Get(&digest)
	require.True(t, found)
	for places := range slices.Chunk(archive.table, 128) {
		require.True(t, slices.Contains(places, 0), "a long run of full places")
	}
}
