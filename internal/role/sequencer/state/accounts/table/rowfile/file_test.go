package rowfile

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // the command line can still override it
	os.Exit(m.Run())
}

var anyKey = rapid.StringMatching(`(did:plc:|did:plc:zzzzzzzzzzzz|did:plc:bbbbbbbbbbb|did:web:|did:key:|did:pl)[127-9abz{]{0,4}`)

func TestPlacesKeepTheOrderOfKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(anyKey, 50, 50).Draw(t, "keys")
		slices.Sort(keys)
		for i := 1; i < len(keys); i++ {
			require.LessOrEqual(t, Place([]byte(keys[i-1])), Place([]byte(keys[i])), "%q", keys[i-1:i+1])
		}
	})
}

func write(t require.TestingT, rows map[string]string) ([]byte, Ref) {
	var data bytes.Buffer
	w := NewWriter(&data, 7)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		require.NoError(t, w.Add([]byte(key), []byte(rows[key])))
	}
	ref, err := w.Finish()
	require.NoError(t, err)
	require.EqualValues(t, data.Len(), ref.Bytes())
	return data.Bytes(), ref
}

func scan(data []byte, ref Ref, from string) (map[string]string, error) {
	f, err := Open(bytes.NewReader(data), ref)
	if err != nil {
		return nil, err
	}
	rows := map[string]string{}
	return rows, f.Scan([]byte(from), func(key, row []byte) (bool, error) { rows[string(key)] = string(row); return true, nil })
}

func TestAFileAnswersLikeAMap(t *testing.T) {
	anyRow := rapid.Custom(func(t *rapid.T) string {
		return rapid.SampledFrom([]string{"\x01a", "\x02bb", "\x00", "\xff"}).Draw(t, "label") + strings.Repeat("r", rapid.SampledFrom([]int{0, 150, 1500, 4070, 40_000}).Draw(t, "size"))
	})
	rapid.Check(t, func(t *rapid.T) {
		rows, from := rapid.MapOfN(anyKey, anyRow, rapid.IntRange(0, 200).Draw(t, "count"), 200).Draw(t, "rows"), anyKey.Draw(t, "from")
		data, ref := write(t, rows)
		f, err := Open(bytes.NewReader(data), ref)
		require.NoError(t, err)
		var r Reader
		for _, key := range slices.AppendSeq(rapid.SliceOf(anyKey).Draw(t, "others"), maps.Keys(rows)) {
			row, err := r.Get(f, []byte(key))
			require.NoError(t, err)
			require.Equal(t, rows[key], string(row), key)
		}
		scanned, err := scan(data, ref, from)
		require.NoError(t, err)
		maps.DeleteFunc(rows, func(key, _ string) bool { return key < from })
		require.Equal(t, rows, scanned)
	})
}

func TestDamageIsNeverAnAnswer(t *testing.T) {
	rows := map[string]string{"did:plc:a": "\x01h" + strings.Repeat("a", 3000), "did:plc:b": "\x01h" + strings.Repeat("b", 3000)}
	data, ref := write(t, rows)
	for i := 0; i < len(data); i += 1 + i%pageBytes/16 {
		data[i] ^= 4
		if scanned, err := scan(data, ref, ""); err == nil {
			require.Equal(t, rows, scanned, "byte %d is padding", i)
			require.NoError(t, Check(ref.Name(), bytes.NewReader(data)))
		} else {
			require.ErrorIs(t, Check(ref.Name(), bytes.NewReader(data)), ErrDamaged)
			require.ErrorIs(t, err, ErrDamaged)
		}
		data[i] ^= 4
	}
	_, err := scan(data[:len(data)-1], ref, "")
	require.ErrorIs(t, err, ErrDamaged, "cut short")
	copy(data, data[pageBytes:2*pageBytes])
	_, err = scan(data, ref, "")
	require.ErrorIs(t, err, ErrDamaged, "a page in another's place")
}

// FuzzBodies gets past the checksums.
func FuzzBodies(f *testing.F) {
	f.Add([]byte("\x00\x01k\x01\x01r"), []byte("\x01\x02\x01h\x01\x00\x01\x01"))
	f.Fuzz(func(t *testing.T, block, index []byte) {
		w := NewWriter(nil, 1)
		w.body = slices.Clone(block)
		w.frame()
		w.file.Index, w.body = w.file.Pages, slices.Clone(index)
		w.frame()
		if file, err := Open(bytes.NewReader(w.unsent), w.file.Ref); err == nil {
			_, _ = new(Reader).Get(file, []byte("k"))
		}
		if _, err := scan(w.unsent, w.file.Ref, ""); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}
