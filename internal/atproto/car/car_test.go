package car_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
)

func section(parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	return append(binary.AppendUvarint(nil, uint64(len(content))), content...)
}

func stream(in io.Reader) (blocks []car.Block, err error) {
	reader, err := car.NewReader(in)
	for err == nil {
		var block car.Block
		if block, err = reader.Next(); errors.Is(err, io.EOF) {
			return blocks, nil
		} else if err == nil {
			blocks = append(blocks, car.Block{Link: bytes.Clone(block.Link), Data: bytes.Clone(block.Data)})
		}
	}
	return blocks, err
}

var (
	first  = atptest.Record("first")
	root   = cid.Sum(first)
	sample = atptest.CAR(root, atptest.Record("second"), first, first, []byte{})
)

func TestSingleMatchesGoCAR(t *testing.T) {
	require.Equal(t, atptest.CAR(root, first), car.Single(first))
}

func TestBlocksOfAnySizeAndCodec(t *testing.T) {
	large, blob := bytes.Repeat([]byte("x"), 300_000), []byte("blob")
	raw := cid.Sum(blob).Link()
	raw[1] = 0x55
	data := append(atptest.CAR(root, large, first), section(raw, blob)...)

	blocks, err := stream(iotest.HalfReader(bytes.NewReader(data)))
	require.NoError(t, err)
	require.Equal(t, []car.Block{{Link: cid.Sum(large).Link(), Data: large}, {Link: root.Link(), Data: first}, {Link: raw, Data: blob}}, blocks)

	var archive car.Archive
	require.NoError(t, atptest.Load(&archive, data))
	got, _ := archive.Find(raw)
	require.Equal(t, blob, got)
	_, ok := archive.Get(new(cid.Sum(blob)))
	require.False(t, ok, "a consumer would not find it under that name")
}

func TestAVeryLargeBlockIsCheckedWithoutBeingHeld(t *testing.T) {
	large := bytes.Repeat([]byte("x"), 4_900_000)
	data := atptest.CAR(root, large, first)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	blocks, err := stream(iotest.HalfReader(bytes.NewReader(data)))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
	require.Equal(t, []car.Block{{Link: cid.Sum(large).Link()}, {Link: root.Link(), Data: first}}, blocks)

	_, err = stream(bytes.NewReader(data[:len(data)/2]))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	data[len(data)/2]++
	_, err = stream(bytes.NewReader(data))
	require.ErrorIs(t, err, car.ErrHash)
}

func TestHeaderInAnyOrder(t *testing.T) {
	var archive car.Archive
	require.NoError(t, atptest.Load(&archive, section(cbor.AppendCID([]byte("\xa2\x67version\x01\x65roots\x81"), &root))))
	require.Equal(t, root, archive.Root)
}

func TestRefusals(t *testing.T) {
	header, link := atptest.CAR(root), cbor.AppendCID(nil, &root)
	otherHash := root.Link()
	otherHash[2] = 0x1e
	for name, c := range map[string]struct {
		data []byte
		want error
	}{
		"version 2":       {section([]byte("\xa2\x65roots\x81"), link, []byte("\x67version\x02")), car.ErrMalformed},
		"no root":         {section([]byte("\xa2\x65roots\x80\x67version\x01")), car.ErrMalformed},
		"roots twice":     {section([]byte("\xa3\x65roots\x81"), link, []byte("\x65roots\x80\x67version\x01")), car.ErrMalformed},
		"padding":         {slices.Concat(header, make([]byte, 8)), car.ErrMalformed},
		"a huge length":   {slices.Concat(header, binary.AppendUvarint(nil, 1<<62), first), car.ErrMalformed},
		"no CID":          {slices.Concat(header, section(first)), car.ErrMalformed},
		"a changed block": {slices.Concat(header, section(root.Link(), first, []byte{0})), car.ErrHash},
		"another hash":    {slices.Concat(header, section(otherHash, first)), car.ErrHash},
	} {
		require.ErrorIs(t, atptest.Load(new(car.Archive), c.data), c.want, name)
		_, err := stream(bytes.NewReader(c.data))
		require.ErrorIs(t, err, c.want, name)
	}
}

func TestAnEventsHeaderMustBePlain(t *testing.T) {
	link := cbor.AppendCID(nil, &root)
	for name, data := range map[string][]byte{
		"a root that is text": section([]byte("\xa2\x65roots\x82"), link, []byte("\x61x\x67version\x01")),
		"an unknown field":    section([]byte("\xa3\x61x\x00\x65roots\x81"), link, []byte("\x67version\x01")),
	} {
		require.ErrorIs(t, atptest.Load(new(car.Archive), data), car.ErrMalformed, name)
		_, err := stream(bytes.NewReader(data))
		require.NoError(t, err, "an export is not passed on")
	}
}

func TestOnlyACutBetweenBlocksLooksClean(t *testing.T) {
	clean := 0
	for size := range sample {
		if _, err := stream(bytes.NewReader(sample[:size])); err == nil {
			clean++
		} else {
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		}
	}
	require.Equal(t, 4, clean)
}

func FuzzBothReadersAgree(f *testing.F) {
	f.Add(sample)
	f.Add(sample[:100])
	f.Fuzz(func(t *testing.T, data []byte) {
		var archive car.Archive
		blocks, err := stream(bytes.NewReader(data))
		require.Equal(t, err == nil, atptest.Load(&archive, data) == nil)
		if err != nil {
			return
		}
		require.Equal(t, len(blocks), archive.Len())
		for _, block := range blocks {
			found, ok := archive.Find(block.Link)
			require.True(t, ok)
			require.Equal(t, block.Data, found)
		}
	})
}
