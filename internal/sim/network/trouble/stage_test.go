package trouble

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/sim/scenario"
)

func TestEveryVariantHasAScript(t *testing.T) {
	var names []string
	for kind, variants := range scenario.Variants {
		for _, variant := range variants {
			names = append(names, kind+"/"+variant)
		}
	}
	assert.ElementsMatch(t, names, slices.Collect(maps.Keys(scripts)))
}
