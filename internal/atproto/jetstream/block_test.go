package jetstream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// twoRows is written out from the format's description: a create and a delete.
const twoRows = "\x02\x00\x00\x00" +
	"\x07\x00\x00\x00\x00\x00\x00\x00\x09\x01\x00\x00\x00\x00\x00\x00" + "\x05\x00\x00\x00\x00\x00\x00\x00\x06\x00\x00\x00\x00\x00\x00\x00" +
	"\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" + "\x01\x03" +
	"\x01\x02" + "\x01\x00\x02\x00" + "\x01\x02" + "\x01\x02" + "\x01\x00\x00\x00\x00\x00\x00\x00" + "cCC" + "dDD" + "kKK" + "rRR" + "\xa0"

func TestABlockHasTheArchivesLayout(t *testing.T) {
	var b Block
	b.Add(&Row{7, 5, CreateRow, []byte("c"), []byte("d"), []byte("k"), []byte("r"), []byte("\xa0")})
	b.Add(&Row{265, 6, DeleteRow, []byte("CC"), []byte("DD"), []byte("KK"), []byte("RR"), nil})
	data, err := blockDecoder.DecodeAll(b.Frame(), nil)
	require.NoError(t, err)
	require.Equal(t, twoRows, string(data))
}

func FuzzReadColumns(f *testing.F) {
	f.Add([]byte(twoRows))
	f.Add([]byte(twoRows[:len(twoRows)-1]))
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Add([]byte("\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, err := readColumns(data, false)
		if err != nil {
			return
		}
		var again Block
		for r := range rows {
			require.NotEmpty(t, r.Kind.String())
			again.Add(r)
		}
		require.Len(t, data, 4+again.Bytes)
	})
}
