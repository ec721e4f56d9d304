package car_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
)

func TestTinyBlocksDoNotMakeALongList(t *testing.T) {
	data := []byte("\x01\xa0" + strings.Repeat("\x04\x01\x55\x00\x00", 400_000))
	_, blocks, err := car.Sections(nil, data)
	require.ErrorIs(t, err, car.ErrMalformed)
	require.NotEmpty(t, blocks)
	require.Less(t, len(blocks), len(data)/30)
}
