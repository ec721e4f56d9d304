package codec

import (
	"io"

	"github.com/fxamacker/cbor/v2"
)

// NewDecoder reads a sequence of messages.
func NewDecoder(r io.Reader) *cbor.Decoder { return decoder.NewDecoder(r) }
