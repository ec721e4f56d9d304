package upkeep

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/test/testkit"
)

func TestAnErasureWaitsForAStoreThatIsSilentSinceARestore(t *testing.T) {
	silent := model.Node{ID: 7, Addr: "silent:2471"}
	s := &restoredState{}
	s.summary.View, s.summary.Unknown = &model.View{}, []ledger.UnknownIDs{{Stores: []model.Node{silent}}}
	waitsAt := func(now time.Duration) bool {
		s.summary.Now = now
		swept := Erasure{sweepAfter: new(uint64)}
		return strings.Contains(swept.stillOnDisk(s, &s.summary, &Archiving{inUse: true, lastFull: 1}, nil), silent.Addr)
	}
	require.True(t, waitsAt(time.Minute))
	var broken error
	if !waitsAt(time.Hour) {
		broken = errors.New("the erasure ends, though nobody has removed the store")
	}
	testkit.OpenBug(t, "Q44", broken)
}
