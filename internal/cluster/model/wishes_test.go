package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOrderDropsAPattern(t *testing.T) {
	const a, b = "com.example.a", "com.example.b"
	both := Patterns{a, b}
	for name, c := range map[string]struct {
		last, heard KeepWishes
		away        bool
		want        Patterns
	}{
		"a flag is left out":                {last: KeepWishes{1: a, 2: b}, heard: KeepWishes{1: a, 2: ""}, want: both},
		"beside an old none":                {last: KeepWishes{1: "none", 2: a + "," + b}, heard: KeepWishes{1: "none", 2: ""}, want: both},
		"a member has left":                 {last: KeepWishes{1: a, 2: b}, heard: KeepWishes{1: a}, want: both},
		"a new member has none":             {last: KeepWishes{1: a, 2: b}, heard: KeepWishes{3: "none"}, want: both},
		"none while another is away":        {last: KeepWishes{1: a, 2: b}, heard: KeepWishes{2: "none"}, away: true, want: both},
		"none":                              {last: KeepWishes{1: a, 2: b}, heard: KeepWishes{1: "", 2: "none"}, want: Patterns{a}},
		"none ends what nobody asks for":    {last: KeepWishes{1: a, 2: ""}, heard: KeepWishes{1: a, 2: "none"}, want: Patterns{a}},
		"a shorter list":                    {last: KeepWishes{1: a + "," + b}, heard: KeepWishes{1: b}, want: Patterns{b}},
		"nothing remembered, one left out":  {heard: KeepWishes{1: a, 2: ""}, want: both},
		"nothing remembered, all have none": {heard: KeepWishes{1: "none", 2: "none"}},
	} {
		wanted, next := c.last.Grant(both, c.heard, !c.away)
		require.Equal(t, c.want, wanted, name)
		again, _ := next.Grant(wanted, c.heard, !c.away)
		require.Equal(t, c.want, again, name)
	}
	_, waiting := KeepWishes{1: a, 2: b}.Grant(both, KeepWishes{2: "none"}, false)
	wanted, _ := waiting.Grant(both, KeepWishes{1: a, 2: "none"}, true)
	require.Equal(t, Patterns{a}, wanted, "an order counts once all are back")
}
