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
	encoder = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode())
	// Text from hosts travels in these messages, and must never make one unreadable.
	decoder = must(cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

// Marshal encodes v. It panics on a type that has no encoding, which is a bug.
func Marshal(v any) []byte { return must(encoder.Marshal(v)) }

// Unmarshal decodes data into v, which keeps no reference to data.
func Unmarshal(data []byte, v any) error { return decoder.Unmarshal(data, v) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
