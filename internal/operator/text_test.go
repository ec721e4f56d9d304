package operator

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutsideTextCannotSteerTheTerminal(t *testing.T) {
	const hostile = "a\x1b[2J\u009b\x7f\u202e\U000e0041\n\tb"
	var out strings.Builder
	printer := target{meter: newMeter(&out), out: &out}
	require.NoError(t, printer.show(nil, row(hostile, "next")))
	require.Equal(t, "a [2J      b  next\n", out.String())

	out.Reset()
	printer.JSON = true
	require.NoError(t, printer.show(hostile))
	require.Regexp(t, `^[ -~]+\n$`, out.String())
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(out.String()), &decoded))
	require.Equal(t, hostile, decoded)
}
