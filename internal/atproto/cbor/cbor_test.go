package cbor_test

import (
	"bytes"
	"encoding/base64"
	"math"
	"testing"

	oracle "github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
)

// rewrite encodes a value again from what the readers make of it.
func rewrite(dst []byte, v cbor.Value) []byte {
	if n, ok := v.Int(); ok {
		return cbor.AppendInt(dst, n)
	} else if b, ok := v.Bool(); ok {
		return cbor.AppendBool(dst, b)
	} else if b, ok := v.Bytes(); ok {
		return cbor.AppendBytes(dst, b)
	} else if text, ok := v.Text(); ok {
		return cbor.AppendText(dst, text)
	} else if link, ok := v.Link(); ok || v.IsNull() {
		return cbor.AppendLink(dst, link)
	} else if count, ok := v.Len(); ok {
		dst = cbor.AppendArray(dst, count)
		for item := range v.Items() {
			dst = rewrite(dst, item)
		}
		return dst
	}
	var fields []byte
	count := 0
	for name, value := range v.Fields() {
		fields, count = rewrite(cbor.AppendText(fields, name), value), count+1
	}
	return append(cbor.AppendMap(dst, count), fields...)
}

func TestDataModelVectorsRoundTrip(t *testing.T) {
	type vector struct {
		CBOR string `json:"cbor_base64"`
	}
	for _, v := range atptest.Vectors[vector](t, "data-model/data-model-fixtures.json") {
		block, err := base64.RawStdEncoding.DecodeString(v.CBOR)
		require.NoError(t, err)
		value, _, err := cbor.Cut(block)
		require.NoError(t, err)
		require.Equal(t, block, rewrite(nil, value))
		for size := range block {
			_, _, err := cbor.Cut(block[:size])
			require.ErrorIs(t, err, cbor.ErrMalformed)
		}
	}
}

func TestIntegersAtEachWidth(t *testing.T) {
	for _, edge := range []int64{23, math.MaxUint8, math.MaxUint16, math.MaxUint32, 1 << 53, math.MaxInt64 - 1} {
		for _, n := range []int64{edge, edge + 1, -edge - 1, -edge - 2} {
			want, err := oracle.Marshal(n)
			require.NoError(t, err)
			require.Equal(t, want, cbor.AppendInt(nil, n))
			got, _ := cbor.Value(want).Int()
			require.Equal(t, n, got)
		}
	}
	_, ok := cbor.Value("\x1b\x80\x00\x00\x00\x00\x00\x00\x00").Int()
	require.False(t, ok)
}

func TestCutTakesAnyDepth(t *testing.T) {
	deep := append(bytes.Repeat([]byte{0x81}, 1_000_000), 0)
	value, _, err := cbor.Cut(deep)
	require.NoError(t, err)
	require.Len(t, value, len(deep))
}

func FuzzCutAgreesWithAnotherLibrary(f *testing.F) {
	for _, seed := range []string{"\xa1\x61a\x82\x01\xf6", "\x9f\xff", "\x5b\xff\xff\xff\xff\xff\xff\xff\xff", "\xfb12345678", "\xd8\x2a\x41\x00", "\x1c", "\xf8\x00"} {
		f.Add([]byte(seed))
	}
	const maxSize = 1000
	mode, err := oracle.DecOptions{IndefLength: oracle.IndefLengthForbidden, MaxNestedLevels: maxSize}.DecMode()
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), maxSize)]
		value, rest, err := cbor.Cut(data)
		require.Equal(t, mode.Wellformed(data) == nil, err == nil && len(rest) == 0)
		again := rewrite(nil, value)
		require.NoError(t, mode.Wellformed(again))
	})
}

func FuzzScannerTakesOneEncodingOnly(f *testing.F) {
	c := cid.Sum(nil)
	f.Add(cbor.AppendCID(cbor.AppendLink([]byte("\x81\x18\x18\x41b\x61t"), c.Link()), &c))
	f.Add(cbor.AppendCID(cbor.AppendLink([]byte("\x81\x18\x17\x41b\x61t"), c.Link()), nil))
	f.Add(cbor.AppendCID(cbor.AppendLink([]byte("\x80\x00\x40\x60"), c.Link()[2:]), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := cbor.NewScanner(data)
		again := cbor.AppendInt(cbor.AppendArray(nil, s.Array()), int64(s.Uint()))
		again = cbor.AppendText(cbor.AppendBytes(again, s.Bytes()), s.Text())
		again = cbor.AppendCID(cbor.AppendLink(again, s.Link()), s.NullableCID())
		if s.Done() {
			require.Equal(t, data, again)
		}
	})
}
