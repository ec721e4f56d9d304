package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A node of Version5 stops at a command with a field that it does not know.
func TestASegmentWithNoGuideNamesNone(t *testing.T) {
	require.NotContains(t, string(codec.Marshal(model.Segment{})), "Guide")
}
