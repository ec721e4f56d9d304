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
	goOn := func(int64) error { return nil }
	got, checked, err := checkIdentities(bytes.NewReader(whole), goOn)
	require.NoError(t, err)
	require.Equal(t, mark, got)
	require.Len(t, checked, len(pages))
	for i, p := range checked {
		page, err := p.read(bytes.NewReader(whole))
		require.NoError(t, err)
		require.Equal(t, pages[i], page)
	}
	_, err = checked[2].read(bytes.NewReader(bytes.Replace(whole, []byte("last"), []byte("lost"), 1)))
	require.ErrorContains(t, err, "has changed")

	read := func(data []byte) error {
		_, _, err := checkIdentities(bytes.NewReader(data), goOn)
		return err
	}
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
