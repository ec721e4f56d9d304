package operator

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAFileOfIdentitiesIsReadOnlyIfWhole(t *testing.T) {
	mark, pages := model.FeedMark{Seq: 7, Millis: 8, DID: "did:plc:a", CID: "c"}, [][]byte{[]byte("first"), {0}, []byte("last")}
	var file bytes.Buffer
	require.NoError(t, writeIdentities(&file, &mark, func(write func([]byte)) error {
		for _, page := range pages {
			write(page)
		}
		return nil
	}))
	whole := file.Bytes()
	var taken [][]byte
	read := func(data []byte) error {
		got, err := readIdentities(bytes.NewReader(data), func(page []byte) error { taken = append(taken, page); return nil })
		require.True(t, err != nil || got == mark)
		return err
	}
	require.NoError(t, read(whole))
	require.Equal(t, pages, taken)
	require.ErrorIs(t, read(slices.Concat(whole, []byte{0})), errDamaged)
	require.ErrorContains(t, read(bytes.Replace(whole, []byte("format 1"), []byte("format 2"), 1)), "use a newer driftwood")
	require.ErrorContains(t, read([]byte("\x1f\x8b a backup")), "not from driftwood identities export")
	for i := range whole {
		require.Error(t, read(whole[:i]), "cut at %d", i)
		for bit := range 8 {
			flipped := slices.Clone(whole)
			flipped[i] ^= 1 << bit
			require.Error(t, read(flipped), "bit %d of byte %d", bit, i)
		}
	}
}
