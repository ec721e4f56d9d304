package cbor

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryByteInEveryPlaceIsCountedIfItIsAControl(t *testing.T) {
	for _, filler := range []byte{' ', 0x80, 0xff} {
		for place := range 19 {
			for value := range 256 {
				text := bytes.Repeat([]byte{filler}, 19)
				text[place] = byte(value)
				require.Equal(t, 1-min(value/' ', 1), countControls(text))
			}
		}
	}
}
