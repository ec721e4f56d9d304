package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoSilenceSpansAGapInWhichTheAccountWrote(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		k := &Keeping{Scopes: []Scope{{}}, Upgraded: random.Int64N(4)}
		var silence Silence
		var writes []int64
		for seq := int64(1); seq < 16; seq++ {
			spanned := k.Gap != 0 && silence.SpansGap(k)
			switch random.IntN(4) {
			case 0:
				if writes = append(writes, seq); seq > k.Upgraded {
					silence = silence.BrokenAt(seq, k)
				}
				require.True(t, !spanned || silence.SpansGap(k), "a later write takes no proof away")
			case 1:
				if seq > max(k.Upgraded, 1) {
					after := 1 + random.Int64N(seq-1)
					if k.Intact = max(k.Intact, after+1+random.Int64N(seq-after)); k.Gap == 0 || after < k.Gap {
						k.Gap = after
					}
				}
			}
			if slices.ContainsFunc(writes, func(at int64) bool { return at > k.Gap && at <= k.Intact }) {
				require.False(t, silence.SpansGap(k), "%v %+v", writes, k)
			}
		}
	}
}
