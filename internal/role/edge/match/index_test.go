package match

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/role/edge/filter"
)

func TestChosenTermsDoNotShareAList(t *testing.T) {
	x, g := newIndex(), new(group)
	x.number(g)
	var terms []filter.Term
	for i := range uint32(10_000) {
		terms = append(terms, filter.AuthorTerm(i*termLists))
	}
	x.set(g, terms, true)
	for _, list := range x.byTerm {
		require.LessOrEqual(t, len(list), shortList)
	}
	x.set(g, terms, false)
	require.Empty(t, x.byTerm)
}
