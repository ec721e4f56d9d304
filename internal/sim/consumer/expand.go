package consumer

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
)

const (
	deflateWindow = 32 << 10
	// deflateEnd is the end of a flush, which RFC 7692 leaves out, and then a final block.
	deflateEnd = "\x00\x00\xff\xff\x01\x00\x00\xff\xff"
	// maxShared bounds the memory of the shared results, with their number.
	maxShared = 16 << 10
	// smallMessage is more than most compressed records take.
	smallMessage = 1 << 10
)

// expanded is a message after decompression. It never changes. Its key stands for all that it was made from.
type expanded struct {
	key, hash uint64
	data      []byte
}

// shared holds recent results for all consumers of a process. Most get the same bytes after the same history,
// and inflating each one's copy of the whole feed would take more cores than the relay has.
var shared [1 << 20]atomic.Pointer[expanded]

// expandOnce lets only small messages use every slot. A drain's records must last for seconds, or
// consumers that slip a little each decode alone, and take the cores from the rest.
func expandOnce(key uint64, size int, expand func() ([]byte, error)) (*expanded, error) {
	slots := uint64(len(shared))
	if size > smallMessage {
		slots /= 8
	}
	slot := &shared[key%slots]
	if known := slot.Load(); known != nil && known.key == key {
		return known, nil
	}
	data, err := expand()
	if err != nil {
		return nil, err
	}
	result := &expanded{key, xxhash.Sum64(data), data}
	if len(data) <= maxShared {
		slot.Store(result)
	}
	return result, nil
}

// Consumers that have slipped decode for themselves. Behind one decoder's lock they would never catch up.
var zstdDecoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxFrame)) // the options are valid
	return decoder
}}

func expandZstd(message []byte) ([]byte, error) {
	result, err := expandOnce(xxhash.Sum64(message), len(message), func() ([]byte, error) {
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		return decoder.DecodeAll(message, nil)
	})
	if err != nil {
		return nil, err
	}
	return result.data, nil
}

// inflater undoes permessage-deflate on one connection.
type inflater struct {
	// window holds the latest messages, as many as the next one may refer to. size is their length, and state a hash of them in order.
	window []windowed
	size   int
	state  uint64

	reader            io.ReadCloser
	input, dictionary []byte
	output            bytes.Buffer
}

// windowed is a message with its term in the state, which ties it to the message before.
type windowed struct {
	*expanded
	term uint64
}

func (f *inflater) expand(message []byte) ([]byte, error) {
	result, err := expandOnce(xxhash.Sum64(message)+f.state, len(message), func() ([]byte, error) { return f.inflate(message) })
	if err != nil {
		return nil, err
	}
	term := result.hash
	if len(f.window) > 0 {
		term *= f.window[len(f.window)-1].hash | 1
	}
	f.window, f.size, f.state = append(f.window, windowed{result, term}), f.size+len(result.data), f.state+term
	for f.size-len(f.window[0].data) >= deflateWindow {
		f.size, f.state, f.window = f.size-len(f.window[0].data), f.state-f.window[0].term, f.window[1:]
	}
	return result.data, nil
}

func (f *inflater) inflate(message []byte) ([]byte, error) {
	f.dictionary = f.dictionary[:0]
	for _, earlier := range f.window {
		f.dictionary = append(f.dictionary, earlier.data...)
	}
	f.input = append(append(f.input[:0], message...), deflateEnd...)
	if f.reader == nil {
		f.reader = flate.NewReader(nil)
	}
	if err := f.reader.(flate.Resetter).Reset(bytes.NewReader(f.input), f.dictionary); err != nil {
		return nil, err
	}
	f.output.Reset()
	_, err := f.output.ReadFrom(io.LimitReader(f.reader, maxFrame))
	return slices.Clone(f.output.Bytes()), err
}
