package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
)

func TestAPlainPieceHasOnlyTheFieldsOfVersion6(t *testing.T) {
	var sixth struct {
		DID   string
		Entry uint64
		Index uint32
		Basis Head
	}
	require.NoError(t, codec.UnmarshalStrict(codec.Marshal(Piece{DID: "did:plc:a", Entry: 1}), &sixth))
}
