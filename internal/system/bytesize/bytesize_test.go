package bytesize

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASizeIsReadAsItWasMeantOrRefused(t *testing.T) {
	for text, want := range map[string]int64{"0": 0, "1.5GB": 1_500_000_000, " 384 mib\r": 384 << 20, "2g": 2_000_000_000} {
		got, err := Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for text, cause := range map[string]string{"1,5GB": "comma", "1,500MB": "comma", "-1GB": "unit", "10EiB": "unit", "1.5.0GB": "unit", "": "unit"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, cause, text)
	}
}
