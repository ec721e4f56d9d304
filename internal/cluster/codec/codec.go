// Package codec encodes the relay's own messages and records, between nodes
// and on disk. It is not for the AT Protocol's data.
//
// Structs are CBOR maps, so fields can be added. Types marked toarray trade
// that freedom for speed: changing one changes a format.
package codec

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder       = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode())
	decoder       = newDecoder(cbor.ExtraDecErrorNone)
	strictDecoder = newDecoder(cbor.ExtraDecErrorUnknownField)
)

func newDecoder(refuse cbor.ExtraDecErrorCond) cbor.DecMode {
	return must(cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		// Text from hosts travels in these messages, and must never make one unreadable.
		UTF8:              cbor.UTF8DecodeInvalid,
		ExtraReturnErrors: refuse,
	}.DecMode())
}

// Marshal encodes v. It panics on a type that has no encoding, which is a bug.
func Marshal(v any) []byte { return must(encoder.Marshal(v)) }

// Unmarshal decodes data into v, which keeps no reference to data.
func Unmarshal(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// UnmarshalStrict is Unmarshal, but refuses a field that v has no place for.
func UnmarshalStrict(data []byte, v any) error { return strictDecoder.Unmarshal(data, v) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
